package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// Each chain says on which timescales its commits were dated. If every shard's last commit up to an instant, and its
// first after that, are on one timescale, then the shards passed the instant together. No other instant is offered.

// NoteAgreement records an Agreement in a chain. It must be called before any segment with its commit is put.
func (a *Archive) NoteAgreement(ctx context.Context, chain string, agreed kv.Agreement) error {
	return a.putPacked(ctx, agreementName(chain, agreed), nil)
}

func agreementName(chain string, a kv.Agreement) string {
	return chain + "/" + fmt.Sprintf(agreementForm, a.At, a.After, a.From, cmp.Or(a.Timescales, "."))
}

// findDated returns, for each timescale, the periods that begin and end with commits which were dated on it, and have no others.
func findDated(agreements []kv.Agreement) map[string][]kv.Period {
	dated := map[string][]kv.Period{}
	var before []string
	for _, a := range agreements {
		listed := a.Timescales.List()
		for _, name := range before {
			if periods := dated[name]; !slices.Contains(listed, name) {
				periods[len(periods)-1].To = a.After
			}
		}
		for _, name := range listed {
			periods := dated[name]
			if last := len(periods) - 1; last >= 0 && periods[last].To >= max(a.After, periods[last].From) {
				periods[last].To = math.MaxUint64
			} else {
				dated[name] = append(periods, kv.Period{From: a.From, To: math.MaxUint64})
			}
		}
		before = listed
	}
	return dated
}

// timescalesAt returns those on which the commits around an instant were dated. Releases before v0.9.0 did not say.
func (c *Chain) timescalesAt(at kv.Instant) (names []string, said bool) {
	for name, periods := range c.dated {
		if slices.ContainsFunc(periods, func(p kv.Period) bool { return p.From <= at && at <= p.To }) {
			names = append(names, name)
		}
	}
	return names, len(c.agreements) > 0 && at >= c.agreements[0].From
}

// checkProvenance is manage.CheckProvenance for the shards that are given as of an instant.
func checkProvenance(given map[int]Source, at kv.Instant) error {
	var shards []manage.Provenance
	for _, s := range given {
		var p manage.Provenance
		p.Leaderships.List, p.Leaderships.Said = s.leadershipsAt(at)
		p.Timescales.List, p.Timescales.Said = s.timescalesAt(at)
		shards = append(shards, p)
	}
	return manage.CheckProvenance(shards)
}

// Check fails if the shards that can be given as of an instant must not be restored together.
func (c Catalog) Check(at kv.Instant) error {
	switch err := checkProvenance(c.At(at), at); {
	case errors.Is(err, manage.ErrUnordered):
		return fmt.Errorf("the order of the shards' writes around %v is not known: %w; %s; to restore it all the same, add --accept-reordering",
			at, err, c.Nearest(at))
	case err != nil:
		return fmt.Errorf("as of %v, %w; %s", at, err, c.Nearest(at))
	}
	return nil
}

// CheckEnd fails if the shards' logs all go on for longer than a margin beyond Latest, and a restore refuses their end.
func (c Catalog) CheckEnd(margin time.Duration) error {
	latest, end := c.Latest(), kv.Instant(math.MaxUint64)
	given := c.At(latest)
	for _, s := range given {
		end = min(end, s.Reach())
	}
	if len(given) == 0 || end.Time().Sub(latest.Time()) <= margin {
		return nil
	}
	return c.Check(end)
}

// InAnyOrder returns a catalog that offers the instants whose order is not known too.
func (c Catalog) InAnyOrder() (all Catalog) {
	for _, chain := range c {
		chain = new(*chain)
		chain.agreements, chain.dated, chain.anyOrder, chain.sources = nil, nil, true, chain.findSources()
		all = append(all, chain)
	}
	return all
}
