package manager

import (
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A fencer has the shards refuse versions, without holding up the rolloutRunner. A shard that is down keeps none from being refused by the rest.
type fencer struct {
	// asked says of each version whether all the shards have refused it yet.
	asked sync.Map
}

// demand is repeated until each of the versions is fenced.
func (f *fencer) demand(r *leaderState, versions []control.Version) {
	for _, version := range f.fenced() {
		if !slices.Contains(versions, version) {
			f.asked.Delete(version)
		}
	}
	for _, version := range versions {
		if _, asked := f.asked.LoadOrStore(version, false); !asked {
			r.jobs.Go(func() { f.fence(r, version) })
		}
	}
}

func (f *fencer) fence(r *leaderState, version control.Version) {
	defer r.changed.Ring()
	if err := r.stores.Fence(version); err == nil {
		f.asked.Store(version, true)
	} else if sleep.For(r.ctx, idlePollEvery) {
		r.Logger.Warn("cannot have the store refuse a version", "version", version, "cause", err)
		f.asked.Delete(version)
	}
}

func (f *fencer) fenced() (versions []control.Version) {
	for version, done := range f.asked.Range {
		if done.(bool) {
			versions = append(versions, version.(control.Version))
		}
	}
	return versions
}
