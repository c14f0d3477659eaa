package agent

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Invariant: Close runs beside its module's work only if the process would otherwise end without it. That work is never
// reported as done, since it may have left something in the module that Close did not see.

// heedTime lets abandoned work that heeds its context return before Close begins.
const heedTime = 250 * time.Millisecond

type overdueWork struct {
	once      sync.Once
	abandoned atomic.Bool
	// closed is closed once the modules have closed without it.
	closed chan struct{}
}

// Abandon is for a process that is about to end during Stop. It begins the Close of each
// module that still waits for its work, and reports whether there was one.
func (a *Agent) Abandon() bool {
	a.overdue.once.Do(func() {
		modules := a.host.Undrained()
		if len(modules) == 0 {
			return
		}
		slog.Error("closing modules whose work has not returned, since their process must end", "modules", modules)
		a.overdue.abandoned.Store(true)
		a.lease.interrupt()
		time.AfterFunc(heedTime, func() {
			a.host.CloseNow()
			close(a.overdue.closed)
		})
	})
	return a.overdue.abandoned.Load()
}

// closeModules returns once every module has closed, and all work has ended or been abandoned.
func (a *Agent) closeModules() {
	closing, finish := context.WithCancel(context.Background())
	defer finish()
	go func() {
		defer finish()
		a.host.Stop()
		a.workload.awaitLast()
	}()
	go func() {
		if sleep.Awake(closing, control.CloseTimeout) {
			a.Abandon()
		}
	}()
	select {
	case <-closing.Done():
	case <-a.overdue.closed:
	}
}
