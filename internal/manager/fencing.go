package manager

import (
	"sync/atomic"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A fencer has the shards refuse one version at a time, without holding up the rolloutRunner.
type fencer struct {
	busy atomic.Bool
	// fenced is the latest version that they have all refused.
	fenced atomic.Uint64
}

// demand is repeated until version is fenced. It does nothing for 0.
func (f *fencer) demand(r *leaderState, version control.Version) {
	if version == 0 || version == f.fenced.Load() || f.busy.Swap(true) {
		return
	}
	r.jobs.Go(func() {
		defer r.changed.Ring()
		defer f.busy.Store(false)
		if err := r.stores.Fence(version); err == nil {
			f.fenced.Store(version)
		} else if sleep.For(r.ctx, idlePollEvery) {
			r.Logger.Warn("cannot have the store refuse a version", "version", version, "cause", err)
		}
	})
}
