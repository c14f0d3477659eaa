package agent

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/cluster/notice"
)

// backgroundFailures tells the operator of one piece of background work's failures on this replica. A job that keeps
// failing passes from replica to replica, and may seldom return to one. So a single failure
// raises the condition, which lasts until background work has had time to fail again and has not.
type backgroundFailures struct {
	board              *notice.Board
	failing, restarted notice.Subject
	name               string
	expiry             *time.Timer
}

func (a *Agent) backgroundFailures(module int, work decl.Background) *backgroundFailures {
	about := notice.Subject{Module: a.moduleName(module), Job: work.Job}
	f := &backgroundFailures{board: &a.notices, failing: about, restarted: about, name: "job " + work.Job}
	f.failing.Kind, f.restarted.Kind = "job_failing", "job_restarted"
	if work.Job == "" {
		f.failing.Kind, f.restarted.Kind, f.name = "background_failing", "background_restarted", "background work"
	}
	return f
}

// note records a failure, after which background work waits for pause.
func (f *backgroundFailures) note(err error, pause time.Duration) {
	f.stopTimer()
	f.noteLasting(err)
	f.expiry = time.AfterFunc(pause+lastPause, func() { f.board.Clear(f.failing) })
}

// noteLasting records a failure whose condition does not expire.
func (f *backgroundFailures) noteLasting(err error) {
	f.board.Raise(f.failing, fmt.Sprintf("%s is failing: %v", f.name, err))
	f.board.Record(f.restarted, fmt.Sprintf("%s failed, and is started again: %v", f.name, err))
}

// end clears the condition, since background work has finished or will not run here again.
func (f *backgroundFailures) end() {
	if f.stopTimer() {
		f.board.Clear(f.failing)
	}
}

func (f *backgroundFailures) stopTimer() bool { return f.expiry != nil && f.expiry.Stop() }
