package shard

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/kv"
)

// Records arrive in any order, also in the batch of a claim that goes past them.
func TestAFrontHidesNoRecord(t *testing.T) {
	t.Parallel()
	const space = kv.QueuePrefix + "x"
	waiting := kv.QueueRange{From: "w", To: "x", Limit: 2, Prefix: "y"}
	rapid.Check(t, func(t *rapid.T) {
		tb, sequence := newTable(t, oneShard), uint64(0)
		tb.configure(kv.Settings{Format: kv.RowFormat})
		draw := func() *kv.Request {
			sequence++
			r := &kv.Request{Ticket: kv.Ticket{Sequence: sequence, Settled: sequence}, Step: &kv.Step{Kind: kv.StepClaim}}
			r.Key, r.Value, r.Always = kv.Pin(space, 7, ""), waiting.Append(nil), true
			if rapid.IntRange(0, 3).Draw(t, "kind") > 0 {
				r.Key.Name += "w" + rapid.StringMatching("[a-z]{2}").Draw(t, "name")
				r.Step.Kind = kv.StepEnqueue
			}
			return r
		}
		for range 10 {
			tb.run(func(b *Batch) {
				for range 4 {
					tb.check(b.Swap(draw()).Status.Err())
				}
			})
			var found []string
			NewView(tb, nil).walkQueue(space, 7, waiting, func(key kv.Key, _ stored) bool {
				found = append(found, recordKey(key))
				return true
			})
			other := func(key string) bool { return !strings.HasPrefix(key, recordKey(kv.Pin(space, 7, "w"))) }
			if want := slices.DeleteFunc(slices.Sorted(maps.Keys(tb.rows)), other); !slices.Equal(found, want) {
				t.Fatalf("a scan finds %q of %q", found, want)
			}
		}
	})
}
