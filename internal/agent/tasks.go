package agent

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/queue"
)

// A task's function is bound as a method that takes the stored argument. So an attempt is admitted, measured and
// watched as a call from another process is. The runner that claims the tasks is background work of the same module.

// attemptKey is the metadata with the ID of a task and the number of its attempt.
const attemptKey = "\x00placewell-task"

// TaskAttempt returns the ID of the task that ctx works for and the number of its attempt, or else "" and 0.
func TaskAttempt(ctx context.Context) (id string, attempt int) {
	id, number, _ := strings.Cut(Metadata(ctx, attemptKey), " ")
	attempt, _ = strconv.Atoi(number) // It is 0 outside a task.
	return id, attempt
}

// RunTasks runs one kind of task until ctx, which is that of background work, ends.
func RunTasks(ctx context.Context, kind *task.Kind, method *decl.Method) {
	f := frameOf(ctx)
	a, e := f.scope.agent, f.versionState()
	m := a.bound(method)
	a.noteTableUse(ctx, queue.SpacePrefix+kind.Name, true)
	failures := &taskFailures{board: &a.notices, subject: notice.Subject{Kind: notice.TaskFailing, Module: a.moduleName(m.module), Job: kind.Name}}
	runner := &task.Runner{
		Kind: kind, Store: a.config.Store, Session: a.session, Version: e.version, Log: Logger(f), Driver: a.config.TaskDriver,
		Replicas: func() int {
			if router, ok := a.config.Router.(interface{ Replicas(module int) int }); ok {
				return router.Replicas(m.module)
			}
			return 1
		},
		Skipped: func(text string) {
			a.notices.Record(notice.Subject{Kind: "schedule_skipped", Module: a.moduleName(m.module), Job: kind.Name}, text)
		},
		Admit: a.config.Admit, Places: a.runners.placesOf(kind), Watch: &a.runners.watch,
		Attempt: func(ctx context.Context, t *queue.Task) (bool, error) {
			started, err := a.attemptTask(ctx, e, m, kind, t)
			if started {
				failures.note(t, err)
			}
			return started, err
		},
	}
	a.runners.add(e.version)
	a.config.Changed()
	release := sync.OnceFunc(func() {
		a.runners.remove(e.version)
		a.config.Changed()
	})
	defer release()
	// An attempt that hangs is awaited only until it counts as lost, by the timeout of its own kind.
	over, end := context.WithCancel(context.Background())
	defer end()
	context.AfterFunc(ctx, func() {
		if sleep.For(over, kind.LostAfter()) {
			release()
		}
	})
	runner.Run(ctx)
}

// AwaitAttempts returns once the last attempt at a task has ended, or counts as lost. It is for after Drain.
func (a *Agent) AwaitAttempts() {
	for ended := a.runners.ended.Next(); a.runners.oldest() != 0; ended = a.runners.ended.Next() {
		<-ended
	}
}

// taskRunners has the version of each runner. No gateway counts their attempts, so whoever waits for requests must also wait for these.
type taskRunners struct {
	mu       sync.Mutex
	versions []control.Version
	ended    sleep.Bell
	// places maps each *task.Kind to the Places that its runners share.
	places sync.Map
	watch  task.Watch
}

func (r *taskRunners) placesOf(kind *task.Kind) chan struct{} {
	places, _ := r.places.LoadOrStore(kind, make(chan struct{}, kind.Concurrency))
	return places.(chan struct{})
}

func (r *taskRunners) add(version control.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.versions = append(r.versions, version)
}

func (r *taskRunners) remove(version control.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.versions, version)
	r.versions = slices.Delete(r.versions, i, i+1)
	r.ended.Ring()
}

func (r *taskRunners) oldest() control.Version {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.versions) == 0 {
		return 0
	}
	return slices.Min(r.versions)
}

func (a *Agent) attemptTask(ctx context.Context, e *versionState, m *method, kind *task.Kind, t *queue.Task) (started bool, _ error) {
	var served *frame
	tally := new(table.LocalTally)
	work := func(f *frame, replica *host.Replica) error {
		served = f
		f.scope.metadata = &metadata{values: map[string]string{attemptKey: t.ID + " " + strconv.Itoa(t.Attempts+1)}, tally: tally}
		setID(&f.scope.request.failures, t.ID)
		body := func(ctx context.Context) error {
			started = true
			if kind.Atomic {
				tally.Own = txn.Of(ctx).ID()
			}
			_, err := m.binding.(*decl.Bound[[]byte, struct{}]).Run(ctx, replica.Value, t.Value)
			return err
		}
		if kind.Atomic {
			return table.Consume(f, t, body)
		}
		return body(f)
	}
	// The function has a goroutine to itself, since it may call runtime.Goexit.
	end, done := ending{err: errExited}, make(chan error)
	go func() {
		goroutine.GrowStack[goroutine.ForFunction]()
		var refusal error
		defer func() { done <- refusal }()
		end, refusal = a.admit(ctx, e, a.graph.Route(control.NoRoute).Entry(m.index), 0, m.name, work)
	}()
	refusal := <-done
	if refusal == nil && end.err == nil && a.overdue.abandoned.Load() {
		end.err = abandoned(m.name, context.Canceled)
	}
	a.recordCall(served, end)
	return started, a.config.Settings.Hide(tally.Ended(errors.Join(refusal, end.err)))
}
