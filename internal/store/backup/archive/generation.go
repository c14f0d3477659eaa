package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// Restored managers may not know of a shard, which then runs on and ships beside the restored store.
// It never enters that store's generation, and so its chain can be told from the store's own.

// An entry says that a chain's shard had entered a generation by an instant.
type entry struct {
	generation uint64
	by         kv.Instant
}

// NoteGeneration records an entry. It must be called before the segments of that generation are put.
func (a *Archive) NoteGeneration(ctx context.Context, chain string, generation uint64, by kv.Instant) error {
	return a.putPacked(ctx, chain+"/"+fmt.Sprintf(entryForm, generation, by), nil)
}

// stranded reports whether the store had gone on without a chain by an instant. The chain must have a source.
func (c Catalog) stranded(chain *Chain, at kv.Instant) bool {
	for _, other := range c {
		if other.Store != chain.Store || len(other.sources) == 0 {
			continue
		}
		for _, e := range other.entries {
			since := max(e.by, other.sources[0].Base.Instant)
			if since > at || !chain.missed(e.generation, since) || !c.reaches(chain.Store, e.generation, at) {
				continue
			}
			if _, needed := c.neededWith(other, since)[chain.Shard]; !needed || other.Shard == chain.Shard {
				return true
			}
		}
	}
	return false
}

// reaches reports whether any shard that entered a generation, or a later one, gives an instant. Beyond that,
// the earlier chains count again, so that a copy of the cluster which shipped for a while does not hide the real one for good.
func (c Catalog) reaches(store, generation uint64, at kv.Instant) bool {
	return slices.ContainsFunc(c.sources(), func(s Source) bool { return s.Store == store && s.gives(at) && s.entered(generation) })
}

func (c *Chain) entered(generation uint64) bool {
	return slices.ContainsFunc(c.entries, func(e entry) bool { return e.generation >= generation })
}

// EndsIn reports whether a generation is the last that the chain's shard is known to have entered.
func (c *Chain) EndsIn(generation uint64) bool {
	return c.entered(generation) && !c.entered(generation+1)
}

// missed reports whether the chain's shard never entered a generation that had begun by an instant.
func (c *Chain) missed(generation uint64, by kv.Instant) bool {
	if len(c.entries) == 0 {
		return generation > 0 && c.sources[0].Base.Instant < by // v0.7.0 noted none, so a later chain may be in it.
	}
	return !c.entered(generation)
}
