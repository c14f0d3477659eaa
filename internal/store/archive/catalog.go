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

// Catalog lists what the archive holds.
func (a *Archive) Catalog(ctx context.Context) (Catalog, error) {
	if _, err := a.owner(ctx); err != nil {
		return nil, err
	}
	names, err := a.list(ctx, "")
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
		c := &Chain{Name: folder, objects: names}
		if scans(folder, chainForm, &c.Store, &c.Shard, new(uint64), new(uint64)) {
			c.Shard--
			c.index()
			catalog = append(catalog, c)
		}
	}
	slices.SortFunc(catalog, func(a, b *Chain) int { return cmp.Compare(a.Name, b.Name) })
	return catalog, nil
}

func scans(name, form string, fields ...any) bool {
	_, err := fmt.Sscanf(name+"\n", form+"\n", fields...)
	return err == nil
}

// index finds the chain's bases and runs among its objects.
func (c *Chain) index() {
	var log []Segment
	for _, name := range c.objects {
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
		case s.Last >= c.Runs[n-1].last().Last:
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

// Latest returns the last instant that every shard's backup has reached, or 0 if there is no backup.
// It passes over the shards that were removed.
func (c Catalog) Latest() (latest kv.Instant) {
	windows := c.Windows()
	last := map[int]Window{}
	for _, w := range windows {
		if w.Store == windows[len(windows)-1].Store {
			last[w.Shard], latest = w, max(latest, w.To)
		}
	}
	for _, w := range last {
		if w.End().State != Vacant {
			latest = min(latest, w.To)
		}
	}
	return latest
}
