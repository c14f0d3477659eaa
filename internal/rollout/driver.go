package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/lease"
	"github.com/placewell/placewell/internal/schema"
)

// tellTime is the longest that a rollout waits for gateways that never had blue
// to hear of green, so that a request just after the first deploy is served.
const tellTime = 2 * time.Second

// mostDoublings bounds the growth of the time in which a recall must be confirmed.
const mostDoublings = 10

// Facts is what the leader has observed. It may be stale.
type Facts struct {
	// Version is the newest version that nodes run. The next five are about it.
	Version control.Version
	Ready   bool
	// Waiting says why it is not ready, and Failed why it never will be.
	Waiting, Failed string
	MaxHold         time.Duration
	// Swept names the tables whose sweep it has finished.
	Swept []string
	// StoreFloor is a version below which every shard refuses writes.
	StoreFloor control.Version
}

// Action is what a Driver wants done.
type Action struct {
	// Commit, if set, is to be logged.
	Commit *State
	// RaiseFloor, if set, is to be sent to every shard and then shown in Facts.
	RaiseFloor control.Version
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

	state *State
	// since is when this leader first saw the active rollout in its present phase.
	since clock.Time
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
		Restored: state.Restored, Roster: roster,
	}
	return &Driver{Leases: lease.NewGrantor(now, log), state: state, since: now}
}

// State returns the latest logged state.
func (d *Driver) State() *State { return d.state }

// Scheduled reports whether the active rollout's cut has an instant.
func (d *Driver) Scheduled() bool { return d.scheduled }

// Committed says that next has been logged.
func (d *Driver) Committed(now clock.Time, next *State) {
	was, is := d.state.Active(), next.Active()
	switch {
	case next.Serving.Version != d.state.Serving.Version:
		d.Leases.Cut(next.Serving.Version)
	case next.Floor != d.state.Floor:
		d.Leases.Retire()
	}
	if was.Version != is.Version || was.Phase != is.Phase {
		d.since, d.missed = now, 0
		d.lift()
	}
	d.state = next
}

// Refused says that the State from the last Step will provably never be logged.
func (d *Driver) Refused() { d.lift() }

// Forget drops the holders that no wait can depend on, and returns them.
func (d *Driver) Forget(now clock.Time) []control.Incarnation {
	return d.Leases.Forget(now, max(d.state.Serving.Build.Timeout, d.state.Blue.Build.Timeout))
}

// Step decides what to do next. The wall time is only recorded.
func (d *Driver) Step(now clock.Time, wall time.Time, facts Facts) Action {
	r := d.state.Active()
	if r.Phase != 0 && facts.Version != r.Version {
		facts = Facts{Waiting: "planning", StoreFloor: facts.StoreFloor}
	}
	switch r.Phase {
	case Queued:
		return Action{Commit: d.state.start(r, wall)}
	case Starting:
		return d.starting(now, wall, r, facts)
	case Draining:
		return d.draining(now, r, facts)
	case Retiring:
		return d.retiring(now, wall, r, facts)
	}
	return Action{Commit: d.tidy(now, facts)}
}

func (d *Driver) starting(now clock.Time, wall time.Time, r Rollout, facts Facts) Action {
	if facts.Failed != "" {
		return Action{Commit: d.state.drop(r.Version, facts.Failed, wall)}
	}
	if facts.Ready {
		d.schedule(now)
	}
	decide := d.decideAt()
	switch {
	case d.scheduled && now < decide && d.Leases.Recalling() != 0:
		return Action{Wake: decide, Waiting: "ready; gateways are confirming the cut"}
	case d.scheduled && now < decide:
		return Action{Wake: decide, Waiting: "ready; the cut must outlast the lease of any gateway that cannot confirm it"}
	case facts.Ready:
		return Action{Commit: d.state.cut(r.Version, wall.Add(max(d.cutAt.Sub(now), 0)))}
	case now.Sub(d.since) >= r.Patience:
		reason := fmt.Sprintf("not ready after %v: %s", r.Patience, facts.Waiting)
		return Action{Commit: d.state.drop(r.Version, reason, wall)}
	}
	d.lift()
	return Action{Waiting: facts.Waiting}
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

func (d *Driver) draining(now clock.Time, r Rollout, facts Facts) Action {
	opens, blue := d.Leases.Opens(), d.state.Blue
	if now < opens {
		return Action{Wake: opens, Waiting: "the cut is logged"}
	}
	if busy := d.Leases.Draining(now, blue.Version, blue.Build.Timeout); len(busy) > 0 {
		return Action{Waiting: fmt.Sprintf("version %d has requests in flight", blue.Version), Blockers: busy}
	}
	if untold := d.Leases.Untold(now); len(untold) > 0 && now.Sub(opens) < tellTime {
		return Action{Waiting: "gateways have yet to hear of the cut", Blockers: untold}
	}
	return Action{Commit: d.state.retire(r.Version, facts.MaxHold)}
}

func (d *Driver) retiring(now clock.Time, wall time.Time, r Rollout, facts Facts) Action {
	if blue := d.state.Blue.Version; blue != 0 {
		if running := d.Leases.Running(now, blue); len(running) > 0 {
			return Action{Waiting: fmt.Sprintf("version %d is exiting", blue), Blockers: running}
		}
		// The floor rises last, so that a module can still write as it closes.
		if facts.StoreFloor < r.Version {
			return Action{RaiseFloor: r.Version, Waiting: "every store shard must raise its version floor"}
		}
	}
	return Action{Commit: d.state.finish(r.Version, facts.MaxHold, wall)}
}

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
		if gone[version] = d.gone[version]; gone[version] == 0 {
			gone[version] = now
		}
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
