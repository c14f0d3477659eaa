package agent

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/cluster/notice"
)

// taskFailures tells the operator of one task's failures on this replica. A job that keeps
// failing passes from replica to replica, and may seldom return to one. So a single failure
// raises the condition, which lasts until the task has had time to fail again and has not.
type taskFailures struct {
	board              *notice.Board
	failing, restarted notice.Subject
	name               string
	expiry             *time.Timer
}

func (a *Agent) taskFailures(module int, task decl.Task) *taskFailures {
	about := notice.Subject{Module: a.moduleName(module), Job: task.Job}
	f := &taskFailures{board: &a.notices, failing: about, restarted: about, name: "job " + task.Job}
	f.failing.Kind, f.restarted.Kind = "job_failing", "job_restarted"
	if task.Job == "" {
		f.failing.Kind, f.restarted.Kind, f.name = "background_failing", "background_restarted", "background work"
	}
	return f
}

// note records a failure, after which the task waits for pause.
func (f *taskFailures) note(err error, pause time.Duration) {
	f.stopTimer()
	f.board.Raise(f.failing, fmt.Sprintf("%s is failing: %v", f.name, err))
	f.board.Record(f.restarted, fmt.Sprintf("%s failed, and is started again: %v", f.name, err))
	f.expiry = time.AfterFunc(pause+lastPause, func() { f.board.Clear(f.failing) })
}

// end clears the condition, since the task has finished or will not run here again.
func (f *taskFailures) end() {
	if f.stopTimer() {
		f.board.Clear(f.failing)
	}
}

func (f *taskFailures) stopTimer() bool { return f.expiry != nil && f.expiry.Stop() }
