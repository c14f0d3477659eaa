package shard

import (
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestRidersObeyTheFloorAndAFullDiskAndAreAppliedOnce(t *testing.T) {
	deleted, written, counter := kv.Key{Space: "s", Name: "a"}, kv.Key{Space: "s", Name: "b"}, kv.Key{Space: kv.CounterPrefix + "s"}
	for name, c := range map[string]struct {
		floor  uint64
		full   bool
		status kv.Status
		// applied has a bit for the deletion, the write and the give, from the lowest.
		applied uint64
	}{
		"no fault":       {applied: 0b111},
		"a full disk":    {full: true, applied: 0b001},
		"a raised floor": {floor: 2, status: kv.Fenced},
	} {
		tb := newTable(t, oneShard)
		tb.configure(kv.Settings{Format: kv.RowFormat, Floor: c.floor})
		tb.full = c.full
		r := kv.Request{Write: kv.Write{Key: deleted, Always: true, Delete: true, Version: 1}}
		r.Step = &kv.Step{Kind: kv.StepSwap, Txn: kv.Txn{ID: 1}, Riders: []kv.Rider{
			{Kind: kv.StepSwap, Write: kv.Write{Key: written, Value: []byte("new")}},
			{Kind: kv.StepGive, Number: 1, Write: kv.Write{Key: counter}},
		}}
		for _, try := range []uint64{0, 0, 1} {
			r.Ticket = kv.Ticket{Client: 1, Sequence: 1, Try: try}
			if answer := tb.swap(r); answer.Status != c.status || answer.Revision != c.applied {
				t.Errorf("with %s, try %d got %+v", name, try, answer)
			}
		}
		v := NewView(tb, nil)
		for i, key := range []kv.Key{deleted, written, counter} {
			if locks := v.locksOn(key); uint64(len(locks)) != c.applied>>i&1 {
				t.Errorf("with %s, %v has the locks %v", name, key, locks)
			}
		}
		if given := v.counter(recordKey(counter)).given; uint64(given) != c.applied>>2 {
			t.Errorf("with %s, %d were given", name, given)
		}
	}
}
