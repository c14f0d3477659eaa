package agent

import (
	"context"
	"fmt"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
)

// Work that hangs looks like work that waits, so a run is given up only if it has broken a promise of its own.
// A job that has promised nothing is only reported, once it has long shown no sign of life.

// longestSilence is how long a job may show no sign of life before it is reported.
const longestSilence = 2 * time.Hour

// A heartbeat follows one run of a job or of background work.
type heartbeat struct {
	// missed fires when a promise is broken, and promised is the last one, or 0.
	missed   *time.Timer
	promised atomic.Int64
	// active is set by each call and table operation. The watchdog clears it, and owns silent.
	active atomic.Bool
	silent time.Duration
}

// Heartbeat promises that ctx's background work will call it again, or return, within the given time. With 0 it withdraws the promise.
// It does nothing in a method, which would not reach background work from another process.
func Heartbeat(ctx context.Context, within time.Duration) {
	f := frameOf(ctx)
	if f == nil || f.depth > 0 || f.scope.request.heartbeat == nil {
		return
	}
	h := f.scope.request.heartbeat
	h.noteActive()
	h.promised.Store(int64(max(within, 0)))
	if within > 0 {
		h.missed.Reset(within)
	} else {
		h.missed.Stop()
	}
}

// noteActive accepts nil, which is the heartbeat of all work but background work's.
func (h *heartbeat) noteActive() {
	if h != nil {
		h.active.Store(true)
	}
}

// runWatched runs background work in its frame. If background work misses a heartbeat, it returns an error and leaves background work's goroutine behind.
func (t *backgroundRun) runWatched(f *frame) error {
	a, h := t.agent, &heartbeat{missed: time.NewTimer(longestSilence)}
	h.missed.Stop()
	defer h.missed.Stop()
	f.scope.request.heartbeat = h
	if t.Job != "" {
		a.jobs.Store(h, notice.Subject{Kind: "job_silent", Module: a.moduleName(t.module), Job: t.Job})
		defer a.jobs.Delete(h)
	}
	run, ended := fmt.Sprintf("%p", h), make(chan error, 1)
	go func() {
		err := errExited
		defer func() { ended <- err }()
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("placewell_run", run)))
		err = f.guard("background work", func() error { return t.Run(f, t.replica.Value) })
	}()
	select {
	case err := <-ended:
		return err
	case <-h.missed.C:
		Logger(f).Error("background work has hung", "job", t.Job, "stacks", stacksLabelled(run))
		return fmt.Errorf("it has hung: it promised a heartbeat within %v", time.Duration(h.promised.Load()))
	}
}

// stacksLabelled returns the stacks of a run's goroutine and of those that it started.
// The process is serving, so it uses a profile, which does not stop the world as a dump does.
func stacksLabelled(run string) string {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a Builder cannot fail
	stacks := slices.DeleteFunc(strings.Split(profile.String(), "\n\n"), func(stack string) bool { return !strings.Contains(stack, `"`+run+`"`) })
	return strings.Join(stacks, "\n\n")
}

// addSilentJobs adds a condition for each job that has promised no heartbeat, and has long shown no sign of life.
func (a *Agent) addSilentJobs(found conditions, elapsed time.Duration) {
	for key, value := range a.jobs.Range {
		h, about := key.(*heartbeat), value.(notice.Subject)
		h.silent += elapsed
		if h.active.Swap(false) || h.promised.Load() > 0 {
			h.silent = 0
		}
		if h.silent >= longestSilence {
			found.add(about, fmt.Sprintf("job %s has made no call, table operation or Heartbeat for over %.0f hours, and may have hung", about.Job, longestSilence.Hours()))
		}
	}
}
