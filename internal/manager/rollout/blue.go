package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// After a cut, blue drains, may stand by, and then retires. Those steps belong to the State
// and not to a rollout, because a standby outlasts its rollout and a rollback may end that early.
//
// Invariant: until blue retires, its processes are leased, so a rollback to its build can adopt them. If every
// module can resume, it may do so even while they finish requests. The store takes blue's writes until its modules
// have closed on every leased machine, and refuses them before the rollout ends, whether or not blue stands by.

// DefaultStandby is how long blue is kept warm after its drain.
const DefaultStandby = 5 * time.Minute

const (
	// tellTime is the longest that a rollout waits for gateways that never had blue
	// to hear of green, so that a request just after the first deploy is served.
	tellTime = 2 * time.Second
	// settleTime is the longest that blue is kept whole for work that has outlasted its requests.
	// What still runs then has the time to close in, but can no longer call other processes.
	settleTime = control.SettleTimeout
	// adoptionPatience is how long a rollback waits for blue to be fit to serve, before
	// it starts the build afresh.
	adoptionPatience = 10 * time.Second
)

// BlueFacts is what the leader has observed of blue's processes.
type BlueFacts struct {
	// Adoptable says that they can take a later version's number. If not, Why may say why.
	Adoptable bool
	Why       string
	// Reopens says that some modules cannot resume. Those close after the drain, and must open afresh.
	Reopens bool
	// Waiting, if set, says why they could not serve now, and Warning what they would serve without.
	Waiting, Warning string
}

// blueRuns reports whether the latest cut has yet to be followed by blue's retirement.
func (s *State) blueRuns() bool { return s.Floor < s.Serving.Version }

// leaving returns the versions that have served and have not been told to exit, oldest first.
func (s *State) leaving() []Running {
	if !s.blueRuns() || s.Blue.Version == 0 {
		return nil
	}
	return append(slices.Clip(s.Older), s.Blue)
}

// inIncident reports whether the version that serves is a rollback, or its restart for a secret.
// A restore ends the incident, since nothing is known of the versions that it leaves behind.
func (s *State) inIncident() bool {
	return !s.Restored && s.lastServed(s.Serving.Version, func(r Rollout) bool { return !r.Again }).Rollback
}

// urgentWaits reports whether an urgent deploy is queued. The rollouts ahead of it then wait for no older version either.
func (s *State) urgentWaits() bool {
	return s.find(func(r Rollout) bool { return r.Urgent && r.Phase == Queued }).Version != 0
}

// givesWay reports whether a rollout that serves ends without waiting for blue, so that the fix behind it takes its turn.
func (s *State) givesWay(r Rollout) bool {
	if r.Rollback || r.Again && s.inIncident() {
		return s.unfinished() > 1
	}
	return s.urgentWaits() && !s.Standby
}

// mayGoBack reports whether blue's processes could be kept for a rollback. Those of a build
// that a rollback has left are not, nor those that a restart has, nor any while an older version has yet to be fenced.
func (s *State) mayGoBack() bool {
	otherBuild := s.Blue.Build.Origin != 0 && s.Blue.Build.Origin != s.Serving.Build.Origin
	return s.blueRuns() && otherBuild && !s.inIncident() && len(s.Older) == 0 && len(s.Departed) == 0 &&
		s.Data.Check(s.Blue.Build.Tables, schema.Consent{Rollback: true}) == nil
}

// Adopting returns the queued rollback that blue's processes could serve, or the zero value.
func (s *State) Adopting() Rollout {
	r := s.Active()
	if r.Phase != Queued || !r.Rollback || r.Fresh || !s.mayGoBack() || s.BuildOf(r.Request).Origin != s.Blue.Build.Origin {
		return Rollout{}
	}
	return r
}

// Opening returns the Wake and OpenWithin of a version's orders.
func (s *State) Opening(v Staged) (wake control.Version, within time.Duration) {
	if r := s.Adopting(); r.Version != 0 && v.Stage == control.Standby {
		return r.Version, s.OpenWithin(r)
	}
	if r := s.Active(); r.HasServed() && v.Stage == control.Starting {
		return 0, s.OpenWithin(r)
	}
	return 0, 0
}

// stillClosing says why a standby cannot be adopted yet, or returns "". An adoption ends the right
// of blue's modules to write, so unlike a cut it waits for the very last machine that has a lease.
func (d *Driver) stillClosing(now clock.Time, facts Facts) string {
	if !d.state.Standby || !facts.Blue.Reopens || facts.StoreFloor > d.state.Blue.Version {
		return ""
	}
	action, _ := d.awaitClose(now)
	return action.Waiting
}

