package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// mostDoublings bounds the growth of the time in which a recall must be confirmed.
const mostDoublings = 10

// waitParts is how many times the progress of a wait is logged, for a new leader to go on from.
const waitParts = 10

// Facts is what the leader has observed. It may be stale.
type Facts struct {
	// Version is the newest version that nodes run. The fields up to Swept are about it.
	Version control.Version
	Ready   bool
	// Waiting says why it is not ready, Failed why it never will be, and Warning what it would serve without.
	Waiting, Failed, Warning string
	MaxHold                  time.Duration
	// Slowed and Overloaded say that requests leave little CPU for its start, or none.
	Slowed, Overloaded bool
	// Trying says that it waits only for copies of requests, which have their own time limit.
	Trying bool
	// Swept names the tables whose sweep it has finished.
	Swept []string
	// Judging, if set, says why the version that serves may yet be rolled back without
	// a command. Its rollout does not end meanwhile.
	Judging string
	Blue    BlueFacts
	// StoreFloor is a version below which every shard refuses writes.
	StoreFloor control.Version
	// Fenced lists more versions whose writes they refuse.
	Fenced []control.Version
}

// Action is what a Driver wants done.
type Action struct {
	// Commit, if set, is to be logged.
	Commit *State
	// RaiseFloor and Fence, if set, are to be sent to every shard and then shown in Facts.
	RaiseFloor control.Version
	Fence      []control.Version
	// Wake, if set, is an instant at which Step should run punctually.
	Wake clock.Time
	// Waiting says what the active rollout waits for, and Blockers on which nodes.
	Waiting  string
	Blockers []control.Incarnation
}

// Driver carries rollouts forward for one leader. Its user calls Step often, and
// logs one State at a time, whether from Step or from a command. While one is
// being logged, Step must not be called, though leases go on being granted. If
// the outcome of logging is unknown, the Driver must never be used again: a cut
// may yet commit, so its cap cannot be lifted. It is not safe for concurrent use.
type Driver struct {
	// Leases is this leader's grantor.
	Leases *lease.Grantor
	// RollbackWindow, if set, replaces schema.RollbackWindow.
	RollbackWindow time.Duration
	// Standby is how long blue is kept warm after its drain. It may be 0.
	Standby time.Duration

	state *State
	// since is when this leader first saw the active rollout in its present phase.
	since clock.Time
	// waitBegan is when the wait that State.Waited measures would have begun on this leader's clock.
	waitBegan clock.Time
	// excusedUntil is when waitBegan was last put off, or could have been.
	excusedUntil clock.Time
	// settling is the latest version up to which no gateway has a request in flight, since settlingSince.
	settling      control.Version
	settlingSince clock.Time
	// These two are settlingSince and closingSince for each version that leaves by itself.
	idleSince, departedSince map[control.Version]clock.Time
	// closingSince is when this leader first saw that blue was to close its modules. Closed is set once it waits no longer for that.
	closingSince clock.Time
	closed       bool
	// overdue is a version that has had all its time to close. If it stood by, it does not get that again as it exits.
	overdue control.Version
	// While a cut is scheduled, cutAt is its instant.
	scheduled bool
	cutAt     clock.Time
	// missed counts the active rollout's recalls that some gateway did not confirm in time.
	missed int
	// gone says when this leader first saw each open rollback window.
	gone map[control.Version]clock.Time
}

// NewDriver returns the driver of a leader that, by now, has applied an entry of
// its own term, and so knows the state and the roster of lease holders.
func NewDriver(now clock.Time, state *State, roster []control.Incarnation) *Driver {
	log := lease.Logged{
		Length: state.Lease, Serving: state.Serving.Version, Floor: state.Floor,
		Closing: state.Closing, Restored: state.Restored, Roster: roster,
	}
	if !state.blueRuns() {
		log.Closing = cmp.Or(state.Closing, state.Blue.Version)
	}
	d := &Driver{Leases: lease.NewGrantor(now, log), since: now, closingSince: now, waitBegan: now.Add(-state.Waited)}
	d.idleSince, d.departedSince = map[control.Version]clock.Time{}, map[control.Version]clock.Time{}
	d.setState(state)
	return d
}

func (d *Driver) setState(state *State) {
	d.state = state
	d.noteDepartures()
	if state.Standby || state.StoodBy != 0 && state.StoodBy == state.Blue.Version {
		d.Leases.StandBy(state.Blue.Version)
	}
	// A build that was judged bad may hang as it closes, and its writes are the least wanted.
	for _, v := range append(state.leaving(), state.Blue, state.Serving) {
		if v.Build.Bad {
			d.Leases.Hurry(v.Version)
		}
	}
}

