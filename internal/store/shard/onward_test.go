package shard

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

// The third shard would take the first one's old records in place of the second one's.
func TestNoSlotIsOfferedPastAShardThatKeepsIt(t *testing.T) {
	three := &kv.Map{Epoch: 5, Shards: [][]string{{"a"}, {"b"}, {"c"}}, Moving: true}
	given, stays, due := kv.SpansAmong(2, 1)[0], three.Spans(1)[0], three.Spans(2)[1]
	for keeps, want := range map[kv.Span][]Leg{
		{}:                                   {{due, 2}},
		given:                                nil,
		{From: stays.From, To: due.From + 9}: {{kv.Span{From: due.From + 9, To: due.To}, 2}},
	} {
		second := kv.Inspection{Settings: kv.Settings{Map: three, Index: 1}, Keeps: []kv.Span{keeps}}
		if got := Onward(given, second); !slices.Equal(got, want) {
			t.Errorf("past a shard that keeps %v go %v, want %v", keeps, got, want)
		}
	}
}
