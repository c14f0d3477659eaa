package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// Verify reads every base and segment of a chain, and checks each against its checksum. The shard may prune
// the chain meanwhile, so an object counts as lost only if a later listing still has all that the last one had.
func (a *Archive) Verify(ctx context.Context, c *Chain) error {
	for checked := map[string]bool{}; ; {
		failure := a.verifyListed(ctx, c, checked, discard)
		if !errors.Is(failure, fs.ErrNotExist) {
			return failure
		}
		names, err := a.list(ctx, c.Name+"/", "")
		slices.Sort(names)
		pruned := func(name string) bool {
			_, listed := slices.BinarySearch(names, name)
			return !listed
		}
		if err != nil || !slices.ContainsFunc(c.objects, pruned) {
			return cmp.Or(err, failure)
		}
		c = &Chain{Name: c.Name}
		c.add(names)
	}
}

// verifyListed passes over the files' objects that are in checked, and adds to those.
func (a *Archive) verifyListed(ctx context.Context, c *Chain, checked map[string]bool, read func(io.Reader) error) error {
	for _, b := range c.Bases {
		objects, err := a.filesOf(ctx, c.Name, b)
		for _, object := range objects {
			if err == nil && !checked[object] {
				err = a.readFile(ctx, c.Name, object, read)
				checked[object] = err == nil
			}
		}
		if err != nil {
			return err
		}
	}
	// The notes from before the oldest base may have been pruned. A chain that is made for reading back lists no objects.
	kept := func(agreed kv.Agreement) bool {
		return c.objects != nil && len(c.Bases) > 0 && agreed.At >= c.Bases[0].Instant
	}
	return a.ReadLog(ctx, c.Name, slices.Concat(c.Runs...), func(commands [][]byte) error { return c.checkNotedIn(commands, kept) })
}

// readBack reads a base and some log without crowding out requests.
func (a *Archive) readBack(ctx context.Context, chain string, b Base, log Run) error {
	return a.verifyListed(ctx, &Chain{Name: chain, Bases: []Base{b}, Runs: []Run{log}}, map[string]bool{}, discardGently(ctx))
}

// checkListed fails with ErrDamaged unless the target has a base, and lists all its files.
func (a *Archive) checkListed(ctx context.Context, chain string, b Base) error {
	objects, err := a.filesOf(ctx, chain, b)
	if err != nil {
		return err
	}
	listed, err := a.list(ctx, chain+filesFolder, "")
	slices.Sort(listed)
	for _, object := range objects {
		if _, has := slices.BinarySearch(listed, chain+filesFolder+object); err == nil && !has {
			return fmt.Errorf("%w: it has lost %s", ErrDamaged, chain+filesFolder+object)
		}
	}
	return err
}

// Audit fails with ErrDamaged if the target lacks the last base that a shard has shipped. A thorough
// one also reads that base and all the log since, which is what a restore of the shard's last instant would.
func (a *Archive) Audit(ctx context.Context, p kv.BackupProgress, thorough bool) error {
	bases, err := a.bases(ctx, p.Chain)
	at := slices.IndexFunc(bases, func(b Base) bool { return b.Instant == p.Base })
	if at < 0 {
		return cmp.Or(err, fmt.Errorf("%w: it has lost the base of %v", ErrDamaged, p.Base))
	}
	base := bases[at]
	if err := a.checkListed(ctx, p.Chain, base); err != nil || !thorough || p.Instant < p.Base {
		return err
	}
	c, err := a.LogFrom(ctx, p.Chain, p.BaseAfter)
	if err != nil {
		return err
	}
	c.add([]string{base.name(p.Chain)})
	if len(c.sources) == 0 || c.sources[0].Reach() < p.Instant {
		return fmt.Errorf("%w: it has lost some of the log since %v", ErrDamaged, p.Base)
	}
	return a.readBack(ctx, p.Chain, base, c.sources[0].Log)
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
