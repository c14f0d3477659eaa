package shard

import (
	"fmt"
	"maps"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

// A fleet is the shards of a store, with the managers' map.
type fleet struct {
	t          *testing.T
	m          *kv.Map
	shards     []*table
	writes     uint64
	generation uint64
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{t: t}
	f.begin()
	f.finish()
	return f
}

// begin sets up one more shard, and tells the others.
func (f *fleet) begin() {
	next, err := f.m.Add([]string{fmt.Sprint(len(f.shards))})
	if err != nil {
		f.t.Fatal(err)
	}
	f.m, f.shards = next, append(f.shards, newTable(f.t, next))
	f.announce()
}

func (f *fleet) announce() {
	for i, tb := range f.shards {
		tb.configure(kv.Settings{Map: f.m, Index: i, Format: kv.RowFormat})
	}
}

// step has a shard give some slots away, and reports whether it had any.
func (f *fleet) step(giver int) bool {
	v := NewView(f.shards[giver], nil)
	if !v.Giving() {
		return false
	}
	// A stage of these tests is a sixteenth of the slots.
	for range kv.Slots / 16 / moveWidth {
		(&mover{from: f.shards[giver], shards: f.shards}).finishOne()
	}
	return true
}

func (f *fleet) finish() {
	for i := range f.shards {
		for f.announce(); f.step(i); {
			f.announce()
		}
	}
	f.m = f.m.Settled()
	f.announce()
}

// rewind puts a shard's rows back, and reports whether it then serves in a new generation.
func (f *fleet) rewind(shard int, rows map[string][]byte) (serves bool) {
	f.shards[shard].rows = maps.Clone(rows)
	f.shards[shard].run((*Batch).stop)
	f.generation++
	for _, tb := range f.shards {
		tb.begin(kv.Generation{Number: f.generation, Map: f.m})
	}
	return f.shards[shard].resume(f.generation, f.m)
}

// write offers each of some keys to the oldest shard first, as a client does in a move. It returns those that were taken.
func (f *fleet) write(epoch uint64, value string) (taken []kv.Key) {
	for name := range 60 {
		key := kv.Key{Space: "s", Name: fmt.Sprint(value, name)}
		for _, tb := range f.shards {
			f.writes++
			r := kv.Request{Epoch: epoch, Ticket: kv.Ticket{Client: f.writes}, Write: kv.Write{Key: key, Value: []byte(value)}}
			if tb.swap(r).Status == kv.OK {
				taken = append(taken, key)
				break
			}
		}
	}
	return taken
}

func (f *fleet) wantKept(keys []kv.Key) {
	f.t.Helper()
	if len(keys) == 0 {
		f.t.Fatal("no write was taken")
	}
	for _, key := range keys {
		if got := f.shards[f.m.Owner(kv.Slot(key.Name))].get(key); got.Status != kv.OK || got.Revision == 0 {
			f.t.Fatalf("%v was written after the restore, and reads as %+v", key, got)
		}
	}
}

func TestARestoredGiverIsRefusedOrRepeatsItsMoveWithNoLoss(t *testing.T) {
	// Each stage follows the one before. The first shard goes back from any to any earlier one.
	stages := []struct {
		reach func(*fleet)
		// earliest is the first stage to which the shard may go back from this one.
		earliest int
	}{
		{func(*fleet) {}, 0},
		{func(f *fleet) { f.begin(); f.step(0) }, 0},
		{func(f *fleet) { f.step(0); f.step(0) }, 0},
		{(*fleet).finish, 1},
		{func(f *fleet) { f.begin(); f.step(0) }, 3},
		{func(f *fleet) { f.step(0) }, 3},
		{(*fleet).finish, 4},
	}
	for lost := range stages {
		for saved := range lost {
			t.Run(fmt.Sprintf("from %d to %d", lost, saved), func(t *testing.T) {
				f := newFleet(t)
				var backup map[string][]byte
				for i, stage := range stages[:lost+1] {
					if stage.reach(f); i == saved {
						backup = maps.Clone(f.shards[0].rows)
					}
				}
				serves := f.rewind(0, backup)
				if serves != (saved >= stages[lost].earliest) || NewView(f.shards[0], nil).Stopped() == serves {
					t.Fatalf("serves = %v", serves)
				}
				if !serves {
					return
				}
				taken := append(f.write(f.m.Epoch, "early"), f.write(0, "from an old map")...)
				f.announce()
				taken = append(taken, f.write(f.m.Epoch, "late")...)
				f.finish()
				f.wantKept(taken)
			})
		}
	}
}

func TestWritesOutliveTheRestoreOfATaker(t *testing.T) {
	for _, ended := range []bool{false, true} {
		f := newFleet(t)
		f.begin()
		f.step(0)
		backup := maps.Clone(f.shards[1].rows)
		if f.step(0); ended {
			f.finish()
		}
		f.rewind(1, backup)
		f.announce()
		taken := f.write(f.m.Epoch, "after")
		f.finish()
		f.wantKept(taken)
		if !NewView(f.shards[1], nil).Inspect().Lacking {
			t.Error("the shard does not say that it lacks the slots that it has lost")
		}
	}
}

func TestARestoredGiverListsOnlyTheSlotsThatItKeeps(t *testing.T) {
	f := newFleet(t)
	f.begin()
	f.rewind(0, f.shards[0].rows)
	f.announce()
	v := NewView(f.shards[0], nil)
	var page kv.Page
	f.shards[0].check(page.Parse(v.List(kv.Listing{From: kv.Key{Space: "s"}}).Value))
	if page.Next.Slot != kv.Slots/2 || v.List(page.Next).Status != kv.Elsewhere {
		t.Errorf("the listing goes on to slot %d, or beyond", page.Next.Slot)
	}
}

func TestAnEarlierLossMakesNoKeyWaitForALaterMove(t *testing.T) {
	f := newFleet(t)
	for range 2 {
		f.rewind(0, f.shards[0].rows)
		f.announce()
		f.begin()
		if taken := f.write(f.m.Epoch, fmt.Sprint(f.m.Epoch, "-")); len(taken) != 60 {
			t.Errorf("with %d shards, only %d writes were taken", len(f.shards), len(taken))
		}
		f.finish()
	}
}

// Its servers have seen nothing of the loss, but the managers' map shows it.
func TestAShardThatHasMissedAWholeMoveStops(t *testing.T) {
	f := newFleet(t)
	giver := f.shards[0]
	backup := maps.Clone(giver.rows)
	f.begin()
	f.finish()
	giver.rows = backup
	giver.run(func(b *Batch) {
		if err := b.Configure(kv.Settings{Map: f.m}); err == nil {
			t.Error("it took the map")
		}
	})
	if !NewView(giver, nil).Stopped() {
		t.Error("it serves")
	}
}

func (f *fleet) unbar(giver int) {
	for _, i := range NewView(f.shards[giver], nil).BarredFor() {
		f.shards[giver].run(func(b *Batch) { b.Unbar(NewView(f.shards[i], nil).Inspect()) })
	}
}

func TestAGiverThatWentBackServesTheSlotsThatItsTakerLacks(t *testing.T) {
	f := newFleet(t)
	f.begin()
	backup, early := maps.Clone(f.shards[0].rows), NewView(f.shards[1], nil).Inspect()
	f.step(0)
	f.step(0)
	f.rewind(0, backup)
	f.shards[0].run(func(b *Batch) { b.Unbar(early) }) // An account from an earlier generation proves nothing.
	f.unbar(0)
	taken := f.write(f.m.Epoch, "meanwhile")
	if len(taken) != 60 {
		t.Errorf("only %d writes were taken", len(taken))
	}
	f.finish()
	f.wantKept(taken)
}

func TestAGenerationTakesBackTheSlotsThatAwaitTheirGrant(t *testing.T) {
	f := newFleet(t)
	f.begin()
	giver := f.shards[0]
	for m := (&mover{from: giver, shards: f.shards}); NewView(giver, nil).settings.leaving == (kv.Span{}); {
		m.advance()
	}
	f.rewind(0, giver.rows)
	f.unbar(0)
	if !NewView(giver, nil).serves(f.m.Spans(1)[0].From) {
		t.Error("the released slots wait for a new copy")
	}
}
