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

	objects []string // all, by their whole names, in order
	needs   []need   // oldest first
	entries []entry
	tenures []tenure // oldest first
	sources []Source // oldest first
	// agreements are in order, and dated is what findDated makes of them.
	agreements []kv.Agreement
	dated      map[string][]kv.Period
	anyOrder   bool // its reader needs neither
	// witness is set if the chain only notes a removal. It names the chain in whose history that happened.
	witness string
	// until, unless it is 0, is the last instant at which the chain was in the catalog's history.
	until     kv.Instant
	disowned  bool // as isMarked says
	contested bool // its target is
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

// Catalog lists the chains of EveryShard, or of OneShard. It fails with ErrWhichHistory if the target is contested.
func (a *Archive) Catalog(ctx context.Context, shards string) (Catalog, error) {
	chosen, err := a.choose(ctx, shards, Choice{})
	return chosen.Catalog, err
}

// listChains lists those of every history. A week's log has 600,000 objects for each shard.
func (a *Archive) listChains(ctx context.Context, shards string) (catalog Catalog, _ error) {
	if _, err := a.label(ctx); err != nil {
		return nil, err
	}
	names, err := a.list(ctx, shards, "")
	if err != nil {
		return nil, err
	}
	marks, err := a.list(ctx, marksFolder, "")
	if err != nil {
		return nil, err
	}
	folders := map[string][]string{}
	for _, name := range names {
		folder, _, _ := strings.Cut(name, "/")
		folders[folder] = append(folders[folder], name)
	}
	for folder, names := range folders {
		c := &Chain{Name: folder, disowned: isMarked(marks, folder)}
		if scans(folder, chainForm, &c.Shard, &c.Store, new(uint64), new(uint64)) {
			c.Shard--
			c.add(names)
			catalog = append(catalog, c)
		}
	}
	slices.SortFunc(catalog, func(a, b *Chain) int { return cmp.Compare(a.Name, b.Name) })
	for _, c := range catalog {
		if err := a.complete(ctx, c); err != nil {
			return nil, err
		}
	}
	return catalog, nil
}

// marksFolder is where builds that noted no histories marked the chains of a copy of the cluster.
const marksFolder = "clusters/"

func isMarked(marks []string, chain string) bool {
	return slices.ContainsFunc(marks, func(name string) bool {
		return name == marksFolder+"copy-"+chain || strings.HasSuffix(name, fmt.Sprint("-", ClusterOf(chain), "-copy"))
	})
}

// Refresh adds to each chain of a catalog the segments that were put since it was listed.
func (a *Archive) Refresh(ctx context.Context, catalog Catalog) error {
	for _, c := range catalog {
		later, err := a.LogFrom(ctx, c.Name, c.End().After)
		if err != nil {
			return err
		}
		runs := len(c.Runs)
		c.add(later.objects)
		if len(c.Runs) > runs {
			err = a.complete(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// LogFrom lists the segments of a chain that begin at an entry, or later.
func (a *Archive) LogFrom(ctx context.Context, chain string, after uint64) (*Chain, error) {
	names, err := a.list(ctx, chain+"/log/", Segment{After: after}.name(chain))
	if err != nil {
		return nil, err
	}
	c := &Chain{Name: chain}
	c.add(names)
	return c, a.complete(ctx, c)
}

// complete adds to a chain that has been listed what was put before its last segment. A slow listing of
// a directory may miss one new object and see the next, but a second listing sees all that came before that.
func (a *Archive) complete(ctx context.Context, c *Chain) error {
	names, err := a.list(ctx, c.Name+"/needs/", "")
	if err == nil && len(c.Runs) > 1 {
		var log []string
		log, err = a.list(ctx, c.Name+"/log/", c.Runs[0].last().name(c.Name))
		end := c.End().name(c.Name)
		names = append(names, slices.DeleteFunc(log, func(name string) bool { return name > end })...)
	}
	c.add(names)
	return err
}

func scans(name, form string, fields ...any) bool {
	_, err := fmt.Sscanf(name+"\n", form+"\n", fields...)
	return err == nil
}

func (c *Chain) has(name string) bool {
	_, has := slices.BinarySearch(c.objects, name)
	return has
}

// add takes objects into the chain, unless it has them.
func (c *Chain) add(names []string) {
	if names = slices.DeleteFunc(names, c.has); len(names) == 0 {
		return
	}
	c.objects = append(c.objects, names...)
	slices.Sort(c.objects)
	log := slices.Concat(c.Runs...)
	for _, name := range names {
		var b Base
		var s Segment
		var n need
		var e entry
		var after kv.Instant
		var writer string
		var a kv.Agreement
		switch name = strings.TrimPrefix(name, c.Name+"/"); {
		case scans(name, segmentForm, &s.After, &s.Last, &s.Instant, &s.State):
			log = append(log, s)
		case scans(name, baseForm, &b.Index, &b.Instant):
			c.Bases = append(c.Bases, b)
		case scans(name, witnessForm, &c.witness):
		case scans(name, tenureForm, &after, &writer):
			c.addTenure(after, writer)
		case scans(name, agreementForm, &a.At, &a.After, &a.From, &a.Timescales):
			c.agreements = append(c.agreements, a)
		case scans(name, entryForm, &e.generation, &e.by):
			c.entries = append(c.entries, e)
		case scans(name, needForm, &n.from, &n.shards):
			c.needs = append(c.needs, n)
		}
	}
	slices.SortFunc(c.needs, func(a, b need) int { return cmp.Compare(a.from, b.from) })
	slices.SortFunc(c.Bases, func(a, b Base) int { return cmp.Compare(a.Instant, b.Instant) })
	slices.SortFunc(c.agreements, func(a, b kv.Agreement) int { return cmp.Compare(a.At, b.At) })
	c.Runs, c.dated = runsOf(log), findDated(c.agreements)
	c.sources = c.findSources()
}

func runsOf(log []Segment) (runs []Run) {
	slices.SortFunc(log, func(a, b Segment) int {
		return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.Last, b.Last), cmp.Compare(a.Instant, b.Instant), cmp.Compare(a.State, b.State))
	})
	for _, s := range log {
		switch n := len(runs); {
		case n == 0 || s.After > runs[n-1].last().Last:
			runs = append(runs, Run{s})
		case s.Last >= runs[n-1].last().Last:
			runs[n-1] = append(runs[n-1], s)
		}
	}
	return runs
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
