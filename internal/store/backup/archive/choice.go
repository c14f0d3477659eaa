package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// ErrWhichHistory refuses to guess whose records an operator wants.
var ErrWhichHistory = errors.New("give --history one of these names")

const ownHistory = "; it is the last that these managers know of"

// A Choice is what a reader knows of the history that it wants. With the zero value, the target must not be contested.
type Choice struct {
	// Name is the operator's word, and decides.
	Name string
	// Own, for a restore, gives the history of the managers that run it. Cluster is their identity.
	Own     func(context.Context) (manage.BackupHistory, error)
	Cluster uint64
	// AnyOrder offers the instants across which the shards' order is not known too.
	AnyOrder bool
}

// A Chosen is one history of a target.
type Chosen struct {
	Catalog
	History manage.BackupHistory
	// Noted is false if the target has no notes, so that History only lists the chains of its latest instant.
	Noted bool
	// Rival means that the target also has the managers' own history, and that is no part of this one.
	Rival bool
	// Choices describes, a line each, the histories that a restore might mean.
	Choices []string
}

// Choose lists the chains of the history that a reader wants. It fails with ErrWhichHistory if that may be any of several.
func (a *Archive) Choose(ctx context.Context, choice Choice) (Chosen, error) {
	return a.choose(ctx, EveryShard, choice)
}

func (a *Archive) choose(ctx context.Context, shards string, choice Choice) (none Chosen, _ error) {
	whole, err := a.listChains(ctx, shards)
	if err != nil {
		return none, err
	}
	all, err := a.readHistories(ctx, nil) // A chain's note was put before any base that has been listed.
	if err != nil {
		return none, err
	}
	chosen, fitting := Chosen{Noted: len(all.notes) > 0}, all.heads()
	var own manage.BackupHistory
	if choice.Own != nil {
		own, err = choice.Own(ctx) // It is asked last, so that it is no older than the listing.
		if err != nil {
			return none, err
		}
		fitting = all.openTo(noteOf(own), choice.Cluster)
	}
	if choice.AnyOrder {
		whole = whole.InAnyOrder()
	}
	offered, ownName := slices.Concat(all.openTo(note{}, 0), all.heads(), fitting), NameOf(own)
	listed := distinct(slices.Clone(offered))
	// Managers that were not restored know every leadership of their cluster, unless they began on old snapshots.
	if _, noted := named(all.notes, ownName); noted && own.Cluster == choice.Cluster {
		if n, differs := all.withoutTaken(whole, own); differs {
			offered, listed, fitting, ownName = append(offered, n), append(listed, n), append(fitting, n), n.name
		}
	}
	for _, n := range listed {
		line := n.describe(all.narrow(whole, n)) + all.forkFrom(n)
		if n.name == ownName {
			line += ownHistory
		}
		chosen.Choices = append(chosen.Choices, line)
	}
	n, found := named(offered, choice.Name)
	var doubt error
	switch {
	case found:
	case choice.Name != "":
		doubt = fmt.Errorf("the backup has no history %q, or that has gone on under another name", choice.Name)
	case len(fitting) > 1:
		doubt = errors.New("the backup has several histories, and one may be that of a rehearsal or of another copy of the cluster")
	case all.damage != nil && chosen.Noted:
		doubt = all.damage
	case len(fitting) == 1:
		n = fitting[0]
	}
	if doubt != nil {
		return none, fmt.Errorf("%w; %w:\n%s", doubt, ErrWhichHistory, strings.Join(chosen.Choices, "\n"))
	}
	chosen.Catalog, chosen.History = all.narrow(whole, n), n.BackupHistory
	inPast := func(chain string) bool { return anyHas(all.past(n), chain) }
	chosen.Rival = slices.ContainsFunc(own.Chains, func(chain string) bool { return anyHas(all.notes, chain) && !inPast(chain) })
	if !chosen.Noted {
		for _, s := range chosen.At(chosen.Latest()) {
			chosen.History.Chains = append(chosen.History.Chains, s.Name)
		}
		slices.Sort(chosen.History.Chains)
	}
	return chosen, nil
}

// openTo returns the histories that some managers may mean, given the last that they have logged.
//
// Those that logged it themselves may mean that one, or any whose place nothing has taken, since they may have begun on old snapshots.
// Restored managers also cannot tell a later line that took their cluster's place from one that only rehearsed that.
func (all histories) openTo(own note, cluster uint64) []note {
	open := all.last(func(later, earlier note) bool {
		return later.Line == earlier.Line || own.knows(later) || later.Line == own.Line && own.knows(earlier)
	})
	if _, noted := named(all.notes, own.name); !noted || own.Cluster != cluster {
		// A note of their identity that they do not know is a clone's, as at a target that they have left, unless their log is old.
		if cluster != 0 && slices.ContainsFunc(open, func(n note) bool { return n.Cluster == cluster && !own.knows(n) }) {
			known := histories{objects: all.objects, notes: all.past(own)[1:]}
			return distinct(append(known.heads(), open...))
		}
		return open
	}
	if slices.ContainsFunc(all.notes, func(later note) bool { return later.Cluster == cluster && all.succeeds(later, own) }) {
		return distinct(append([]note{own}, open...))
	}
	return distinct(append([]note{own}, all.heads()...))
}

func (n note) describe(catalog Catalog) string {
	var began kv.Instant
	for _, c := range catalog {
		if (n.Writes(c.Name) || len(n.Chains) == 0) && len(c.sources) > 0 {
			began = min(cmp.Or(began, c.sources[0].Base.Instant), c.sources[0].Base.Instant)
		}
	}
	if began == 0 || catalog.Latest() == 0 {
		return fmt.Sprintf("history %s: the target has no whole copy of its last shards", n.name)
	}
	return fmt.Sprintf("history %s: its last shards were backed up from %v to %v", n.name, began, catalog.Latest())
}

// forkFrom warns that the end of a history may be a clone's, although it began as the original's.
func (all histories) forkFrom(n note) string {
	for _, other := range all.heads() {
		for _, chain := range n.Chains {
			if at := other.Left(chain).Forked; at != 0 {
				return fmt.Sprintf("; it is the same as %s up to %v", other.name, at)
			}
		}
	}
	return ""
}