// adopts reports whether the active rollout should take over blue's processes.
func (d *Driver) adopts(now clock.Time, blue BlueFacts) bool {
	r := d.state.Adopting()
	// A module that cannot resume is reopened in place, so its old requests must have ended.
	if r.Version == 0 || !blue.Adoptable || blue.Reopens && !d.state.Standby {
		return false
	}
	patience := adoptionPatience
	if blue.Reopens {
		patience += d.state.OpenWithin(r)
	}
	return blue.Waiting == "" || now.Sub(d.since) < patience
}

// adopting cuts to a rollback that is still queued, since it has no process to start.
func (d *Driver) adopting(now clock.Time, wall time.Time, r Rollout, blue BlueFacts) Action {
	if action, waits := d.awaitCut(now, blue.Waiting == ""); waits {
		action.Waiting = cmp.Or(action.Waiting, blue.Waiting)
		return action
	}
	return Action{Commit: d.state.adopt(r, blue.Warning, wall, d.wallOfCut(now, wall))}
}

// startsEarly reports whether a queued rollout may start before blue is gone. A rollback may, and so
// may an urgent deploy and the fix that follows a rollback, since a bad build serves or a fault stands for as long as they wait.
// A fix may use only half of the places, so that its own rollback has one.
func (d *Driver) startsEarly(r Rollout) bool {
	s := d.state
	older, departed := MaxOlder, MaxDeparted
	if !r.Rollback {
		older, departed = MaxOlder/2, MaxDeparted/2
	}
	if s.Standby || len(s.Older) >= older || len(s.Departed) >= departed || !r.Rollback && !s.inIncident() && !s.urgentWaits() {
		return false
	}
	_, err := s.Check(r.Request) // its tables may need blue to be gone
	return err == nil
}

// draining waits for the last request of blue, and of any older version.
func (d *Driver) draining(now clock.Time, wall time.Time, facts Facts) Action {
	s, opens := d.state, d.Leases.Opens()
	if now < opens {
		return Action{Wake: opens, Waiting: "the cut is logged"}
	}
	var timeout time.Duration
	for _, old := range s.leaving() {
		timeout = max(timeout, old.Build.Timeout)
	}
	if s.Serving.Adopted != 0 {
		timeout = max(timeout, s.Serving.Build.Timeout) // the adopted version's drain was overtaken
	}
	busy := d.Leases.Draining(now, s.Blue.Version, timeout)
	if next := d.departing(now, len(busy) > 0); next != nil {
		return Action{Commit: next}
	}
	if len(busy) > 0 {
		which := fmt.Sprint("version ", s.Blue.Version)
		if len(s.Older) > 0 {
			which += " or an older one"
		}
		return Action{Waiting: which + " has requests in flight", Blockers: busy}
	}
	if untold := d.Leases.Untold(now); len(untold) > 0 && now.Sub(opens) < tellTime {
		return Action{Waiting: "gateways have yet to hear of the cut", Blockers: untold}
	}
	if d.settling != s.Blue.Version {
		d.settling, d.settlingSince = s.Blue.Version, now
		d.Leases.AskAgain()
	}
	awaited := s.Blue.Build.Origin != 0 && (!s.Blue.Build.Bad || len(s.Older) > 0) && now.Sub(d.settlingSince) < settleTime
	if awaited && d.Leases.Stirred() && len(d.Leases.Working(now, s.Blue.Version)) == 0 {
		d.Leases.AskAgain()
	}
	if working := d.Leases.Working(now, s.Blue.Version); awaited && len(working) > 0 {
		return Action{Waiting: fmt.Sprintf("version %d is finishing its background work and detached calls", s.Blue.Version), Blockers: working}
	}
	if d.Standby > 0 && facts.Blue.Adoptable && s.mayGoBack() {
		return Action{Commit: s.standBy(facts.MaxHold, wall)}
	}
	return Action{Commit: s.retire(facts, wall)}
}

// standingBy ends the rollout once green has been judged, and later the standby.
func (d *Driver) standingBy(now clock.Time, wall time.Time, active Rollout, facts Facts) Action {
	s := d.state
	switch {
	case active.Phase == Queued || !facts.Blue.Adoptable, active.Phase == 0 && d.waited(now) >= d.Standby:
		return Action{Commit: s.retire(facts, wall)}
	case facts.StoreFloor <= s.Blue.Version:
		if action, waits := d.awaitClose(now); waits {
			return action
		}
		return d.fence()
	case active.Phase != 0 && facts.Judging != "":
		return Action{Waiting: facts.Judging}
	case active.Phase != 0:
		return Action{Commit: s.edit(active.Version, func(_ *State, r *Rollout) { r.finish(facts.MaxHold, wall) })}
	}
	return Action{Commit: cmp.Or(d.noteWait(now, d.Standby), d.tidy(now, facts))}
}

