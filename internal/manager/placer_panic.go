package manager

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/planner"
)

// panicPause is how long placement stands still after the planner has panicked.
const panicPause = 3 * time.Second

// survive runs a step of the planner, and reports whether it ended. The caller holds p.mu.
//
// Every leader gives its planner the same input, so a panic would end one manager after
// another, and with them the leases. The fleet keeps its plan instead, and a new planner
// goes on from the last state, as it would under a new leader.
func (p *placer) survive(step func()) (ended bool) {
	if time.Now().Before(p.pausedUntil) {
		return false
	}
	defer func() {
		if cause := recover(); cause != nil {
			p.leaderState.Logger.Error("the planner panicked", "version", p.release.Version, "cause", cause, "stack", string(debug.Stack()))
			p.leaderState.notices.Record(notice.Subject{Kind: "planner_restarted"},
				fmt.Sprintf("the planner of version %d panicked, which is a bug in Placewell; the manager's log has the stack: %v", p.release.Version, cause))
			p.planner, p.pausedUntil = planner.New(p.release, p.lastState), time.Now().Add(panicPause)
		}
	}()
	step()
	return true
}
