package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// After a cut, blue drains, may stand by, and then retires. Those steps belong to the State
// and not to a rollout, because a standby outlasts its rollout and a rollback may end that early.
//
// Invariant: until blue retires, its processes are leased and the store takes its writes. So a
// rollback to its build can adopt them, even while they finish requests, and need only be cut to.

// DefaultStandby is how long blue is kept warm after its drain.
const DefaultStandby = 5 * time.Minute

const (
	// tellTime is the longest that a rollout waits for gateways that never had blue
	// to hear of green, so that a request just after the first deploy is served.
	tellTime = 2 * time.Second
	// adoptionPatience is how long a rollback waits for blue to be fit to serve, before
	// it starts the build afresh.
	adoptionPatience = 10 * time.Second
)

// BlueFacts is what the leader has observed of blue's processes.
type BlueFacts struct {
	// Adoptable says that they can take a later version's number. If not, Why may say why.
	Adoptable bool
	Why       string
	// Waiting, if set, says why they could not serve now.
	Waiting string
}

// blueRuns reports whether the latest cut has yet to be followed by blue's retirement.
func (s *State) blueRuns() bool { return s.Floor < s.Serving.Version }

// mayGoBack reports whether blue runs a build that a rollback could return to. The
// build that a rollback has left is not one.
func (s *State) mayGoBack() bool {
	return s.blueRuns() && s.Blue.Build.Origin != 0 && !s.rollout(s.Serving.Version).Rollback &&
		s.Data.Check(s.Blue.Build.Tables, false) == nil
}

// adopts reports whether the queued rollout r should take over blue's processes.
func (d *Driver) adopts(now clock.Time, r Rollout, blue BlueFacts) bool {
	if !r.Rollback || !blue.Adoptable || blue.Waiting != "" && now.Sub(d.since) >= adoptionPatience {
		return false
	}
	build, err := d.state.Check(r.Request)
	return err == nil && build.Origin == d.state.Blue.Build.Origin && d.state.mayGoBack()
}

// adopting cuts to a rollback that is still queued, since it has nothing to start.
func (d *Driver) adopting(now clock.Time, wall time.Time, r Rollout, facts Facts) Action {
	// A grant says when the newer of two versions opens, but not when the older does.
	if opens := d.Leases.Opens(); now < opens {
		return Action{Wake: opens, Waiting: "the last cut is logged"}
	}
	if action, waits := d.awaitCut(now, facts.Blue.Waiting == ""); waits {
		action.Waiting = cmp.Or(action.Waiting, facts.Blue.Waiting)
		return action
	}
	return Action{Commit: d.state.adopt(r, wall, d.wallOfCut(now, wall))}
}

// draining waits for blue's last request.
func (d *Driver) draining(now clock.Time, wall time.Time, facts Facts) Action {
	s, opens := d.state, d.Leases.Opens()
	if now < opens {
		return Action{Wake: opens, Waiting: "the cut is logged"}
	}
	timeout := s.Blue.Build.Timeout
	if s.Serving.Adopted != 0 {
		timeout = max(timeout, s.Serving.Build.Timeout) // the adopted version's drain was overtaken
	}
	if busy := d.Leases.Draining(now, s.Blue.Version, timeout); len(busy) > 0 {
		return Action{Waiting: fmt.Sprintf("version %d has requests in flight", s.Blue.Version), Blockers: busy}
	}
	if untold := d.Leases.Untold(now); len(untold) > 0 && now.Sub(opens) < tellTime {
		return Action{Waiting: "gateways have yet to hear of the cut", Blockers: untold}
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
	case active.Phase == Queued || !facts.Blue.Adoptable:
		return Action{Commit: s.retire(facts, wall)}
	case active.Phase != 0 && facts.Judging != "":
		return Action{Waiting: facts.Judging}
	case active.Phase != 0:
		return Action{Commit: s.edit(active.Version, func(_ *State, r *Rollout) { r.finish(facts.MaxHold, wall) })}
	case d.waited(now) >= d.Standby:
		return Action{Commit: s.retire(facts, wall)}
	}
	return Action{Commit: cmp.Or(d.noteWait(now, d.Standby), d.tidy(now, facts))}
}

func (d *Driver) retiring(now clock.Time, wall time.Time, facts Facts) Action {
	s := d.state
	if blue := s.Blue.Version; blue != 0 {
		if running := d.Leases.Running(now, blue); len(running) > 0 {
			return Action{Waiting: fmt.Sprintf("version %d is exiting", blue), Blockers: running}
		}
		// The floor rises last, so that a module can still write as it closes.
		if facts.StoreFloor < s.Serving.Version {
			return Action{RaiseFloor: s.Serving.Version, Waiting: "every store shard must raise its version floor"}
		}
	} else if facts.Judging != "" {
		return Action{Waiting: facts.Judging}
	}
	return Action{Commit: s.bury(facts, wall)}
}

// adopt starts a rollback and cuts to it in one step. Blue's processes become its own.
func (s *State) adopt(queued Rollout, wall, cut time.Time) *State {
	next := s.start(queued, wall).cut(queued.Version, cut)
	next.Serving.Adopted = s.Blue.Version
	return next
}

// editServing is edit for the rollout of the latest cut, which history may have forgotten.
func (s *State) editServing(change func(*State, *Rollout)) *State {
	return s.edit(s.Serving.Version, func(s *State, r *Rollout) { change(s, cmp.Or(r, new(Rollout))) })
}

func (s *State) standBy(maxHold time.Duration, wall time.Time) *State {
	return s.editServing(func(s *State, r *Rollout) {
		s.Standby = true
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
		s.Floor, s.Standby = s.Serving.Version, false
		r.MaxHold, r.Retired = max(r.MaxHold, facts.MaxHold), wall
	})
}

// bury records that blue is gone, which ends the rollout unless green is still being judged.
func (s *State) bury(facts Facts, wall time.Time) *State {
	return s.editServing(func(s *State, r *Rollout) {
		if s.Blue.Version != 0 {
			s.Data.Gone(s.Blue.Version)
			s.Blue, r.Gone = Running{}, wall
		}
		if r.Phase == Retiring && facts.Judging == "" {
			r.finish(facts.MaxHold, wall)
		}
	})
}

// overtake ends every deploy that is ahead of the rollback with the given version. One that has
// not been cut to is dropped, since it could no longer follow under its number.
func (s *State) overtake(rollback control.Version, wall time.Time) *State {
	return s.edit(0, func(s *State, _ *Rollout) {
		for i := range s.Rollouts {
			switch r := &s.Rollouts[i]; {
			case r.Phase == Draining || r.Phase == Retiring:
				r.finish(0, wall)
				r.Undone = rollback
			case r.Phase < Draining && !r.Rollback:
				s.Data.Drop(r.Version)
				r.end(Dropped, fmt.Sprintf("overtaken by a rollback, version %d", rollback), wall)
			}
		}
	})
}

func (r *Rollout) finish(maxHold time.Duration, wall time.Time) {
	r.MaxHold = max(r.MaxHold, maxHold)
	r.end(Done, r.Reason, wall)
}
