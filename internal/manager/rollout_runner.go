package manager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/readiness"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// How often the rolloutRunner looks at the clock, during a rollout and between them.
const (
	rolloutPollEvery = 100 * time.Millisecond
	idlePollEvery    = time.Second
)

// assignments holds the work that only some machines are given for the newest version.
type assignments struct {
	version control.Version
	// checkers run the program's checks, and sweepers rewrite old records.
	checkers []string
	sweepers sweepers
	// mirror is for every gateway, and is nil unless the version is being tried on copies of requests.
	mirror *control.Mirror
}

// The rolloutRunner gathers facts for the rollout.Driver, and does what it asks.
type rolloutRunner struct {
	*leaderState
	// judge, maxHold and assigned are all about assigned.version.
	judge    *readiness.Judge
	maxHold  time.Duration
	assigned assignments
	fencer   fencer
	dropped  droppedTasks
	// undoable is the last version that checkUndoableInTurn has passed.
	undoable control.Version
}

func (c *rolloutRunner) pass() time.Duration {
	facts := c.observe()
	c.deciding.Lock()
	defer c.deciding.Unlock()
	if c.ctx.Err() != nil {
		return 0
	}
	c.mu.Lock()
	round := c.driver.Leases.Round()
	action := c.driver.Step(clock.Now(), time.Now(), facts)
	if c.driver.Leases.Round() != round {
		c.changed.Ring()
	}
	c.mu.Unlock()

	waiting := action.Waiting + c.nameBlockers(action.Blockers)
	if action.Commit != nil {
		if err := c.stores.Permit(c.state(), action.Commit); err != nil {
			action.Commit, waiting = nil, err.Error()
			c.refused()
		}
	}
	if action.Commit != nil {
		err := c.keepSettings()
		if err == nil {
			err = c.advance(c.notePeriods(c.noteStranded(c.noteTried(action.Commit))), nil)
		}
		if err == nil || c.ctx.Err() != nil {
			return 0
		}
		c.refused()
		waiting = "the managers' log refuses: " + err.Error()
	}
	c.stores.DemandFloor(action.RaiseFloor)
	c.fencer.demand(c.leaderState, action.Fence)
	c.publish(waiting)
	if action.Wake == 0 { // A scheduled cut must not wait for the log.
		c.noteTableUsers()
	}
	switch {
	case action.Wake != 0:
		return min(action.Wake.Sub(clock.Now()), rolloutPollEvery)
	case waiting != "":
		return rolloutPollEvery
	}
	return idlePollEvery
}

func (c *rolloutRunner) refused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.driver.Refused()
}

// observe gathers the facts about the newest version.
func (c *rolloutRunner) observe() rollout.Facts {
	facts := rollout.Facts{StoreFloor: c.stores.Floor(), Fenced: c.fencer.fenced()}
	state, placers := c.running()
	facts.Judging = c.judging.progress(state.Active())
	if len(placers) == 0 {
		return facts
	}
	newest := placers[len(placers)-1]
	facts.Version = newest.release.Version
	if facts.Version != c.assigned.version {
		c.judge, c.maxHold, c.assigned = readiness.NewJudge(newest.release), 0, assignments{version: facts.Version}
		if active := state.Active(); active.Version == facts.Version && active.HasServed() {
			c.judge.ForRollback()
		}
	}
	if state.Active().Phase != rollout.Starting {
		c.assigned.mirror = nil
	}
	sweeps := state.Data.Sweeps(facts.Version)
	if state.Active().Phase == 0 && state.Blue.Version == 0 && len(sweeps) == 0 {
		return facts
	}

	snapshot := c.fleet.Snapshot()
	for _, n := range snapshot.Nodes {
		c.maxHold = max(c.maxHold, n.Find(facts.Version).MaxHold)
	}
	if blue := placers[0]; blue.release.Version == state.Blue.Version {
		facts.Blue = readiness.OfBlue(blue.release, blue.placement.Load(), snapshot, state.Adopting().Version)
		facts.Blue.Waiting = cmp.Or(facts.Blue.Waiting, c.stores.Doubt(state, blue.release.Program.Tables))
	}
	facts.MaxHold, c.assigned.checkers = c.maxHold, nil
	refusal := checkRunnable(newest.release)
	if active := state.Active(); refusal == nil && active.Phase == rollout.Starting && !active.HasServed() && !active.Again {
		// A node may have come up since the command, and other settings may serve.
		refusal = cmp.Or(c.checkMembersCanRun(&newest.release.Program), c.checkUndoableInTurn(state))
	}
	switch placement := newest.placement.Load(); {
	case refusal != nil && facts.Version != state.Serving.Version:
		facts.Failed = refusal.Error()
	case snapshot.Partial:
		facts.Waiting = "many machines have yet to report"
	case facts.Version == state.Serving.Version:
		c.assigned.sweepers, facts.Swept = c.assigned.sweepers.next(facts.Version, sweeps, snapshot.Nodes)
	case placement == nil:
		facts.Waiting = "planning"
	default:
		c.judge.Urgent = state.IsUrgent()
		verdict := c.judge.Judge(clock.Now(), *placement, snapshot.Nodes)
		facts.Ready, facts.Waiting, facts.Failed, facts.Warning = verdict.Ready, verdict.Waiting, verdict.Failed, verdict.Warning
		facts.Slowed, facts.Overloaded = verdict.Slowed, verdict.Overloaded
		c.assigned.checkers = verdict.Checkers
		if doubt := c.stores.Doubt(state, newest.release.Program.Tables); doubt != "" && state.Active().Phase == rollout.Starting {
			facts.Ready, facts.Waiting = false, doubt
		}
		c.assigned.mirror = c.tryOnCopies(state, newest, snapshot.Nodes, &facts)
	}
	c.watchDroppedTasks(state, &facts)
	return facts
}

func (c *rolloutRunner) publish(waiting string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	recall := cmp.Or(c.driver.Leases.Recalling(), c.recall)
	if waiting != c.waiting || recall != c.recall || c.assigned.mirror != c.assignments.mirror ||
		!c.assigned.sweepers.equal(c.assignments.sweepers) || !slices.Equal(c.assigned.checkers, c.assignments.checkers) {
		c.changed.Ring()
	}
	c.waiting, c.assignments, c.recall = waiting, c.assigned, recall
}

func (c *rolloutRunner) nameBlockers(holders []control.Incarnation) string {
	const most = 3
	if len(holders) > most {
		return fmt.Sprintf(" (%d machines)", len(holders))
	}
	if len(holders) == 0 {
		return ""
	}
	var names []string
	for _, id := range holders {
		names = append(names, c.roster.name(id))
	}
	slices.Sort(names)
	return " (" + strings.Join(names, ", ") + ")"
}
