package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A clone goes on with the chain of a shard that was down since the snapshot, so two clusters may write one chain in turn.
// But a clone's managers must elect a leader, and each leadership draws a random name. A chain says under which it was
// written. An instant is one cluster's if, for one leadership, every shard's log had reached that instant under it.

// leadershipPrefix begins the name of a leadership. In its place, v0.8.0 named the note of the managers' history.
const leadershipPrefix = "lead"

func leadershipName(id uint64) string { return fmt.Sprintf("%s%x", leadershipPrefix, id) }

func isLeadership(name string) bool { return strings.HasPrefix(name, leadershipPrefix) }

// A tenure says under which leaderships the commits after an instant were about to be added to a chain.
// If there are several, all but one were interrupted.
type tenure struct {
	after kv.Instant
	names []string
}

// NoteTenure must be called before each segment is put, with the instant of the chain's end. The tenure is
// noted again after its first segment, which shows that it was not one of those that were interrupted.
func (t *Tenant) NoteTenure(ctx context.Context, a *Archive, chain string, after kv.Instant) error {
	same := t.tenure.leadership == t.leadership
	if t.leadership == 0 || same && (t.tenure.repeated || t.tenure.after == after) {
		return nil
	}
	if err := a.putPacked(ctx, tenureName(chain, after, leadershipName(t.leadership)), nil); err != nil {
		t.tenure = notedTenure{} // The note may have landed, and would then have ended the last tenure.
		return err
	}
	t.tenure = notedTenure{t.leadership, after, same}
	return nil
}

// Tenure returns what the tenant's notes show of its chain, which now ends at an instant.
func (t *Tenant) Tenure(end kv.Instant) kv.Tenure {
	if !t.tenure.repeated {
		end = t.tenure.after // Another leadership may be named at the same place.
	}
	return kv.Tenure{Leadership: t.tenure.leadership, Through: end}
}

// A notedTenure is the last that a Tenant has put.
type notedTenure struct {
	leadership uint64
	after      kv.Instant
	repeated   bool
}

func tenureName(chain string, after kv.Instant, name string) string {
	return chain + "/" + fmt.Sprintf(tenureForm, after, name)
}

// addTenure keeps the tenures in order.
func (c *Chain) addTenure(after kv.Instant, name string) {
	i := c.tenuresBefore(after)
	if i == len(c.tenures) || c.tenures[i].after != after {
		c.tenures = slices.Insert(c.tenures, i, tenure{after: after})
	}
	c.tenures[i].names = append(c.tenures[i].names, name)
}

// tenuresBefore counts those that began before an instant. The last of them added the commit at that instant.
func (c *Chain) tenuresBefore(at kv.Instant) int {
	if i := slices.IndexFunc(c.tenures, func(t tenure) bool { return t.after >= at }); i >= 0 {
		return i
	}
	return len(c.tenures)
}

// leadershipsAt returns those under which the shard is known to have had the chain's log up to an instant.
// The notes that v0.8.0 named tell clusters apart only where the target is contested, and v0.7.0 named nothing.
func (c *Chain) leadershipsAt(at kv.Instant) (names []string, said bool) {
	begun := c.tenuresBefore(at)
	if begun == 0 {
		return nil, false
	}
	writers := c.tenures[begun-1].names
	if len(writers) == 1 || !slices.ContainsFunc(writers, isLeadership) {
		names = slices.Clone(writers)
	}
	for _, later := range c.tenures[begun:] {
		names = append(names, later.names...)
	}
	return names, c.contested || every(writers, isLeadership)
}

// takenAfter returns the instant since which a chain has been written under none of some leaderships, or 0.
func (c *Chain) takenAfter(own []uint64) (after kv.Instant) {
	foreign := func(name string) bool {
		return isLeadership(name) && !slices.ContainsFunc(own, func(id uint64) bool { return leadershipName(id) == name })
	}
	for _, t := range slices.Backward(c.tenures) {
		if !slices.ContainsFunc(t.names, foreign) {
			break
		}
		after = max(t.after, 1)
	}
	return after
}

// withoutTaken returns some managers' history with its chains ended where other managers took them, if that changes its latest instant.
// It does when a clone has run every shard, and the original has run none since. Only the original's managers can tell.
func (all histories) withoutTaken(whole Catalog, own manage.BackupHistory) (_ note, differs bool) {
	catalog, ended := all.narrow(whole, noteOf(own)), own
	ended.Chains, ended.Former = slices.Clone(own.Chains), slices.Clone(own.Former)
	for _, c := range catalog {
		if after := c.takenAfter(own.Leaderships); after != 0 && own.Writes(c.Name) {
			ended.Chains = slices.DeleteFunc(ended.Chains, func(name string) bool { return name == c.Name })
			ended.Former = slices.Insert(ended.Former, 0, manage.FormerChain{Name: c.Name, Forked: after})
		}
	}
	n := noteOf(ended)
	return n, all.narrow(whole, n).Latest() < catalog.Latest()
}
