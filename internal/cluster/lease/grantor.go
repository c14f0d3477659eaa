package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// Lead is the most by which a cut may be logged ahead of its instant. A new
	// leader that finds a cut in the log relies on it.
	Lead = 300 * time.Millisecond
	// pacePerHolder keeps the requests just before a cut to 100,000 a second.
	pacePerHolder = 10 * time.Microsecond
	// Stranger stands for the holders that a restored log has never heard of.
	Stranger control.Incarnation = 0
)

// Logged is what a new leader knows about leases from the log.
type Logged struct {
	Length time.Duration
	// Serving is the version of the latest cut, and Floor the oldest version
	// whose processes may still be leased.
	Serving, Floor control.Version
	// Closing, if set, is a version below Floor that stays leased until Retire.
	Closing control.Version
	// Restored says that the log came from a backup, so that later cuts may be
	// missing from it. No right to admit is granted until the next cut.
	Restored bool
	// Roster lists every holder that may have a lease or a request in flight.
	Roster []control.Incarnation
}

// Grantor grants leases for one leader, and knows when those of every leader
// have ended. It is not safe for concurrent use.
type Grantor struct {
	length         time.Duration
	floor, standby control.Version
	restored       bool
	holders        map[control.Incarnation]*record
	hurried        map[control.Version]bool
	ended          []control.Version

	// serving may be admitted from opens, and previous, if known, until then.
	serving, previous control.Version
	opens             clock.Time
	// limit, while capped, ends every right to serving.
	capped bool
	limit  clock.Time
	// recall is set while holders are asked to give up their rights beyond limit.
	// lastRecall starts from this leader's clock, so that no other leader's has its number.
	recall, lastRecall Recall
	// round numbers the question of who is quiet, from the same clock. Stirred is set once an answer to it is.
	round   uint64
	stirred bool
}

// record holds, on the leader's clock, the latest that a holder's rights can end.
type record struct {
	lease, admit clock.Time
	// oldAdmit and oldLease are the same for the versions before the latest cut.
	oldAdmit, oldLease clock.Time
	// told is the latest version to which it was granted a right.
	told control.Version
	// The holder has said that all versions up to these are drained, are quiet, have no module left to close, and exited.
	drained, quiet, closed, exited control.Version
	// said is what it last said of each version that it has. It is nil until then.
	said map[control.Version]word
	// answered is the round for which all its versions that are asked are quiet. It is 0 if none is asked, and 1 if one is not quiet.
	answered uint64
	// yields is set by each of its requests, and cleared when it misses a recall.
	yields bool
}

// NewGrantor returns the grantor of a leader that, by now, has applied an entry
// of its own term. It assumes that everything that could have been granted was.
func NewGrantor(now clock.Time, log Logged) *Grantor {
	g := &Grantor{
		length: log.Length, floor: cmp.Or(log.Closing, log.Floor), restored: log.Restored,
		serving: log.Serving, opens: now, lastRecall: Recall(now), round: uint64(now) + 2,
		holders: make(map[control.Incarnation]*record, len(log.Roster)), hurried: map[control.Version]bool{},
	}
	if log.Floor < log.Serving {
		g.opens = now.Add(Stretch(Lead)) // the cut's instant may still be ahead
	}
	worst := record{lease: now.Add(Stretch(log.Length)), oldAdmit: g.opens}
	if log.Serving != 0 || log.Restored {
		worst.admit = worst.lease
	}
	for _, id := range log.Roster {
		g.holders[id] = new(worst)
	}
	return g
}

// Enrol adds a holder, which must first be in the logged roster.
func (g *Grantor) Enrol(now clock.Time, id control.Incarnation) {
	if !g.Enrolled(id) {
		g.holders[id] = &record{lease: now}
	}
}

// Enrolled reports whether a holder can be granted a lease.
func (g *Grantor) Enrolled(id control.Incarnation) bool { return g.holders[id] != nil }

// Roster lists the enrolled holders.
func (g *Grantor) Roster() []control.Incarnation { return slices.Collect(maps.Keys(g.holders)) }

// Grant answers an enrolled holder. Between the request's arrival and now, a
// whole quorum round must have shown that the caller still leads. Rights end
// counting from the arrival, so that round adds nothing to a gateway's hold.
func (g *Grantor) Grant(arrived, now clock.Time, request Request) (Grant, bool) {
	r := g.holders[request.Holder]
	if r == nil || request.Holder == Stranger {
		return Grant{}, false
	}
	grant := Grant{
		Request: request, Length: g.length, Floor: g.floor, Ended: g.ended, Standby: g.standby,
		Pace: time.Duration(len(g.holders)) * pacePerHolder,
	}
	end := arrived.Add(Stretch(g.length))
	r.lease, r.yields = max(r.lease, end), true
	if g.serving == 0 || g.restored {
		return grant, true
	}

	if g.capped {
		end = min(end, g.limit)
	}
	if grant.Recall = g.recall; g.recall != 0 && request.Yielded == g.recall {
		r.admit = min(r.admit, g.limit)
	}
	grant.Newer = Right{g.serving, Stretch(max(g.opens.Sub(now), 0)), Shrink(end.Sub(arrived))}
	r.admit, r.told = max(r.admit, end), g.serving
	if g.previous != 0 && now < g.opens {
		grant.Older = Right{Version: g.previous, For: Shrink(g.opens.Sub(arrived))}
		r.oldAdmit, grant.Counts = g.opens, true
	}
	return grant, true
}

// Schedule picks the earliest instant for a cut, by which every right granted so
// far has ended, and caps later rights at it.
func (g *Grantor) Schedule(now clock.Time) clock.Time {
	g.capped, g.limit, g.recall = true, max(now, g.opens), 0
	for _, r := range g.holders {
		g.limit = max(g.limit, r.admit)
	}
	return g.limit
}

// Lift removes the cap. It must not be called while a cut might still commit.
func (g *Grantor) Lift() { g.capped, g.recall = false, 0 }

// Cut opens green at the scheduled instant. The cut must have committed, having
// been proposed at most Lead before that instant.
func (g *Grantor) Cut(green control.Version) {
	g.previous, g.serving, g.opens = g.serving, green, g.limit
	if g.restored {
		g.previous = 0
	}
	g.capped, g.recall, g.restored = false, 0, false
	for _, r := range g.holders {
		r.oldAdmit, r.admit = max(r.oldAdmit, r.admit), 0
	}
}

// StandBy makes every later grant say that blue may not write.
func (g *Grantor) StandBy(blue control.Version) { g.standby = blue }

// Retire stops leasing the processes of every version before the latest cut.
func (g *Grantor) Retire() {
	g.floor, g.ended = g.serving, nil
	for _, r := range g.holders {
		r.oldLease = r.lease
	}
}
