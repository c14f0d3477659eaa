package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// A clone goes on with the chain of a shard that was down since the snapshot, so two histories may list one chain.
// This file finds where such a chain ceases to be a history's, so that no instant has the shards of two clusters.

// A tenure says that a leader has added the commits after an instant to a chain, while its managers had some histories.
type tenure struct {
	after kv.Instant
	notes []string
}

// NoteTenure records the history of the last Renew in a chain. The tenant must have added commits to it, which follow after.
func (t *Tenant) NoteTenure(ctx context.Context, a *Archive, chain string, after kv.Instant) error {
	name := chain + "/" + fmt.Sprintf(tenureForm, after, t.history)
	if t.history == "" || name == t.tenure {
		return nil
	}
	err := a.putPacked(ctx, name, nil)
	if err == nil {
		t.tenure = name
	}
	return err
}

// add keeps the last tenure. That one's cluster has all of the chain in its log.
func (t *tenure) add(after kv.Instant, name string) {
	if after > t.after {
		*t = tenure{after: after}
	}
	if after == t.after {
		t.notes = append(t.notes, name)
	}
}

// lastWriters returns the notes of a chain's last tenure.
func (all histories) lastWriters(c *Chain) []note {
	return slices.DeleteFunc(slices.Clone(all.notes), func(n note) bool { return !slices.Contains(c.tenure.notes, n.name) })
}

// apart reports whether two notes cannot both be one cluster's.
func (all histories) apart(a, b note) bool {
	follows := func(later, earlier note) bool {
		_, descends := named(all.past(later), earlier.name)
		return descends && !slices.Contains(all.objects, earlier.outlived(later))
	}
	return !follows(a, b) && !follows(b, a)
}

// endWhereTaken ends a chain of n's catalog if its last writer is outside n's past, and apart from that of a chain which n writes.
func (all histories) endWhereTaken(c *Chain, catalog Catalog, n note, past []note) {
	for _, taker := range all.lastWriters(c) {
		if _, known := named(past, taker.name); known {
			continue
		}
		for _, own := range catalog {
			rival := func(writer note) bool { return all.apart(writer, taker) }
			if n.Writes(own.Name) && !slices.Contains(own.tenure.notes, taker.name) && slices.ContainsFunc(all.lastWriters(own), rival) {
				c.endAt(max(c.tenure.after, taker.Left(own.Name).Forked, 1))
			}
		}
	}
}

// endIfUnseen ends a chain at a fork of one that was written beside it, unless n's managers have seen it written since.
func endIfUnseen(c *Chain, n note, past []note) {
	for _, left := range n.Former {
		beside := func(m note) bool { return m.Writes(c.Name) && m.Writes(left.Name) }
		since := func(m note) bool { return m.Writes(c.Name) && m.Left(left.Name).Forked != 0 }
		if left.Forked != 0 && slices.ContainsFunc(past, beside) && !slices.ContainsFunc(past, since) {
			c.endAt(max(left.Forked, n.Left(c.Name).Forked))
		}
	}
}