// State returns the latest logged state.
func (d *Driver) State() *State { return d.state }

// Scheduled reports whether the active rollout's cut has an instant.
func (d *Driver) Scheduled() bool { return d.scheduled }

// Settling returns the version up to which processes should say when they are quiet.
func (d *Driver) Settling() control.Version { return d.settling }

// Committed says that next has been logged.
func (d *Driver) Committed(now clock.Time, next *State) {
	if next.Restored && next.Floor != d.state.Floor {
		// After a Restart it assumes what a new leader would: that every right which could have been granted was.
		fresh := NewDriver(now, next, d.Leases.Roster())
		fresh.RollbackWindow, fresh.Standby = d.RollbackWindow, d.Standby
		*d = *fresh
		return
	}
	was, is := d.state.Active(), next.Active()
	switch {
	case next.Serving.Version != d.state.Serving.Version:
		d.Leases.Cut(next.Serving.Version)
	case next.Floor != d.state.Floor, next.Standby && !d.state.Standby:
		d.closingSince, d.closed = now, false
	}
	if was.Version != is.Version || was.Phase != is.Phase {
		d.since, d.missed = now, 0
		d.lift()
	}
	if next.waitingFor() != d.state.waitingFor() {
		d.waitBegan = now
	}
	d.setState(next)
}

// Refused says that the State from the last Step will provably never be logged.
func (d *Driver) Refused() { d.lift() }

// Step decides what to do next. The wall time is only recorded.
func (d *Driver) Step(now clock.Time, wall time.Time, facts Facts) Action {
	return d.fenceDeparted(now, facts, d.step(now, wall, facts))
}

func (d *Driver) step(now clock.Time, wall time.Time, facts Facts) Action {
	s, r := d.state, d.state.Active()
	if r.Phase == Starting {
		return d.startingBeside(now, wall, r, facts)
	}
	if facts.Version != s.Serving.Version {
		facts = Facts{StoreFloor: facts.StoreFloor}
	}
	if r.Unjudged() {
		facts.Judging = cmp.Or(facts.Judging, "judging")
	}
	facts.Blue.Waiting = cmp.Or(d.stillClosing(now, facts), facts.Blue.Waiting)
	if d.adopts(now, facts.Blue) {
		return d.adopting(now, wall, r, facts.Blue)
	}
	d.lift()
	switch {
	case r.Phase == Queued && d.startsEarly(r):
		return Action{Commit: s.start(r, wall)}
	case r.Phase > Starting && facts.Judging == "" && s.givesWay(r):
		return Action{Commit: s.edit(r.Version, func(_ *State, r *Rollout) { r.finish(facts.MaxHold, wall) })}
	case s.Standby:
		return d.standingBy(now, wall, r, facts)
	case s.blueRuns():
		return d.draining(now, wall, facts)
	case s.Blue.Version != 0 || r.Phase == Retiring:
		return d.retiring(now, wall, facts)
	case r.Phase == Queued:
		return Action{Commit: s.start(r, wall)}
	}
	return Action{Commit: d.tidy(now, facts)}
}

// startingBeside starts green. If blue is still there it goes on leaving, since a machine may need its memory.
func (d *Driver) startingBeside(now clock.Time, wall time.Time, r Rollout, facts Facts) Action {
	ofStore := Facts{StoreFloor: facts.StoreFloor}
	if facts.Version != r.Version {
		facts = Facts{Waiting: "planning"}
	}
	action := d.starting(now, wall, r, facts)
	var blue Action
	switch {
	case action.Commit != nil || d.scheduled:
		return action
	case d.state.blueRuns():
		blue = d.draining(now, wall, ofStore)
	case d.state.Blue.Version != 0:
		blue = d.retiring(now, wall, ofStore)
	}
	action.Commit, action.RaiseFloor = blue.Commit, blue.RaiseFloor
	return action
}

func (d *Driver) starting(now clock.Time, wall time.Time, r Rollout, facts Facts) Action {
	if facts.Failed != "" {
		return Action{Commit: d.state.drop(r.Version, facts.Failed, wall)}
	}
	d.excuse(now, facts)
	action, waits := d.awaitCut(now, facts.Ready)
	switch {
	case !waits:
		return Action{Commit: d.state.cut(r.Version, facts.Warning, d.wallOfCut(now, wall))}
	case d.scheduled:
		return action
	case r.FollowsRestore() && r.Version == d.state.Last:
		// Nothing else could serve, so the build waits for as long as its machines take to return.
	case d.waited(now) >= r.Patience:
		reason := fmt.Sprintf("not ready after %v: %s", r.Patience, facts.Waiting)
		return Action{Commit: d.state.drop(r.Version, reason, wall)}
	}
	return Action{Commit: d.noteWait(now, r.Patience), Waiting: facts.Waiting}
}

