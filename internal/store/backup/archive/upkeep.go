package archive

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
)

// Survey lists what a shard must know to prune: its own chains, and the instants that the others cover.
// The first shard also sees to the chains of those that are gone.
func (a *Archive) Survey(ctx context.Context, settings kv.Settings) (Catalog, error) {
	m := settings.Map
	return a.eachChain(ctx, m, func(c *Chain) error {
		gone := c.Store < m.Store() || c.Shard >= len(m.Shards) || m.Removed(c.Shard)
		if c.Shard != settings.Index && (!gone || settings.Index != m.Present()[0]) {
			c.outline()
		}
		return nil
	})
}

// eachChain lists the chains of one shard after another, and lets shrink make each smaller before it lists the next shard's.
func (a *Archive) eachChain(ctx context.Context, m *kv.Map, shrink func(*Chain) error) (all Catalog, _ error) {
	for shard := 0; ; shard++ {
		chains, err := a.Catalog(ctx, OneShard(shard))
		if err != nil || shard >= len(m.Shards) && len(chains) == 0 {
			return all, err
		}
		for _, c := range chains {
			if err := shrink(c); err != nil {
				return nil, err
			}
		}
		all = append(all, chains...)
	}
}

// outline forgets all of a chain but the instants that it covers, since many whole ones would fill a server's memory.
func (c *Chain) outline() {
	for i, run := range c.Runs {
		c.Runs[i] = Run{run[0], run.last()}
	}
	c.objects, c.sources = nil, c.findSources()
}

// Prune deletes what is needed neither for the last instant up to horizon that the catalog restores, nor for any later
// one. So while some shard ships nothing, the others keep what goes with its last. Only the leader that writes the chain own
// may call it, and not while it puts a base. It also deletes the chains that ended before that instant and the oldest base that it keeps.
func (a *Archive) Prune(ctx context.Context, catalog Catalog, own string, horizon kv.Instant) error {
	at := slices.IndexFunc(catalog, func(c *Chain) bool { return c.Name == own })
	if at < 0 || len(catalog[at].Bases) == 0 {
		return nil
	}
	chain, horizon := catalog[at], catalog.latestBy(horizon)
	kept, err := a.dropBases(ctx, chain, horizon)
	if err != nil {
		return err
	}
	unneeded, err := a.unneeded(ctx, chain, kept, horizon)
	if err != nil {
		return err
	}
	unneeded = append(unneeded, chain.notesBefore(kept[0].Instant)...)
	for _, c := range catalog {
		if c != chain && c.End().Instant < min(horizon, kept[0].Instant) {
			unneeded = append(unneeded, c.objects...)
		}
	}
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(transfers)
	for _, name := range unneeded {
		deleting.Go(func() error { return a.remove(ctx, name) })
	}
	return deleting.Wait()
}

// notesBefore returns the tenures and agreements that a later one had replaced before an instant.
func (c *Chain) notesBefore(at kv.Instant) (names []string) {
	for _, t := range c.tenures[:max(c.tenuresBefore(at)-1, 0)] {
		for _, name := range t.names {
			names = append(names, tenureName(c.Name, t.after, name))
		}
	}
	for i := 1; i < len(c.agreements) && c.agreements[i].At < at; i++ {
		names = append(names, agreementName(c.Name, c.agreements[i-1]))
	}
	return names
}

// dropBases deletes those before the last sound one that gives the horizon, and returns the rest.
// A base goes first, so that none is ever listed without its files and its log.
func (a *Archive) dropBases(ctx context.Context, c *Chain, horizon kv.Instant) (kept []Base, _ error) {
	for _, s := range slices.Backward(c.sources) {
		first := slices.Index(c.Bases, s.Base)
		if first == 0 || !s.gives(horizon) {
			continue
		}
		err := a.readBack(ctx, c.Name, s.Base, nil)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		for i := 0; i < first && err == nil; i++ {
			err = a.remove(ctx, c.Bases[i].name(c.Name))
		}
		return c.Bases[first:], err
	}
	return c.Bases, nil
}

// unneeded returns the files and the segments of a chain that no base among kept needs.
func (a *Archive) unneeded(ctx context.Context, c *Chain, kept []Base, horizon kv.Instant) (names []string, _ error) {
	needed, known := map[string]bool{}, true
	for _, object := range a.unlisted {
		needed[object] = true
	}
	for _, b := range kept {
		objects, err := a.filesOf(ctx, c.Name, b)
		if unlessDamaged(err) != nil {
			return nil, err
		}
		known = known && err == nil
		for _, object := range objects {
			needed[object] = true
		}
	}
	for _, name := range c.objects {
		var s Segment
		object, isFile := strings.CutPrefix(name, c.Name+filesFolder)
		// A directory writes a segment under its name with a dot before it. One that was left so goes when the segment would.
		isSegment := scans(strings.Replace(strings.TrimPrefix(name, c.Name+"/"), "/.", "/", 1), segmentForm, &s.After, &s.Last, &s.Instant, &s.State)
		// Log from before the first base has keys that a restore to an earlier instant must keep.
		passed := s.Instant < horizon && !slices.ContainsFunc(kept, func(b Base) bool { return s.Last >= b.Index })
		if isFile && known && !needed[object] || isSegment && passed && s != c.End() {
			names = append(names, name)
		}
	}
	return names, nil
}
