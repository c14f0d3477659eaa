package manager

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/manager/storekeeper"
)

// droppedTasks follows the kinds of task that one version lacks.
type droppedTasks struct {
	version control.Version
	// A read of the store counts only if it began after the version did: start, become ready, and have all the earlier ones fenced.
	started, ready, fenced time.Time
	// stranded has the kinds whose tasks were stored after that.
	stranded []string
}

// watchDroppedTasks adds to the facts what the store holds of the kinds of task that the active rollout's build lacks.
func (c *rolloutRunner) watchDroppedTasks(state *rollout.State, facts *rollout.Facts) {
	active, d := state.Active(), &c.dropped
	if d.version != active.Version || active.Phase == rollout.Queued {
		*d = droppedTasks{version: active.Version, started: time.Now()}
	}
	switch {
	case active.Version != facts.Version:
	case active.Phase == rollout.Starting && !active.Rollback: // A rollback has been checked a moment ago, and an incident must not wait.
		d.check(c.stores, storekeeper.DroppedKinds(state, active.Request), facts)
	case active.Phase > rollout.Starting && facts.StoreFloor >= active.Version:
		d.findStranded(c.stores, storekeeper.FormerKinds(state), facts)
	}
}

func (d *droppedTasks) check(stores *storekeeper.Keeper, kinds []string, facts *rollout.Facts) {
	if len(kinds) == 0 {
		return
	}
	if !facts.Ready || d.ready.IsZero() {
		d.ready = time.Now()
	}
	switch stored := stores.LookForTasks(kinds); {
	case stored.Refusal != nil && stored.Began.After(d.started):
		facts.Failed = cmp.Or(facts.Failed, stored.Refusal.Error())
	case !facts.Ready:
	case stored.Doubt != nil:
		facts.Ready, facts.Waiting = false, stored.Doubt.Error()
	case stored.Began.Before(d.ready):
		facts.Ready, facts.Waiting = false, "looking for tasks of the kinds that it lacks"
	}
}

func (d *droppedTasks) findStranded(stores *storekeeper.Keeper, kinds []string, facts *rollout.Facts) {
	if len(kinds) == 0 {
		return
	}
	if d.fenced.IsZero() {
		d.fenced = time.Now()
	}
	if stored := stores.LookForTasks(kinds); stored.Began.Before(d.fenced) {
		facts.Judging = cmp.Or(facts.Judging, "looking for tasks of the kinds that it lacks")
	} else {
		d.stranded = stored.Kinds
	}
}

// noteStranded returns next with a note on the rollout that it ends, if that leaves tasks which nothing runs.
func (c *rolloutRunner) noteStranded(next *rollout.State) *rollout.State {
	if d := c.dropped; len(d.stranded) > 0 && next.Active().Version != d.version && c.state().Active().Version == d.version {
		return next.Remark(d.version, fmt.Sprintf("the store has tasks that this build lacks, which wait for a build that declares them: %s", strings.Join(d.stranded, ", ")))
	}
	return next
}
