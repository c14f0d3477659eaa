package shard

import (
	"errors"
	"maps"
	"testing"
	"time"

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
	tb := newTable(t, oneShard)
	tb.pass(time.Second)
	var witnessed time.Duration
	tb.run(func(b *Batch) { witnessed = b.Time() })
	tb.pass(time.Minute)
	backup := maps.Clone(tb.rows)
	tb.swap(kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: kv.Key{Space: "s"}, Always: true}})

	tb.rows, tb.reading = backup, engine.Reading{Clock: 2, MayRewind: true}
	var wrong error
	tb.run(func(b *Batch) {
		if b.CheckHistory(witnessed); b.losses.renumberedTo == 0 {
			wrong = errors.New("the shard did not notice that it had lost a write")
		}
	})
	knownbug.Expect(t, "postgres-stale-witness-hides-restore", wrong)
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
