package agent

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

// A request may leave calls and writes running when it is answered, and a task may take a while to end. No gateway
// sees that work, so the process counts it. A version's modules close only once every process has fallen quiet.

const (
	// quietFor is the time between the two looks that must find no work. It covers a goroutine that has yet to make its call.
	quietFor = 25 * time.Millisecond
	// lastCalls is how long a stopping process waits for its own calls and writes, once its modules have closed.
	lastCalls = 30 * time.Second
)

// workload counts a process's tasks, and the calls and writes that may outlast a handler or method.
type workload struct {
	count atomic.Int64
	// watch is nil unless the orders ask whether the process is quiet. Only Apply sets it.
	watch atomic.Pointer[quietWatch]
}

type quietWatch struct {
	stop  context.CancelFunc
	quiet atomic.Bool
}

// begin counts a call or write that may outlast the request's handler or method, until end.
func (r *request) begin() {
	r.calls.Add(1)
	if r.workload != nil {
		r.workload.count.Add(1)
	}
}

func (r *request) end() {
	r.calls.Add(-1)
	if r.workload != nil {
		r.workload.count.Add(-1)
	}
}

// EndWrite implements table.Writing.
func (r *request) EndWrite() { r.end() }

// awaitQuiet reports whether the work has ended before ctx did.
func (w *workload) awaitQuiet(ctx context.Context) bool {
	for wasIdle := false; ; {
		idle := w.count.Load() == 0
		if idle && wasIdle {
			return true
		}
		if wasIdle = idle; !sleep.For(ctx, quietFor) {
			return false
		}
	}
}

// watchQuiet starts or ends the watch whose result is quiet. It calls changed when that is set.
func (w *workload) watchQuiet(life context.Context, wanted bool, changed func()) {
	switch old := w.watch.Load(); {
	case old != nil && !wanted:
		old.stop()
		w.watch.Store(nil)
		changed()
	case old == nil && wanted:
		ctx, stop := context.WithCancel(life)
		watch := &quietWatch{stop: stop}
		w.watch.Store(watch)
		go func() {
			watch.quiet.Store(w.awaitQuiet(ctx))
			changed()
		}()
	}
}

func (w *workload) quiet() bool {
	watch := w.watch.Load()
	return watch != nil && watch.quiet.Load()
}

// awaitLast lets the calls and writes of a stopping process end. Its own exit would cancel those in other processes.
func (w *workload) awaitLast() {
	ctx, cancel := context.WithTimeout(context.Background(), lastCalls)
	defer cancel()
	if w.count.Load() > 0 {
		w.awaitQuiet(ctx)
	}
}
