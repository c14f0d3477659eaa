package shard

import (
	"testing"

	"github.com/placewell/placewell/internal/store/engine"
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
