package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// checkTimeout bounds one check, and checkPatience how long the checks are refused before that counts as their failure.
	checkTimeout       = time.Minute
	checkPatience      = 30 * time.Second
	maxAssignmentPause = 200 * time.Millisecond
	// checkKey is the metadata that marks the work of a check, with the name of its module.
	checkKey = "\x00placewell-check"
)

// errCheckWrites is no refusal, since no later try would do better.
var errCheckWrites = errors.New("a check runs before its version's cut, so it may not write shared data or begin a transaction")

// An assignment is work that the manager asks of a process: the sweep of a table, or
// else the checks of some modules, which begin again if the modules change.
type assignment struct{ sweep, modules string }

type assignmentState struct {
	cancel  context.CancelFunc
	done    bool
	problem string
}

// setAssignments starts the assignments that orders add, and forgets those that they drop.
func (a *Agent) setAssignments(orders control.VersionOrders, slot control.Slot) {
	wanted := map[assignment]bool{{modules: fmt.Sprint(slot.Modules)}: orders.Check}
	for _, table := range orders.Sweep {
		wanted[assignment{sweep: table}] = true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for d, state := range a.assignments {
		if !wanted[d] {
			state.cancel()
			delete(a.assignments, d)
		}
	}
	for d, want := range wanted {
		if want && a.assignments[d] == nil {
			ctx, cancel := context.WithCancel(context.Background())
			state := &assignmentState{cancel: cancel}
			a.assignments[d] = state
			a.assignmentWorkers.Go(func() { a.runAssignment(ctx, d, slot.Modules, state) })
		}
	}
}

func (a *Agent) runAssignment(ctx context.Context, d assignment, modules []int, state *assignmentState) {
	backoff := sleep.Backoff{First: 10 * time.Millisecond, Longest: maxAssignmentPause}
	sweeper := a.newSweeper(d.sweep)
	defer sweeper.end()
	var failingSince time.Time
	for a.lease.await(ctx) {
		var again bool
		var err error
		if d.sweep == "" {
			again, err = a.runChecks(ctx, modules)
		} else {
			err = sweeper.sweep(ctx)
			again = err != nil
		}
		if !again {
			a.noteResult(state, err)
			return
		}
		if err != nil && ctx.Err() == nil {
			// Something is refused for good, or for longer than a deploy should wait without being told why.
			if failingSince = cmp.Or(failingSince, time.Now()); d.sweep == "" && time.Since(failingSince) >= checkPatience {
				a.noteResult(state, err)
			}
			a.log().Warn("cannot finish yet, and will try again", "version", a.versionState.Load().version, "error", err)
			sleep.For(ctx, firstPause)
		}
		sleep.For(ctx, backoff.Next())
	}
}

func (a *Agent) noteResult(state *assignmentState, err error) {
	a.mu.Lock()
	if state.done, state.problem = err == nil, ""; err != nil {
		state.problem = err.Error()
	}
	a.mu.Unlock()
	a.config.Changed()
}

// runChecks runs the checks of modules. A check that could not reach what it
// needs has not failed, since other replicas may still be starting.
func (a *Agent) runChecks(ctx context.Context, modules []int) (again bool, _ error) {
	for _, module := range modules {
		if a.host.Replica(module) == nil {
			return true, nil
		}
	}
	for _, module := range modules {
		for _, check := range a.config.Program.Modules[module].Checks {
			bounded, cancel := context.WithTimeout(ctx, checkTimeout)
			edge := a.graph.Route(control.NoRoute).HandlerEntry(module)
			end, err := a.admit(bounded, a.versionState.Load(), edge, 0, "it", func(f *frame, replica *host.Replica) error {
				f.scope.metadata = &metadata{values: map[string]string{checkKey: a.moduleName(module)}}
				return check(f, replica.Value)
			})
			late := bounded.Err() != nil
			cancel()
			if err = cmp.Or(err, end.err); err != nil {
				again = !late && (outcome.Retryable(err) || end.unknown || end.lapsed)
				return again, fmt.Errorf("a check of module %s failed: %w", a.moduleName(module), err)
			}
		}
	}
	return false, nil
}
