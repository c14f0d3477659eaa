package shard

import (
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestAFullDiskRefusesNewLocksAndEndsOldOnes(t *testing.T) {
	record, counter := kv.Key{Space: "s"}, kv.Key{Space: kv.CounterPrefix + "s"}
	for ending, want := range map[kv.StepKind]string{kv.StepCommit: "new", kv.StepDiscard: "", kv.StepAbort: ""} {
		tb, x, ticket := newTable(t, oneShard), kv.Txn{ID: 1}, kv.Ticket{Client: 1}
		tb.configure(kv.Settings{Format: kv.RowFormat})
		step := func(kind kv.StepKind, key kv.Key, status kv.Status) {
			t.Helper()
			ticket.Sequence++
			r := kv.Request{Ticket: ticket, Write: kv.Write{Key: key, Always: true, Value: []byte("new")}}
			r.Step = &kv.Step{Kind: kind, Txn: x, Number: 1, Keys: []kv.Key{record, counter}}
			if answer := tb.swap(r); answer.Status != status {
				t.Fatalf("step %d got %+v", kind, answer)
			}
		}
		step(kv.StepBegin, x.Key(), kv.OK)
		step(kv.StepSwap, record, kv.OK)
		step(kv.StepGive, counter, kv.OK)
		tb.full = true
		step(kv.StepSwap, kv.Key{Space: "other"}, kv.Full)
		step(kv.StepTake, counter, kv.Full)
		step(ending, x.Key(), kv.OK)
		if answer := tb.get(record); answer.Status != kv.OK || string(answer.Value) != want {
			t.Errorf("after step %d, the record is %+v", ending, answer)
		}
		if locks := NewView(tb, nil).locksOn(counter); len(locks) > 0 {
			t.Errorf("after step %d, the counter has the holds %v", ending, locks)
		}
	}
}
