package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
)

// A Chain is what an archive holds of one shard, for as long as that lost no commit.
type Chain struct {
	Name  string
	Store uint64
	Shard int    // from 0
	Bases []Base // oldest first
	// Runs are its segments in order. Some entries are missing between one run and the next.
	Runs []Run

	objects []string // all, by their whole names
}

// A Run is segments with no entry missing between them. It is never empty.
type Run []Segment

func (r Run) last() Segment { return r[len(r)-1] }

// Through returns the segments up to the first that reaches an instant, which one must.
func (r Run) Through(at kv.Instant) Run {
	return r[:1+slices.IndexFunc(r, func(s Segment) bool { return s.Instant >= at })]
}

// A Catalog lists the chains of an archive.
type Catalog []*Chain

// EveryShard is what the names of all chains begin with.
const EveryShard = "shard-"

// OneShard returns what the names of a shard's chains begin with.
func OneShard(shard int) string { return fmt.Sprint(EveryShard, shard+1, "-") }

// Catalog lists the chains of EveryShard, or of OneShard. A week's log has 600,000 objects for each.
func (a *Archive) Catalog(ctx context.Context, shards string) (Catalog, error) {
	if _, err := a.owner(ctx); err != nil {
		return nil, err
	}
	names, err := a.list(ctx, shards, "")
	if err != nil {
		return nil, err
	}
	folders := map[string][]string{}
	for _, name := range names {
		folder, _, _ := strings.Cut(name, "/")
		folders[folder] = append(folders[folder], name)
	}
	var catalog Catalog
	for folder, names := range folders {
		c := &Chain{Name: folder}
		if scans(folder, chainForm, &c.Shard, &c.Store, new(uint64), new(uint64)) {
			c.Shard--
			c.add(names)
			catalog = append(catalog, c)
		}
	}
	slices.SortFunc(catalog, func(a, b *Chain) int { return cmp.Compare(a.Name, b.Name) })
	return catalog, nil
}

// Refresh adds to each chain of a catalog the segments that were put since it was listed.
func (a *Archive) Refresh(ctx context.Context, catalog Catalog) error {
	for _, c := range catalog {
		names, err := a.list(ctx, c.Name+"/log/", Segment{After: c.End().After}.name(c.Name))
		if err != nil {
			return err
		}
		c.add(names)
	}
	return nil
}

func scans(name, form string, fields ...any) bool {
	_, err := fmt.Sscanf(name+"\n", form+"\n", fields...)
	return err == nil
}

// add takes objects into the chain. No segment among them begins before the last that it has.
func (c *Chain) add(names []string) {
	c.objects = append(c.objects, names...)
	var log []Segment
	for _, name := range names {
		var b Base
		var s Segment
		if name = strings.TrimPrefix(name, c.Name+"/"); scans(name, segmentForm, &s.After, &s.Last, &s.Instant, &s.State) {
			log = append(log, s)
		} else if scans(name, baseForm, &b.Index, &b.Instant) {
			c.Bases = append(c.Bases, b)
		}
	}
	slices.SortFunc(c.Bases, func(a, b Base) int { return cmp.Compare(a.Instant, b.Instant) })
	slices.SortFunc(log, func(a, b Segment) int { return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.Last, b.Last)) })
	for _, s := range log {
		switch n := len(c.Runs); {
		case n == 0 || s.After > c.Runs[n-1].last().Last:
			c.Runs = append(c.Runs, Run{s})
		case s.Last >= c.Runs[n-1].last().Last && s != c.Runs[n-1].last():
			c.Runs[n-1] = append(c.Runs[n-1], s)
		}
	}
}

// End returns the chain's last segment, which is zero if it has none.
func (c *Chain) End() Segment {
	if len(c.Runs) == 0 {
		return Segment{}
	}
	return c.Runs[len(c.Runs)-1].last()
}

// After returns the segments that may have commits after an instant, and whether any entries are missing among them.
func (c *Chain) After(at kv.Instant) (log []Segment, gaps bool) {
	log = slices.DeleteFunc(slices.Concat(c.Runs...), func(s Segment) bool { return s.Instant <= at })
	return log, len(c.Runs) > 1 && c.Runs[len(c.Runs)-2].last().Instant >= at
}

// A Source is a base and all the log that goes on from it. It gives its shard as of any instant between their two.
type Source struct {
	*Chain
	Base Base
	Log  Run
}

// Reach returns the last instant that s can give.
func (s Source) Reach() kv.Instant { return s.Log.last().Instant }

// sources returns them all, by the instants of their bases.
func (c Catalog) sources() (all []Source) {
	for _, chain := range c {
		for _, b := range chain.Bases {
			for _, run := range chain.Runs {
				first := slices.IndexFunc(run, func(s Segment) bool { return s.Last >= b.Index })
				if first >= 0 && run[0].After <= b.Index && run.last().Instant >= b.Instant {
					all = append(all, Source{chain, b, run[first:]})
				}
			}
		}
	}
	slices.SortFunc(all, func(a, b Source) int { return cmp.Compare(a.Base.Instant, b.Base.Instant) })
	return all
}

// At returns, for each shard that can be given as of an instant, the source with the least log to replay.
func (c Catalog) At(at kv.Instant) map[int]Source {
	var store uint64
	chosen := map[int]Source{}
	for _, s := range c.sources() {
		if s.Base.Instant > at || s.Reach() < at || s.Store < store {
			continue
		}
		if s.Store > store {
			clear(chosen) // A store that was given up may have run on beside its successor.
		}
		store, chosen[s.Shard] = s.Store, s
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

// removedBy reports whether the shard of a chain had left the store by an instant.
func (c Catalog) removedBy(chain *Chain, at kv.Instant) bool {
	return slices.ContainsFunc(c, func(other *Chain) bool {
		return other.Store == chain.Store && other.Shard == chain.Shard && other.End().State == Vacant && other.End().Instant <= at
	})
}

// Latest returns the last instant as of which every shard that there was then can be given, or 0.
func (c Catalog) Latest() kv.Instant {
	var candidates []kv.Instant
	windows := c.Windows()
	for _, w := range windows {
		candidates = append(candidates, w.To)
	}
	slices.Sort(candidates)
	for _, at := range slices.Backward(candidates) {
		var store uint64
		given := c.At(at)
		for _, s := range given {
			store = s.Store
		}
		lacks := func(w Window) bool {
			return w.Store == store && w.From <= at && given[w.Shard].Chain == nil && !c.removedBy(w.Chain, at)
		}
		if !slices.ContainsFunc(windows, lacks) {
			return at
		}
	}
	return 0
}
