// Package task runs a program's tasks. Package queue says how they are stored.
//
// Each replica of a task's module has a Runner, and no runner leads. One goroutine of each starts the polls, a
// poll claims what is due at one shard for as long as there is any, and each attempt has a goroutine of its own.
// The runners share one rate of polls, so a shard's load does not grow with the fleet, and the work spreads over them all.
package task

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

const (
	// pollEvery is how often some runner asks each shard for one kind of task.
	pollEvery = 100 * time.Millisecond
	// One poll in rarePolls also looks for lost attempts, and for held tasks that have been resumed.
	rarePolls = 10
)

// A Kind is what a program declares about one kind of task.
type Kind struct {
	Name        string
	Table       *table.Declaration
	Argument    reflect.Type
	Retries     int
	Concurrency int
	Timeout     time.Duration
	Atomic      bool
	// Schedule is nil unless the runtime sends the tasks.
	Schedule *Schedule
	// Fallback is nil if a task that gives up is kept for the operator.
	Fallback *Fallback
}

func (k *Kind) space() string { return queue.SpacePrefix + k.Name }

// A Runner runs one kind of task on one replica, in one version.
type Runner struct {
	*Kind
	Store   kv.Store
	Session *table.Session
	Version uint64
	Log     *slog.Logger
	// Replicas returns how many runners the kind has.
	Replicas func() int
	// Admit returns the version that a request would get now, or 0. It is nil where there is only one.
	Admit func(context.Context) (uint64, error)
	// Attempt runs a task's function once. If it did not start that, its error says why.
	Attempt func(context.Context, *queue.Task) (started bool, err error)
	// Skipped is told when the schedule passes over some of its times.
	Skipped func(text string)
	// Places, if set, is shared with the replica's other runners of the kind. Its capacity is the Concurrency.
	Places chan struct{}
	// Watch, if set, is shared with the process's other runners.
	Watch *Watch
	// Driver is nil outside a test.
	Driver *Driver

	// places has a value for each attempt that runs or is being claimed.
	places chan struct{}
	// polling has the probes and states that are being polled.
	polling sync.Map
	// lulls has a lull for each of them at which the last poll found nothing due.
	lulls sync.Map
	// nextClaims counts, for each slot, the calls of claimNext that are being served.
	nextClaims sync.Map
	work       sync.WaitGroup
	resumed    atomic.Bool
}

// Run runs tasks until ctx ends, and then waits for the attempts under way. The context must be the program's.
func (r *Runner) Run(ctx context.Context) {
	r.places, r.Watch = cmp.Or(r.Places, make(chan struct{}, r.Concurrency)), cmp.Or(r.Watch, new(Watch))
	defer r.work.Wait()
	scheduling := r.Schedule != nil
	if scheduling {
		r.work.Go(func() { r.keepSchedule(ctx) })
	}
	for turn := rand.IntN(kv.Slots); ctx.Err() == nil; {
		if period, known := r.Session.Period(r.Name, r.Version); !scheduling && known && period.After != 0 {
			scheduling = true
			r.work.Go(func() { r.finishSchedule(ctx, period) })
		}
		woken, probes := r.Driver.wakes(), r.Store.Map().Probes()
		probe := probes[turn%len(probes)]
		r.poll(ctx, probe, queue.Waiting)
		if turn/len(probes)%rarePolls == 0 {
			r.poll(ctx, probe, queue.Running)
			r.poll(ctx, probe, queue.Held)
		}
		next, wait := r.Watch.nextTurn(r.pause(len(probes)), r.Replicas() > 1)
		if sleep.AtMost(ctx, wait, woken); r.Driver != nil {
			next = turn + 1 // A driver wakes it many times in one turn.
		}
		turn = next
	}
}

// pause returns the mean time between this runner's polls. It is bounded, since the other runners may go.
func (r *Runner) pause(probes int) time.Duration {
	return min(pollEvery*time.Duration(max(r.Replicas(), 1))/time.Duration(probes), 10*time.Second)
}

// poll starts claimDue, unless that is under way. It lasts as long as its backlog, so each state has its own.
func (r *Runner) poll(ctx context.Context, probe int, state queue.State) {
	key := [2]int{probe, int(state)}
	if _, busy := r.polling.LoadOrStore(key, true); !busy {
		r.work.Go(func() {
			defer r.polling.Delete(key)
			r.claimDue(ctx, probe, state)
		})
	}
}

// report leaves out refusals, since the managers report a shard that does not serve.
func (r *Runner) report(err error) {
	if err != nil && !errors.Is(err, outcome.ErrRefused) {
		r.Log.Warn("tasks could not be claimed", "task", r.Name, "error", err)
	}
}

