package replica

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/diskwatch"
)

const reclaimEvery = 2 * time.Second

// runReclaimer gives a nearly full disk back the space of what has been deleted. Otherwise only
// further writes would bring that about, and those are refused.
func (g *Group) runReclaimer() error {
	var reclaimed uint64
	for sleep.For(g.ctx, reclaimEvery) {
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
