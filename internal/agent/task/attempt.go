package task

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

const (
	// An attempt starts within startWithin of its claim or not at all. It counts as
	// lost if the store has not heard of its end within reportWithin of its timeout.
	startWithin  = 3 * time.Second
	reportWithin = 12 * time.Second
	// The pause before a retry doubles between these bounds, and up to half as much again is added at random.
	firstRetry = time.Second
	lastRetry  = time.Hour
	// A place rests for restAfterRefusal if its task could not start, which leaves the tasks to other replicas.
	restAfterRefusal = time.Second
)

// LostAfter returns how long after its claim an attempt counts as lost.
func (k *Kind) LostAfter() time.Duration { return startWithin + k.Timeout + reportWithin }

var errLost = errors.New("its attempt may have run, but never reported its end; its process died, hung or lost the store")

// An attempt takes a task from its claim to its next state. It begins with one of its runner's places.
type attempt struct {
	*Runner
	task    queue.Task
	page    *queue.Page
	startBy time.Time
	// lost is set if the task was claimed from an earlier attempt, whose time was up.
	lost bool
	// followed is set if tasks may be parked behind it.
	followed bool
}

// run starts the task's function only while serving lasts. Like a request, that then goes on through a drain.
func (a *attempt) run(serving context.Context) {
	next, refused := a.decide(serving)
	if refused {
		time.AfterFunc(restAfterRefusal, func() { <-a.places })
	} else {
		<-a.places
	}
	switch {
	case next != nil && next.State == queue.Failed && a.Fallback != nil && a.fallBack(serving):
	case next != nil:
		next.Value = a.Session.Rewritten(a.Table, next.Value)
		a.record(serving, func(ctx context.Context) error {
			_, err := queue.Change(ctx, a.Store, a.Version, &a.task, next)
			return err
		})
	case !a.Atomic:
		a.record(serving, func(ctx context.Context) error { return queue.Delete(ctx, a.Store, a.Version, &a.task) })
	}
	if a.followed && !refused {
		a.claimNext(serving)
	}
}

// decide returns what the task becomes, or nil if it is done.
func (a *attempt) decide(serving context.Context) (next *queue.Task, refused bool) {
	restored := a.page.Restored(&a.task)
	switch held := restored && !a.isResumed(serving, a.page); {
	case a.lost:
		next = a.failed(errLost)
		if held && next.State == queue.Waiting { // During its pause, the operator would not find it among the held.
			next.State = queue.Held
		}
		return next, false
	case held:
		return a.moved(queue.Held, 0), false
	case serving.Err() != nil, time.Now().After(a.startBy):
		return a.moved(queue.Waiting, 0), false
	case a.task.Version > a.Version && !restored: // A cut came between the admission and the claim.
		return a.moved(queue.Waiting, 0), true
	}
	ctx, cancel := context.WithTimeout(context.Background(), a.Timeout)
	defer cancel()
	switch started, err := a.Attempt(ctx, &a.task); {
	case !started:
		return a.moved(queue.Waiting, 0), true
	case err != nil:
		return a.failed(err), false
	}
	return nil, false
}

func (a *attempt) moved(state queue.State, after time.Duration) *queue.Task {
	next := a.task
	next.State, next.Time = state, kv.InstantOf(a.Driver.Clock().Now().Add(after))
	return &next
}

func (a *attempt) failed(cause error) (next *queue.Task) {
	log := a.Log.With("task", a.Name, "request_id", a.task.ID, "attempt", a.task.Attempts+1, "error", cause)
	next = a.moved(queue.Failed, 0)
	if a.task.Attempts < a.Retries && !errors.Is(cause, table.ErrNeedsNames) {
		pause := min(firstRetry<<min(a.task.Attempts, 20), lastRetry)
		next = a.moved(queue.Waiting, pause+rand.N(pause/2))
	}
	switch {
	case errors.Is(cause, table.ErrClaimLost): // The store then ignores next.
		log.Info("an attempt at a task was discarded")
	case next.State == queue.Waiting:
		log.Warn("a task failed, and will be retried")
	default:
		log.Error("a task failed, and gave up")
	}
	next.Attempts, next.Cause = next.Attempts+1, cause.Error()
	return next
}

// record repeats a write that is harmless to repeat. If it gives up, the attempt comes to count as lost.
func (a *attempt) record(serving context.Context, write func(context.Context) error) {
	if err := a.persist(serving, func() error { return write(context.Background()) }); err != nil {
		a.Log.Error("the end of a task's attempt could not be stored", "task", a.Name, "request_id", a.task.ID, "error", err)
	}
}

// persist repeats an operation on claimed tasks until it succeeds. In a drain it goes on until their attempts count as lost.
func (a *attempt) persist(serving context.Context, operation func() error) error {
	return a.repeat(operation, func() bool { return serving.Err() == nil })
}

func (a *attempt) persistUntilLost(operation func() error) error {
	return a.repeat(operation, func() bool { return false })
}

func (a *attempt) repeat(operation func() error, evenIfLost func() bool) error {
	lostAt := a.startBy.Add(a.Timeout + reportWithin)
	for backoff := (sleep.Backoff{First: pollEvery, Longest: time.Second}); ; time.Sleep(backoff.Next()) {
		err := operation()
		if err == nil || errors.Is(err, kv.ErrFenced) || time.Now().After(lostAt) && !evenIfLost() {
			return err
		}
	}
}