// excuse takes the time in which green gave way to requests off its wait. A tenth of the time
// in which it was only slowed still counts, so that an open that spins is dropped in the end.
func (d *Driver) excuse(now clock.Time, facts Facts) {
	elapsed := now.Sub(max(d.excusedUntil, d.waitBegan, d.since))
	d.excusedUntil = now
	switch {
	case facts.Overloaded, facts.Trying:
		d.waitBegan = d.waitBegan.Add(elapsed)
	case facts.Slowed:
		d.waitBegan = d.waitBegan.Add(elapsed * 9 / 10)
	}
}

// awaitCut schedules a cut, or calls it off. Unless it waits, the cut is to be logged now.
func (d *Driver) awaitCut(now clock.Time, ready bool) (_ Action, waits bool) {
	// A grant says when the newer of two versions opens, but not when the older does.
	if opens := d.Leases.Opens(); now < opens {
		return Action{Wake: opens, Waiting: "the last cut is logged"}, true
	}
	if ready {
		d.schedule(now)
	}
	decide := d.decideAt()
	switch {
	case d.scheduled && now < decide && d.Leases.Recalling() != 0:
		return Action{Wake: decide, Waiting: "ready; gateways are confirming the cut"}, true
	case d.scheduled && now < decide:
		return Action{Wake: decide, Waiting: "ready; the cut must outlast the lease of any gateway that cannot confirm it"}, true
	case !ready:
		d.lift()
	}
	return Action{}, !ready
}

func (d *Driver) wallOfCut(now clock.Time, wall time.Time) time.Time {
	return wall.Add(max(d.cutAt.Sub(now), 0))
}

func (d *Driver) waited(now clock.Time) time.Duration { return now.Sub(d.waitBegan) }

// noteWait returns the state that records the progress of a wait, or nil if there has been little.
func (d *Driver) noteWait(now clock.Time, whole time.Duration) *State {
	if d.waited(now)-d.state.Waited < whole/waitParts {
		return nil
	}
	return d.state.edit(0, func(s *State, _ *Rollout) { s.Waited = d.waited(now) })
}

// schedule sets the instant of the cut. At worst that is when every right has run out.
// It is brought forward whenever every gateway can be expected to confirm a recall, and
// put back if one does not, which is before the others' shortened rights have ended.
func (d *Driver) schedule(now clock.Time) {
	if d.scheduled && now >= d.decideAt() && !d.Leases.Confirmed() {
		d.scheduled = false
		d.missed++
	}
	if !d.scheduled {
		d.scheduled, d.cutAt = true, d.Leases.Schedule(now)
	}
	// Each miss doubles the time allowed, so that a slow fleet is not asked over and over.
	early := now.Add(lease.Lead + d.Leases.ToConfirm()<<min(d.missed, mostDoublings))
	if d.Leases.Advance(early) {
		d.cutAt = early
	}
}

// decideAt returns when the scheduled cut is logged or called off.
func (d *Driver) decideAt() clock.Time { return d.cutAt.Add(-lease.Lead) }

// tidy records finished sweeps and closes rollback windows. It returns nil if
// there is nothing to log. A new leader counts each window afresh.
func (d *Driver) tidy(now clock.Time, facts Facts) *State {
	serving := d.state.Serving.Version
	if facts.Version == serving {
		for _, table := range d.state.Data.Sweeps(serving) {
			if slices.Contains(facts.Swept, table) {
				return d.state.edit(0, func(s *State, _ *Rollout) { s.Data.Swept(serving, table) })
			}
		}
	}
	windows := d.state.Data.Windows()
	gone := make(map[control.Version]clock.Time, len(windows))
	for _, version := range windows {
		gone[version] = cmp.Or(d.gone[version], now)
	}
	d.gone = gone
	if len(windows) > 0 && now.Sub(gone[windows[0]]) >= cmp.Or(d.RollbackWindow, schema.RollbackWindow) {
		return d.state.edit(0, func(s *State, _ *Rollout) { s.Data.CloseWindow(windows[0]) })
	}
	return nil
}

func (d *Driver) lift() {
	d.scheduled = false
	d.Leases.Lift()
}