// claimDue claims the tasks of one shard and state whose time has come.
func (r *Runner) claimDue(ctx context.Context, probe int, state queue.State) {
	page, err := r.dueHeads(ctx, probe, state)
	r.report(err)
	if len(page.Tasks) > 0 && state != queue.Held {
		_, err := page.Wake(ctx, r.Store, probe) // The next poll then finds them due.
		r.report(err)
	}
	r.claimHeads(ctx, &page, state)
}

// claimHeads claims what is due in the queues of some heads, which take turns.
func (r *Runner) claimHeads(ctx context.Context, page *queue.Page, state queue.State) {
	now, _ := r.Driver.Clock().Bounds(page.Instant)
	var queues []queue.Task
	for _, head := range page.Tasks {
		if head.Time <= now && (state != queue.Held || r.isResumed(ctx, page)) {
			head.Time = now
			queues = append(queues, head)
		}
	}
	for ; len(queues) > 0 && ctx.Err() == nil; queues = queues[1:] {
		due := queues[0]
		claim := r.claim(ctx, due, attempt{Runner: r, page: page, lost: state == queue.Running})
		if claim.Hints&kv.MoreDue == 0 {
			continue
		}
		if claim.Count == 0 && state == queue.Waiting { // It has deleted cancelled tasks, and the next of them is due only from then on.
			if later, err := queue.Look(ctx, r.Store, due.Slot); err == nil {
				due.Time, _ = r.Driver.Clock().Bounds(later.Instant)
			}
		}
		queues = append(queues, due)
	}
}

// claim claims as many tasks as there are places for.
// They are read beside the next claim, and each then gets an attempt like the given one.
func (r *Runner) claim(ctx context.Context, due queue.Task, like attempt) queue.Claim {
	kv.Yield(ctx, r.Store, due.Slot, kv.Background)
	places := r.takePlaces(ctx)
	if places == 0 || !r.admitted(ctx) {
		r.freePlaces(places)
		return queue.Claim{}
	}
	r.Driver.begin()
	defer r.Driver.end()
	_, latest := r.Driver.Clock().Bounds(max(like.page.Instant, kv.ClockOf(r.Store).Instant()))
	lostAt := kv.InstantOf(latest.Time().Add(startWithin + r.Timeout + reportWithin))
	like.startBy = time.Now().Add(startWithin)
	claim, err := queue.NewClaim(context.WithoutCancel(ctx), r.Store, r.Version, due, places, lostAt)
	r.report(err)
	like.followed = claim.Hints&kv.MoreParked != 0
	r.start(func() {
		var tasks []queue.Task
		r.report(like.persist(ctx, func() (err error) {
			tasks, err = claim.Read(context.WithoutCancel(ctx), r.Store)
			return err
		}))
		r.freePlaces(places - len(tasks))
		for _, t := range tasks {
			a := like
			a.task = t
			r.start(func() { a.run(ctx) })
		}
	})
	return claim
}

// admitted pins what is due by now to the runner's version, as a gateway pins the requests that have arrived. A process hears
// of a cut only after it, and its node may agree to an earlier one at any time, so nothing that it has been told before will do.
func (r *Runner) admitted(ctx context.Context) bool {
	if r.Admit == nil {
		return true
	}
	version, err := r.Admit(ctx)
	return err == nil && version == r.Version
}

// start runs work that holds claimed tasks, for which both Run and a test's driver wait.
func (r *Runner) start(work func()) {
	r.Driver.begin()
	r.work.Go(func() {
		defer r.Driver.end()
		work()
	})
}

// takePlaces waits for a place, and takes more if they are free. It leaves half, so that a shard which hangs stops no other.
func (r *Runner) takePlaces(ctx context.Context) (taken int) {
	select {
	case r.places <- struct{}{}:
	case <-ctx.Done():
		return 0
	}
	for taken = 1; taken < min(r.Concurrency/2, kv.MaxQueueRange); taken++ {
		select {
		case r.places <- struct{}{}:
		default:
			return taken
		}
	}
	return taken
}

func (r *Runner) freePlaces(n int) {
	for range n {
		<-r.places
	}
}

// isResumed remembers a yes, since no version outlasts a generation of the store.
func (r *Runner) isResumed(ctx context.Context, page *queue.Page) bool {
	if r.resumed.Load() {
		return true
	}
	resumed, _ := page.Resumed(ctx, r.Store) // A task that is held for an error is claimed again.
	if resumed {
		r.resumed.Store(true)
	}
	return resumed
}
