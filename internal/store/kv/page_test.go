package kv

import (
	"fmt"
	"slices"
	"testing"
)

func TestAPageEndsWhereTheOwnerChanges(t *testing.T) {
	var entries, firstHalf []Entry
	for i := range 100 {
		e := Entry{Name: fmt.Sprint(i)}
		if entries = append(entries, e); Slot(e.Name) < Slots/2 {
			firstHalf = append(firstHalf, e)
		}
	}
	for shards, want := range map[int]Page{
		1: {Next: Listing{From: Key{Space: "t"}, Slot: Slots}, Entries: entries},
		2: {Next: Listing{From: Key{Space: "t"}, Slot: Slots / 2}, Entries: firstHalf},
	} {
		page := Page{Next: Listing{From: Key{Space: "t"}, Slot: Slots}, Entries: slices.Clone(entries)}
		page.keepToOwner(0, owners(shards))
		if page.Next != want.Next || !slices.EqualFunc(page.Entries, want.Entries, func(a, b Entry) bool { return a.Name == b.Name }) {
			t.Errorf("with %d shards, %d entries are followed by %+v", shards, len(page.Entries), page.Next)
		}
	}
}
