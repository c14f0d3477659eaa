package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Heard notes which versions a holder has finished with. That never changes
// back, so statuses may come in any order. One that is late can only prolong a round.
func (g *Grantor) Heard(status control.Status) {
	if r := g.holders[status.Machine.Incarnation]; r != nil {
		drained, exited := finished(status)
		r.drained, r.exited = max(r.drained, drained), max(r.exited, exited)
		r.closed = max(r.closed, g.doneUpTo(status, func(v control.VersionStatus) bool { return v.Asleep }))
		r.quiet = max(r.quiet, g.doneUpTo(status, func(v control.VersionStatus) bool { return v.Quiet || g.givenUp(v.Version) }))
		g.noteRound(r, status.Versions)
		r.noteEach(status.Versions)
	}
}

func (g *Grantor) noteRound(r *record, versions []control.VersionStatus) {
	r.answered = 0
	for _, v := range versions {
		switch {
		case v.Round == 0 || g.givenUp(v.Version):
		case !v.Quiet || v.Round != g.round:
			r.answered = 1
		default:
			r.answered, g.stirred = cmp.Or(r.answered, v.Round), g.stirred || v.Stirred
		}
	}
}

// Processes answer at different times, and one may call another that has answered. All were quiet at
// one instant only if a whole round finds each quiet, and none has served a call since the round before.

// Round returns the number of the present round.
func (g *Grantor) Round() uint64 { return g.round }

// Stirred reports whether the present round needs another after it.
func (g *Grantor) Stirred() bool { return g.stirred }

// AskAgain begins another round.
func (g *Grantor) AskAgain() { g.round, g.stirred = g.round+1, false }

// Hurry says that nothing is to wait for a version's last work, or for its modules to close.
func (g *Grantor) Hurry(version control.Version) { g.hurried[version] = true }

// givenUp reports whether a version is hurried, or has had its time and gets no more leases.
func (g *Grantor) givenUp(version control.Version) bool {
	return g.hurried[version] || version < g.floor
}

// doneUpTo returns the version up to which each of a node's is done, given up or gone for good.
func (g *Grantor) doneUpTo(status control.Status, done func(control.VersionStatus) bool) control.Version {
	upTo := max(status.Oldest, 1) - 1
	for _, v := range inOrder(status.Versions) {
		switch {
		case done(v):
			upTo = max(upTo, v.Version)
		case !g.givenUp(v.Version) || v.Version >= status.Oldest:
			return min(upTo, v.Version-1)
		}
	}
	return upTo
}

func inOrder(versions []control.VersionStatus) []control.VersionStatus {
	return slices.SortedFunc(slices.Values(versions), func(a, b control.VersionStatus) int { return cmp.Compare(a.Version, b.Version) })
}

// finished returns the versions up to which a node has no request in flight,
// and no process, for good.
func finished(status control.Status) (drained, exited control.Version) {
	exited = status.Exited()
	drained = exited
	for _, v := range inOrder(status.Versions) {
		if !v.Drained {
			break
		}
		drained = v.Version
	}
	for _, v := range status.Versions {
		if v.Inherited != 0 {
			drained = min(drained, v.Inherited-1)
		}
	}
	return drained, exited
}

// Opens returns the instant of the latest cut, or a later one if that is unknown.
func (g *Grantor) Opens() clock.Time { return g.opens }

// Draining returns the holders that may have a request in flight to blue, the
// version before the latest cut, or to an older one, given that requests last at most
// timeout. More may join them until Opens. A holder whose lease has ended is not among
// them, since work that outlives a lease is owed no answer.
func (g *Grantor) Draining(now clock.Time, blue control.Version, timeout time.Duration) []control.Incarnation {
	return g.find(func(r *record) bool {
		return r.drained < blue && r.oldAdmit != 0 && now < r.lease && now < r.oldAdmit.Add(Stretch(timeout))
	})
}

// Working returns the leased holders on which blue, or an older version, may have work that has outlasted its request.
func (g *Grantor) Working(now clock.Time, blue control.Version) []control.Incarnation {
	return g.find(func(r *record) bool {
		return (r.quiet < blue || r.answered != 0 && r.answered != g.round) && now < r.lease
	})
}

// Closing returns the leased holders on which a module of blue, or of an older version, may have yet to close.
func (g *Grantor) Closing(now clock.Time, blue control.Version) []control.Incarnation {
	return g.find(func(r *record) bool { return r.closed < blue && now < r.lease })
}

// Running returns, after Retire, the holders that may have a leased process of blue.
func (g *Grantor) Running(now clock.Time, blue control.Version) []control.Incarnation {
	return g.find(func(r *record) bool { return r.exited < blue && now < r.oldLease })
}

// Untold returns the leased holders that have not been granted the latest version.
func (g *Grantor) Untold(now clock.Time) []control.Incarnation {
	return g.find(func(r *record) bool { return r.told < g.serving && now < r.lease })
}

// Leased reports whether a holder's lease may still be live.
func (g *Grantor) Leased(now clock.Time, id control.Incarnation) bool {
	return g.Enrolled(id) && now < g.holders[id].lease
}

// Forget removes and returns the holders whose leases ended a lease ago. They may then
// leave the logged roster, so that no later leader waits for them.
func (g *Grantor) Forget(now clock.Time) []control.Incarnation {
	gone := g.find(func(r *record) bool { return now >= r.lease.Add(g.length) })
	for _, id := range gone {
		delete(g.holders, id)
	}
	return gone
}

func (g *Grantor) find(match func(*record) bool) []control.Incarnation {
	var found []control.Incarnation
	for id, r := range g.holders {
		if match(r) {
			found = append(found, id)
		}
	}
	slices.Sort(found)
	return found
}
