package replica

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/diskwatch"
)

const reclaimEvery = 2 * time.Second

// compactionRest is how many times as long as a compaction that was asked for has taken, the next must wait.
const compactionRest = 10

// CompactSoon has the deleted rows with from <= key < to dropped, unless another call comes first.
func (g *Group) CompactSoon(from, to []byte) { g.toCompact.Store(&[2][]byte{from, to}) }

func (g *Group) compact(from, to []byte) error {
	release, err := g.db.Pin()
	if err != nil {
		return nil // The database is being replaced or closed.
	}
	defer release()
	if err := g.db.Compact(g.ctx, from, to, false); err != nil && !diskwatch.Exhausted(err) {
		return fmt.Errorf("dropping deleted rows: %w", err)
	}
	return nil
}

// runReclaimer gives a nearly full disk back the space of what has been deleted. Otherwise only
// further writes would bring that about, and those are refused. It also serves CompactSoon.
func (g *Group) runReclaimer() error {
	var reclaimed uint64
	var rested time.Time
	for sleep.For(g.ctx, reclaimEvery) {
		if began, keys := time.Now(), g.toCompact.Swap(nil); keys != nil && began.After(rested) && g.storeHeld() == nil {
			if err := g.compact(keys[0], keys[1]); err != nil {
				return err
			}
			rested = time.Now().Add(compactionRest * time.Since(began))
		}
		s, _ := g.Status()
		if s.Applied == reclaimed || !g.nearlyFull() {
			continue
		}
		if g.storeHeld() != nil {
			return nil // the replica has stopped, with its own reason
		}
		switch err := g.db.Reclaim(g.ctx, g.nearlyFull); {
		case err == nil:
			reclaimed = s.Applied
		case !diskwatch.Exhausted(err):
			return fmt.Errorf("freeing space: %w", err)
		}
	}
	return nil
}
