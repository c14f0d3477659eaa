package shard

import (
	"maps"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// An attempt takes one restore's steps on a table.
type attempt struct {
	*table
	mark kv.RestoreMark
}

func (tb *table) beginRestore(id uint64) *attempt {
	a := &attempt{table: tb, mark: NewView(tb, nil).restoreMark()}
	if !a.step(kv.RestoreStep{To: kv.RestoreMark{Attempt: id, Stage: kv.Loading}, Shard: kv.Settings{Map: oneShard}}) {
		tb.t.Fatal("the restore did not begin")
	}
	for from, more := "", true; more; more = from != "" {
		tb.run(func(b *Batch) { from = b.EraseFor(id, from) })
	}
	return a
}

// step sends each step twice, as a client may.
func (a *attempt) step(step kv.RestoreStep) (taken bool) {
	step.From, a.mark = a.mark, step.To
	for range 2 {
		a.run(func(b *Batch) {
			var err error
			taken, err = b.Restore(step, time.Now())
			a.check(err)
		})
	}
	return taken
}

func (a *attempt) load(name string, expiry kv.Expiry) bool {
	page, next := kv.Page{Next: kv.Listing{From: kv.Key{Space: "s"}}}, a.mark
	page.Entries = []kv.Entry{{Name: name, Record: kv.Record{Revision: 1, Value: []byte("v")}, Expiry: expiry}}
	next.Pages++
	return a.step(kv.RestoreStep{To: next, Page: page.Append(nil)})
}

func (a *attempt) reach(stage kv.RestoreStage) bool {
	next := a.mark
	next.Stage = stage
	return a.step(kv.RestoreStep{To: next})
}

func TestARestoreThatHasLostAPageCannotEnd(t *testing.T) {
	for name, interfere := range map[string]func(*table, map[string][]byte){
		"another restore": func(tb *table, _ map[string][]byte) { tb.beginRestore(2) },
		"a reset":         func(tb *table, _ map[string][]byte) { tb.run(func(b *Batch) { b.Claim() }) },
		"an older disk":   func(tb *table, before map[string][]byte) { tb.rows = before },
	} {
		tb := newTable(t, oneShard)
		first := tb.beginRestore(1)
		before := maps.Clone(tb.rows)
		if !first.load("a", kv.Expiry{}) {
			t.Fatal("the page was not loaded")
		}
		if interfere(tb, before); first.load("b", kv.Expiry{}) || first.reach(kv.Loaded) || first.reach(kv.Opened) {
			t.Errorf("after %s, the restore went on", name)
		}
	}
}

func TestARepeatedRestoreLeavesNoAlarmOfTheFirst(t *testing.T) {
	tb, key := newTable(t, oneShard), kv.Key{Space: "s", Name: "claim"}
	tb.beginRestore(1).load(key.Name, kv.Expiry{DeleteAfter: time.Second})
	second := tb.beginRestore(2)
	if !second.load(key.Name, kv.Expiry{DeleteAfter: time.Hour}) || !second.reach(kv.Loaded) || !second.reach(kv.Opened) {
		t.Fatal("the second restore did not end")
	}
	if tb.pass(20 * time.Second); tb.get(key).Revision == 0 {
		t.Error("the record is gone")
	}
}

func TestARestoreTakesOverFromOneThatGoesOnLoading(t *testing.T) {
	tb := newTable(t, oneShard)
	tb.beginRestore(1)
	tb.run(func(b *Batch) {
		seen := b.restoreMark()
		later := seen
		later.Pages++
		b.markRestore(later)
		step := kv.RestoreStep{From: seen, To: kv.RestoreMark{Attempt: 2, Stage: kv.Loading}, Shard: b.Settings()}
		if taken, err := b.Restore(step, time.Now()); !taken || err != nil {
			t.Errorf("it gave %v, %v", taken, err)
		}
	})
}
