package shard

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAClockUnderItsFormerNameIsNoRestart(t *testing.T) {
	for former, lost := range map[uint64]bool{1: false, 3: true} {
		tb := newTable(t, oneShard) // Its rows name the clock 1.
		tb.reading = engine.Reading{Clock: 2, FormerClock: former, MayRewind: true}
		tb.run(func(b *Batch) {
			if b.CheckHistory(0); (b.losses.renumberedTo != 0) != lost {
				t.Errorf("with the former name %d, want lost = %v", former, lost)
			}
		})
	}
}

func TestAServerThatWasAwayCannotVouchForTheRows(t *testing.T) {
	for _, restored := range []bool{false, true} {
		tb, other := newTable(t, &kv.Map{Epoch: 2, Shards: [][]string{{"a"}, {"b"}}, Moving: true}), newTable(t, oneShard)
		report := func() {
			var p kv.Progress
			tb.run(func(b *Batch) { p, _ = b.Progress() })
			var earlier millis
			for range 2 {
				other.run(func(b *Batch) { earlier = must.Have(b.Witness(p))(t) })
			}
			tb.run(func(b *Batch) { b.Vouch(p, earlier) })
		}
		witnessed := NewView(tb, nil).Time()
		tb.pass(time.Second)
		backup := maps.Clone(tb.rows)
		tb.pass(time.Second)
		report()

		if restored {
			tb.rows = backup
		}
		tb.reading = engine.Reading{Clock: 2, MayRewind: true}
		tb.run(func(b *Batch) { b.CheckHistory(witnessed) })
		tb.pass(5 * time.Second) // The shard's time overtakes what the witness has heard.
		if !NewView(tb, nil).Unvouched() {
			t.Error("the shard did not wait for its witness")
		}
		report()
		v := NewView(tb, nil)
		if _, lost := v.UntoldLoss(); lost != restored || v.Unvouched() {
			t.Errorf("restored is %v, and the losses are %+v", restored, v.losses)
		}
	}
}

func TestALoneShardKeepsItsAnswersOnlyIfItsRowsWentBackTogether(t *testing.T) {
	for name, c := range map[string]struct {
		after engine.Reading
		keeps bool
	}{
		"older files":   {engine.Reading{Clock: 2, Lineage: 7, MayRewind: true}, true},
		"rows put back": {engine.Reading{Clock: 1, Lineage: 8, MayRewind: true}, false},
	} {
		tb := newTable(t, oneShard)
		tb.reading = engine.Reading{Clock: 1, Lineage: 7, MayRewind: true}
		tb.run(func(b *Batch) { b.CheckHistory(0) })
		tb.reading = c.after
		tb.run(func(b *Batch) {
			if b.CheckHistory(0); b.losses.renumberedTo == 0 || (b.losses.trimmedTo == 0) != c.keeps {
				t.Errorf("after %s, the losses are %+v", name, b.losses)
			}
		})
	}
}

func TestARestoreOfOnlyUnreportedWritesIsNoticed(t *testing.T) {
	tb := newTable(t, &kv.Map{Epoch: 2, Shards: [][]string{{"a"}, {"b"}}, Moving: true})
	backup, reported := maps.Clone(tb.rows), NewView(tb, nil).Time()
	tb.pass(TickEvery / 2) // Another server commits, and is lost before its next report.

	tb.rows, tb.reading = backup, engine.Reading{Clock: 2, MayRewind: true}
	var wrong error
	tb.run(func(b *Batch) {
		b.CheckHistory(reported)
		p, _ := b.Progress()
		b.Vouch(p, uint64(reported.Milliseconds()))
		if _, lost := b.UntoldLoss(); !lost {
			wrong = errors.New("the shard did not notice that it had lost a batch")
		}
	})
	knownbug.Expect(t, "postgres-stale-witness-hides-restore", wrong)
}

func TestASecondRestoreToALaterBackupIsNoticed(t *testing.T) {
	tb := newTable(t, &kv.Map{Epoch: 2, Shards: [][]string{{"a"}, {"b"}}, Moving: true})
	earlier := maps.Clone(tb.rows)
	tb.pass(time.Minute)
	later := maps.Clone(tb.rows)
	tb.rows, tb.reading = earlier, engine.Reading{Clock: 2, MayRewind: true}
	tb.run(func(b *Batch) { b.CheckHistory(0) })
	tb.pass(time.Second)
	reported := NewView(tb, nil).Time()

	tb.rows, tb.reading = later, engine.Reading{Clock: 3, MayRewind: true}
	var wrong error
	tb.run(func(b *Batch) {
		b.CheckHistory(reported)
		p, _ := b.Progress()
		b.Vouch(p, uint64(reported.Milliseconds()))
		if _, lost := b.UntoldLoss(); !lost {
			wrong = errors.New("the shard did not notice that it had lost all that followed the first restore")
		}
	})
	knownbug.Expect(t, "postgres-second-restore-replays-lost-write", wrong)
}
