package kv

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
)

func TestEachLayoutMovesOnlyWhatItMust(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := must.Get((*Map)(nil).Add([]string{"first"})).Settled()
		for range 5 {
			shard, slot := rapid.SampledFrom(m.Present()).Draw(t, "shard"), rapid.IntRange(0, Slots-1).Draw(t, "slot")
			next, err := m.Add([]string{fmt.Sprint(m.Size())})
			mayMove := func(run Run) bool { return run.Owner == m.Size() }
			switch rapid.IntRange(0, 2).Draw(t, "change") {
			case 1:
				next, err = m.Remove(shard)
				mayMove = func(run Run) bool { return run.Giver == shard && next.Settled().Removed(shard) }
			case 2:
				next, err = m.Move(Span{slot, slot + 1}, shard)
				mayMove = func(run Run) bool { return run.To == slot+1 && run.Owner == shard }
			}
			if err != nil || next == m {
				if err != nil && len(m.Present()) > 1 {
					t.Fatal(err)
				}
				continue
			}
			if next.Layout() != m.Layout()+1 || next.Adding(next.Size()-1) != (next.Size() > m.Size()) {
				t.Fatalf("%+v follows %+v", next, m)
			}
			for _, run := range next.runs() {
				if run.Giver != m.Owner(run.To-1) || run.Owner != run.Giver && !mayMove(run) {
					t.Fatalf("%+v follows %+v", run, m)
				}
			}
			for _, m = range []*Map{next, next.Settled()} {
				in := field.Read(m.Append(nil))
				if read, err := ReadMap(&in); err != nil || !reflect.DeepEqual(read, m) {
					t.Fatalf("%+v was read as %+v, %v", m, read, err)
				}
			}
			if slices.ContainsFunc(m.Present(), func(shard int) bool { return m.Spans(shard) == nil }) {
				t.Fatalf("a shard of %+v has no slot", m)
			}
		}
	})
}

func TestABadLayoutIsRefusedByName(t *testing.T) {
	t.Parallel()
	one := must.Get((*Map)(nil).Add([]string{"a"})).Settled()
	two := must.Get(one.Add([]string{"b"})).Settled()
	leaving := must.Get(two.Remove(0))
	failure := func(_ *Map, err error) error { return err }
	for want, err := range map[string]error{
		"store's last":                   failure(one.Remove(0)),
		"no shard 3":                     failure(two.Remove(2)),
		"no shard 1":                     failure(leaving.Settled().Move(Span{0, 1}, 0)),
		"numbered from 0":                failure(two.Move(Span{Slots, Slots + 1}, 0)),
		"no slot left":                   failure(two.Move(Span{0, Slots}, 0)),
		"shard 1 is still being removed": failure(leaving.Add([]string{"c"})),
		"to no shard":                    failure(leaving.Settled().Add(nil)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func owners(shards int) *slotTable {
	owner, _ := Unlisted(shards).tables()
	return owner
}
