package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// This file decides which instants a catalog can restore. Pruning, verifying and a restore's default all go by it.

// A Source is a base and all the log that goes on from it. It gives its shard as of any instant between their two.
type Source struct {
	*Chain
	Base Base
	Log  Run
}

// Reach returns the last instant that s can give.
func (s Source) Reach() kv.Instant { return min(s.Log.last().Instant, cmp.Or(s.until, math.MaxUint64)) }

func (s Source) gives(at kv.Instant) bool { return s.Base.Instant <= at && at <= s.Reach() }

// Earlier returns the source of the same chain that gives an instant from the base before, if there is one.
func (s Source) Earlier(at kv.Instant) (earlier Source, exists bool) {
	for _, other := range s.sources {
		if other.gives(at) && other.Base.Instant < s.Base.Instant {
			earlier, exists = other, true
		}
	}
	return earlier, exists
}

func (c *Chain) findSources() (all []Source) {
	for _, b := range c.Bases {
		for _, run := range c.Runs {
			first := slices.IndexFunc(run, func(s Segment) bool { return s.Last >= b.Index })
			if first >= 0 && run[0].After <= b.Index && (Source{c, b, run}).gives(b.Instant) {
				all = append(all, Source{c, b, run[first:]})
			}
		}
	}
	return all
}

// sources returns them all, by the instants of their bases.
func (c Catalog) sources() (all []Source) {
	for _, chain := range c {
		all = append(all, chain.sources...)
	}
	slices.SortFunc(all, func(a, b Source) int { return cmp.Compare(a.Base.Instant, b.Base.Instant) })
	return all
}

// lastStore returns the store that the target belongs to. Only v0.7.0 let an earlier one share it.
func (c Catalog) lastStore() (store uint64) {
	for _, chain := range c {
		store = max(store, chain.Store)
	}
	return store
}

// At returns, for each shard that can be given as of an instant, the source with the least log to replay.
func (c Catalog) At(at kv.Instant) map[int]Source {
	var store uint64
	chosen := map[int]Source{}
	for _, s := range c.sources() {
		if s.Base.Instant <= at && s.Store > store {
			store = s.Store
			clear(chosen) // A store that was given up may have run on beside its successor, and beyond it.
		}
		if s.Store == store && s.gives(at) && !c.stranded(s.Chain, at) {
			chosen[s.Shard] = s
		}
	}
	return chosen
}

// A Window is a stretch of time to any instant of which one shard can be restored.
type Window struct {
	*Chain
	From, To kv.Instant
}

func (w Window) String() string {
	return fmt.Sprintf("shard %d from %v to %v", w.Shard+1, w.From, w.To)
}

// Windows returns them all, oldest first.
func (c Catalog) Windows() (windows []Window) {
	for _, s := range c.sources() {
		if !slices.ContainsFunc(windows, func(w Window) bool { return w.Chain == s.Chain && w.To == s.Reach() }) {
			windows = append(windows, Window{s.Chain, s.Base.Instant, s.Reach()})
		}
	}
	return windows
}

// A need says that, from an instant on, a chain's shard can be restored only together with some others.
type need struct {
	from   kv.Instant
	shards kv.ShardSet
}

// NoteNeed records which shards have records from an instant on, as a chain's shard knows. A shard that
// never reaches the target cannot say so itself. It must be called before any segment with that instant is put.
func (a *Archive) NoteNeed(ctx context.Context, chain string, from kv.Instant, shards kv.ShardSet) error {
	return a.putPacked(ctx, chain+"/"+fmt.Sprintf(needForm, from, shards), nil)
}

// neededWith returns the shards without which a chain's cannot be restored to an instant, each with a time when it was in the store.
func (c Catalog) neededWith(chain *Chain, at kv.Instant) map[int]kv.Instant {
	shards := map[int]kv.Instant{}
	for _, n := range slices.Backward(chain.needs) {
		if n.from <= at {
			for _, shard := range n.shards.List() {
				shards[shard] = n.from
			}
			return shards
		}
	}
	// v0.7.0 made no notes, so its chains need every shard that had had a base.
	for _, other := range c {
		if other.Store == chain.Store && len(other.sources) > 0 && other.sources[0].Base.Instant <= at {
			shards[other.Shard] = max(shards[other.Shard], min(other.sources[0].Base.Instant, other.Runs[0][0].Instant))
		}
	}
	return shards
}

// removed reports whether a shard left a store between two instants. A restored store may give its number to another.
func (c Catalog) removed(store uint64, shard int, from, to kv.Instant) bool {
	return slices.ContainsFunc(c, func(other *Chain) bool {
		end := other.End()
		return other.Store == store && other.Shard == shard && end.State == Vacant && from <= end.Instant && end.Instant <= to
	})
}

// Restores reports whether every shard that had records at an instant can be given as of it, from one cluster and in a known order.
func (c Catalog) Restores(at kv.Instant) bool {
	given := c.At(at)
	for _, s := range given {
		for shard, since := range c.neededWith(s.Chain, at) {
			if given[shard].Chain == nil && !c.removed(s.Store, shard, since, at) {
				return false
			}
		}
	}
	return len(given) > 0 && checkProvenance(given, at) == nil
}
