package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
)

// Prune deletes what is not needed to restore the instants from horizon on. Only the leader that writes the
// chain own may call it, and not while it puts a base. It also deletes the chains that ended before the oldest base that it keeps.
func (a *Archive) Prune(ctx context.Context, catalog Catalog, own string, horizon kv.Instant) error {
	at := slices.IndexFunc(catalog, func(c *Chain) bool { return c.Name == own })
	if at < 0 || len(catalog[at].Bases) == 0 {
		return nil
	}
	chain := catalog[at]
	// A base goes first, so that none is ever listed without its files and its log.
	kept := chain.Bases
	for ; len(kept) > 1 && kept[1].Instant <= horizon; kept = kept[1:] {
		if err := a.remove(ctx, kept[0].name(own)); err != nil {
			return err
		}
	}
	needed, oldest := map[string]bool{}, kept[0].Index
	for _, b := range kept {
		hashes, err := a.filesOf(ctx, own, b)
		if err != nil {
			return err
		}
		needed[b.name(own)], oldest = true, min(oldest, b.Index)
		for _, hash := range hashes {
			needed[own+filesFolder+hash] = true
		}
	}
	// Log from before the first base has keys that a restore to an earlier instant must keep.
	for _, s := range slices.Concat(chain.Runs...) {
		needed[s.name(own)] = s.Last >= oldest || s.Instant >= horizon
	}
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(transfers)
	for _, c := range catalog {
		// Another shard of this store may only be unable to reach the target, and then its chain is all that it has.
		replaced := c.Store < chain.Store || c.Store == chain.Store && c.Shard == chain.Shard || catalog.removedBy(c, horizon)
		if c != chain && (!replaced || c.End().Instant >= min(horizon, kept[0].Instant)) {
			continue
		}
		for _, name := range c.objects {
			if !needed[name] && ctx.Err() == nil {
				deleting.Go(func() error { return a.remove(ctx, name) })
			}
		}
	}
	return deleting.Wait()
}

// Verify reads every base and segment of a chain, and checks each against its checksum. The shard may prune
// the chain meanwhile, so an object counts as lost only if a later listing still has all that the last one had.
func (a *Archive) Verify(ctx context.Context, c *Chain) error {
	for checked := map[string]bool{}; ; {
		failure := a.verifyListed(ctx, c, checked)
		if !errors.Is(failure, fs.ErrNotExist) {
			return failure
		}
		names, err := a.list(ctx, c.Name+"/", "")
		slices.Sort(names)
		pruned := func(name string) bool {
			_, listed := slices.BinarySearch(names, name)
			return !listed
		}
		_, unmounted := a.owner(ctx)
		if err = cmp.Or(err, unmounted); err != nil || !slices.ContainsFunc(c.objects, pruned) {
			return cmp.Or(err, failure)
		}
		c = &Chain{Name: c.Name}
		c.add(names)
	}
}

// verifyListed passes over the files whose hashes are in checked, and adds to those.
func (a *Archive) verifyListed(ctx context.Context, c *Chain, checked map[string]bool) error {
	for _, b := range c.Bases {
		hashes, err := a.filesOf(ctx, c.Name, b)
		for _, hash := range hashes {
			if err == nil && !checked[hash] {
				err = a.copyFile(ctx, io.Discard, c.Name, hash)
				checked[hash] = err == nil
			}
		}
		if err != nil {
			return err
		}
	}
	return a.ReadLog(ctx, c.Name, slices.Concat(c.Runs...), func([][]byte) error { return nil })
}

// CheckGaps fails if some chain lacks a part of its log. That before its oldest base does not count, since it may be half pruned.
func (c Catalog) CheckGaps() error {
	for _, chain := range c {
		runs := chain.Runs
		for len(runs) > 1 && len(chain.Bases) > 0 && runs[1][0].After <= chain.Bases[0].Index {
			runs = runs[1:]
		}
		if len(runs) > 1 {
			return fmt.Errorf("the log of shard %d has a gap from %v to %v; the target has lost an object, or was out of reach for too long",
				chain.Shard+1, runs[0].last().Instant, runs[1][0].Instant)
		}
	}
	return nil
}
