package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// Each chain says on which timescales its commits were dated. If every shard's last commit up to an instant, and its
// first after that, are on one timescale, then the shards passed the instant together. No other instant is offered.

// ErrUnordered refuses an instant at which a restore might keep a client's later request and lose an earlier one.
var ErrUnordered = errors.New("the shards could not compare their clocks then, or those disagreed, so a restore might keep a later request and lose an earlier one")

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

// inCommon reports whether the chains of some shards have one name in common, among those that say anything.
func inCommon(given map[int]Source, at kv.Instant, namesAt func(*Chain, kv.Instant) ([]string, bool)) bool {
	var lists [][]string
	for _, s := range given {
		if names, said := namesAt(s.Chain, at); said {
			lists = append(lists, names)
		}
	}
	return len(given) < 2 || manage.ShareAName(lists)
}

// Check fails if the shards that can be given as of an instant must not be restored together.
func (c Catalog) Check(at kv.Instant) error {
	switch given := c.At(at); {
	case !inCommon(given, at, (*Chain).leadershipsAt):
		return fmt.Errorf("as of %v, the backup may have the shards of two clusters, since no one leader of the managers saw to them all; %s", at, c.Nearest(at))
	case !inCommon(given, at, (*Chain).timescalesAt):
		return fmt.Errorf("the order of the shards' writes around %v is not known: %w; %s; to restore it all the same, add --accept-reordering",
			at, ErrUnordered, c.Nearest(at))
	}
	return nil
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
