package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// pieces divides time into periods, in order, of which the catalog restores either all instants or none.
func (c Catalog) pieces() (pieces []kv.Period) {
	var starts []kv.Instant
	for _, w := range c.Windows() {
		starts = append(starts, w.From, w.To+1)
	}
	for _, chain := range c {
		starts = append(starts, chain.End().Instant)
		for _, n := range chain.needs {
			starts = append(starts, n.from)
		}
		for _, e := range chain.entries {
			starts = append(starts, e.by)
		}
		for _, t := range chain.tenures {
			starts = append(starts, t.after+1)
		}
		for _, a := range chain.agreements {
			starts = append(starts, a.After+1, a.From)
		}
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for i := 1; i < len(starts); i++ {
		pieces = append(pieces, kv.Period{From: starts[i-1], To: starts[i] - 1})
	}
	return pieces
}

// ofLastStore leaves out the chains of any earlier store.
func (c Catalog) ofLastStore() Catalog {
	last := c.lastStore()
	return slices.DeleteFunc(slices.Clone(c), func(chain *Chain) bool { return chain.Store != last })
}

// Latest is the backup's measure: the last instant to which it restores the store, or 0.
func (c Catalog) Latest() kv.Instant { return c.latestBy(math.MaxUint64) }

// latestBy is Latest among the instants up to a limit.
func (c Catalog) latestBy(limit kv.Instant) kv.Instant {
	c = c.ofLastStore()
	for _, p := range slices.Backward(c.pieces()) {
		if p.From <= limit && c.Restores(p.From) {
			return min(p.To, limit)
		}
	}
	return 0
}

// Oldest returns the first instant to which the backup restores the store, or 0.
func (c Catalog) Oldest() kv.Instant { return c.oldestFrom(0) }

// oldestFrom is Oldest among the instants from a limit on.
func (c Catalog) oldestFrom(limit kv.Instant) kv.Instant {
	c = c.ofLastStore()
	for _, p := range c.pieces() {
		if p.To >= limit && c.Restores(p.From) {
			return max(p.From, limit)
		}
	}
	return 0
}

// Periods returns, in order, those to any instant of which the backup restores the store.
func (c Catalog) Periods() (periods []kv.Period) {
	c = c.ofLastStore()
	for _, p := range c.pieces() {
		switch last := len(periods) - 1; {
		case !c.Restores(p.From):
		case last >= 0 && periods[last].To+1 == p.From:
			periods[last].To = p.To
		default:
			periods = append(periods, p)
		}
	}
	return periods
}

// Nearest tells an operator which instants can be restored in place of one that cannot.
func (c Catalog) Nearest(at kv.Instant) string {
	switch before, after := c.latestBy(at), c.oldestFrom(at); {
	case before == 0 && after == 0:
		return "no instant can be restored"
	case before == 0:
		return fmt.Sprintf("the oldest instant that can be restored is %v", after)
	case after == 0:
		return fmt.Sprintf("the latest instant that can be restored is %v", before)
	default:
		return fmt.Sprintf("the nearest instants that can be restored are %v and %v", before, after)
	}
}

// Extent lists the whole target, to find which instants it restores. It reads each base's list of files, and no file.
func (a *Archive) Extent(ctx context.Context, m *kv.Map) (kv.BackupExtent, error) {
	all, err := a.eachChain(ctx, m, func(c *Chain) error {
		err := a.forgetLostBases(ctx, c)
		c.outline()
		return err
	})
	if err != nil {
		return kv.BackupExtent{}, err
	}
	return kv.BackupExtent{Oldest: all.Oldest(), Held: all.InAnyOrder().Periods()}, nil
}

// forgetLostBases leaves out of a chain's listing the bases that lack a file.
func (a *Archive) forgetLostBases(ctx context.Context, c *Chain) error {
	var sound []Base
	for _, b := range c.Bases {
		objects, err := a.filesOf(ctx, c.Name, b)
		if unlessDamaged(err) != nil {
			return err
		}
		whole := !errors.Is(err, ErrDamaged)
		for _, object := range objects {
			whole = whole && c.has(c.Name+filesFolder+object)
		}
		if whole {
			sound = append(sound, b)
		}
	}
	c.Bases = sound
	return nil
}