// closeTime is the longest that a version's lease is renewed while it closes. The second part covers
// both the news' way to its processes, and a Close that begins only as the first part ends.
func (s *State) closeTime() time.Duration {
	return control.CloseTimeout + max(s.Lease, control.LateCloseTimeout)
}

// awaitClose gives blue's modules the time that they are allowed to close in, with their lease and their writes.
func (d *Driver) awaitClose(now clock.Time) (_ Action, waits bool) {
	s := d.state
	if d.closed {
		return Action{}, false
	}
	if closing := d.Leases.Closing(now, s.Blue.Version); len(closing) > 0 && d.overdue != s.Blue.Version {
		allowed := s.closeTime()
		if s.Standby { // Its processes stay, so they begin no late Close.
			allowed = control.CloseTimeout + s.Lease
		}
		if now.Sub(d.closingSince) < allowed {
			return Action{Waiting: fmt.Sprintf("version %d is closing its modules", s.Blue.Version), Blockers: closing}, true
		}
		d.overdue = s.Blue.Version
	}
	if d.closed = true; !s.Standby {
		d.Leases.Retire()
	}
	return Action{}, false
}

func (d *Driver) fence() Action {
	return Action{RaiseFloor: d.state.Serving.Version, Waiting: "every store shard must raise its version floor"}
}

func (d *Driver) retiring(now clock.Time, wall time.Time, facts Facts) Action {
	s := d.state
	if closing := s.unfenced(); closing != 0 {
		return Action{Waiting: fmt.Sprintf("version %d is closing its modules, and every store shard must then refuse it", closing)}
	}
	if blue := s.Blue.Version; blue != 0 {
		if action, waits := d.awaitClose(now); waits {
			return action
		}
		for _, v := range s.Departed { // They are gone when blue is, and may be later than it.
			blue = max(blue, v.Version)
		}
		if running := d.Leases.Running(now, blue); len(running) > 0 {
			return Action{Waiting: fmt.Sprintf("version %d is exiting", blue), Blockers: running}
		}
		// The floor rises last, so that a module can still write as it closes.
		if facts.StoreFloor < s.Serving.Version {
			return d.fence()
		}
	} else if facts.Judging != "" {
		return Action{Waiting: facts.Judging}
	}
	return Action{Commit: s.bury(facts, wall)}
}

// adopt starts a rollback and cuts to it in one step. Blue's processes become its own.
func (s *State) adopt(queued Rollout, warning string, wall, cut time.Time) *State {
	next := s.start(queued, wall).cut(queued.Version, warning, cut)
	next.Serving.Adopted, next.Older = s.Blue.Version, nil
	return next
}

// editServing is edit for the rollout of the latest cut, which history may have forgotten.
func (s *State) editServing(change func(*State, *Rollout)) *State {
	return s.edit(s.Serving.Version, func(s *State, r *Rollout) { change(s, cmp.Or(r, new(Rollout))) })
}

func (s *State) standBy(maxHold time.Duration, wall time.Time) *State {
	return s.editServing(func(s *State, r *Rollout) {
		s.Standby, s.StoodBy = true, s.Blue.Version
		r.MaxHold, r.Drained = max(r.MaxHold, maxHold), wall
	})
}

func (s *State) retire(facts Facts, wall time.Time) *State {
	return s.editServing(func(s *State, r *Rollout) {
		if !s.Standby {
			r.Drained = wall
		}
		if r.Phase == Draining {
			r.Phase = Retiring
		}
		if !r.Rollback && facts.Blue.Why != "" {
			r.Reason = cmp.Or(r.Reason, fmt.Sprintf("version %d is not kept warm: %s", s.Blue.Version, facts.Blue.Why))
		}
		if len(s.Older) > 0 {
			s.Closing = cmp.Or(s.Closing, s.Older[0].Version)
		}
		if s.Blue.Build.Bad && s.Closing != 0 {
			s.noteDeparture(s.Blue) // It must not have the time that the others have to close.
		}
		s.Floor, s.Standby, s.Older = s.Serving.Version, false, nil
		r.MaxHold, r.Retired = max(r.MaxHold, facts.MaxHold), wall
	})
}

// bury records that blue is gone, which ends the rollout unless green is still being judged.
func (s *State) bury(facts Facts, wall time.Time) *State {
	return s.editServing(func(s *State, r *Rollout) {
		if s.Blue.Version != 0 {
			s.Data.Gone(s.Serving.Version - 1)
			s.Blue, s.Departed, s.Closing, r.Gone = Running{}, nil, 0, wall
		}
		if r.Phase == Retiring && facts.Judging == "" {
			r.finish(facts.MaxHold, wall)
		}
	})
}

func (r *Rollout) finish(maxHold time.Duration, wall time.Time) {
	r.MaxHold = max(r.MaxHold, maxHold)
	r.end(Done, r.Reason, wall)
}
