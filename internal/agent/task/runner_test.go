package task

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A fleet is the runners of one kind of task, in simulated time that begins at midnight.
type fleet struct {
	*testing.T
	kv.Store
	kind  Kind
	reads atomic.Int64
	// cutTo is a version that has been cut to, though no runner has heard of that.
	cutTo atomic.Uint64
	// policy is given to the sessions that begin from now on.
	policy *schema.Policy

	mu     sync.Mutex
	starts []string
	skips  []string
}

func withFleet(t *testing.T, body func(*fleet)) {
	bubble.Test(t, func(t *testing.T) {
		arguments := table.DeclareTasks("chime", reflect.TypeFor[time.Time](), table.Options{Private: true})
		body(&fleet{T: t, Store: memory.New(), kind: Kind{Name: "chime", Table: arguments, Concurrency: 4, Timeout: time.Minute}})
	})
}

func (f *fleet) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepReadQueue {
		f.reads.Add(1)
	}
	return f.Store.Step(ctx, w, step)
}

func (f *fleet) session(version uint64) (context.Context, *table.Session) {
	session := table.NewSession(table.Config{Store: f, Version: version, Tables: []table.Any{f.kind.Table}})
	session.SetPolicy(f.policy)
	return context.WithValue(f.Context(), table.SessionKey{}, session), session
}

// start starts runners, whose attempts take the given time. Stop drains them.
func (f *fleet) start(replicas int, version uint64, takes time.Duration) (stop func()) {
	ctx, session := f.session(version)
	ctx, cancel := context.WithCancel(ctx)
	attempt := func(ctx context.Context, t *queue.Task) (bool, error) {
		f.mu.Lock()
		f.starts = append(f.starts, fmt.Sprintf("%s on v%d", strings.TrimSuffix(t.ID, f.line().ID("")), version))
		f.mu.Unlock()
		time.Sleep(takes)
		return true, ctx.Err()
	}
	var runners sync.WaitGroup
	for range replicas {
		r := &Runner{
			Kind: &f.kind, Store: f, Session: session, Version: version, Log: slog.New(slog.DiscardHandler),
			Replicas: func() int { return replicas }, Attempt: attempt,
			Skipped: func(text string) {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.skips = append(f.skips, text)
			},
			Admit: func(context.Context) (uint64, error) { return max(version, f.cutTo.Load()), nil },
		}
		runners.Go(func() { r.Run(ctx) })
	}
	stop = func() {
		cancel()
		runners.Wait()
	}
	f.Cleanup(stop)
	return stop
}

func (f *fleet) send(version uint64, id string) {
	ctx, _ := f.session(version)
	must.Pass(f, table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{ID: id}))
}

// expect lets some time pass, and checks the attempts that have started since it was last called.
func (f *fleet) expect(after time.Duration, want string) {
	f.Helper()
	time.Sleep(after)
	f.mu.Lock()
	defer f.mu.Unlock()
	if got := strings.Join(f.starts, ", "); got != want {
		f.Errorf("the attempts were %q, want %q", got, want)
	}
	f.starts = nil
}

func (f *fleet) expectBacklog(want queue.Backlog) {
	f.Helper()
	want.Kind = f.kind.Name
	if got := must.Have(queue.Survey(f.Context(), f, want.Kind, time.Now()))(f); got != want {
		f.Errorf("the backlog is %+v, want %+v", got, want)
	}
}

func TestNoVersionRunsTheTaskOfALaterOne(t *testing.T) {
	withFleet(t, func(f *fleet) {
		stop := f.start(1, 1, 0)
		f.send(2, "new")
		f.expect(10*time.Second, "")
		stop()
		f.start(1, 2, 0)
		f.expect(time.Second, "new on v2")
	})
}

func TestAVersionThatHasNotHeardOfACutRunsNothingMore(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Schedule = must.Have(ParseSchedule("* * * * *", "UTC"))(f)
		f.start(1, 1, 0)
		f.send(1, "before")
		f.expect(time.Second, "before on v1")
		f.cutTo.Store(2)
		f.expect(70*time.Second, "")
		f.expectBacklog(queue.Backlog{})
		f.start(1, 2, 0)
		f.expect(time.Second, "chime-20000101T0001Z on v2")
		for range 20 {
			f.send(1, "after")
			f.expect(time.Second, "after on v2")
		}
	})
}

func TestADrainFinishesItsAttemptsAndLeavesTheRest(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Concurrency = 1
		stop := f.start(1, 1, 50*time.Second)
		f.send(1, "first")
		f.expect(time.Second, "first on v1")
		f.send(1, "second")
		stop()
		f.start(1, 2, 0)
		f.expect(time.Second, "second on v2")
		f.expectBacklog(queue.Backlog{})
	})
}

func TestAnAttemptThatHangsIsLostAndRepeatedOnlyAsAsked(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Retries = 1
		f.start(1, 1, 4*time.Minute)
		f.send(1, "hung")
		f.expect(74*time.Second, "hung on v1")
		f.expect(10*time.Second, "hung on v1")
		f.expect(80*time.Second, "")
		f.expectBacklog(queue.Backlog{Failed: 1})
	})
}

// A restore raises the floor, and may have undone the writes of an attempt that is still running.
func TestAnAttemptThatOutlastsARestoreDoesNotEndItsTask(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.start(1, 1, 30*time.Second)
		f.send(1, "undone")
		f.expect(time.Second, "undone on v1")
		f.cutTo.Store(3)
		must.Pass(f, f.Store.(*memory.Store).RaiseFloor(f.Context(), 2))
		f.start(1, 3, 0)
		f.expect(2*time.Minute, "")
		f.expectBacklog(queue.Backlog{Failed: 1})
	})
}

func TestATaskThatIsCommittedLongAfterItsTimeStillRunsSoon(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.start(1, 1, 0)
		ctx, _ := f.session(1)
		must.Pass(f, table.Atomically(ctx, func(ctx context.Context) error {
			defer time.Sleep(4 * time.Second)
			return table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{ID: "slow"})
		}))
		f.expect(200*time.Millisecond, "slow on v1")
	})
}

func TestPollsDoNotGrowWithTheFleet(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.start(50, 1, 0)
		time.Sleep(100 * time.Second)
		if rate := f.reads.Load() / 100; rate < 10 || rate > 14 {
			f.Errorf("the store was read %d times a second", rate)
		}
	})
}

func TestAScheduleSendsOnlyTheLastOfTheTimesThatItMissed(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Schedule = must.Have(ParseSchedule("* * * * *", "UTC"))(f)
		stop := f.start(5, 1, 0)
		f.expect(150*time.Second, "chime-20000101T0001Z on v1, chime-20000101T0002Z on v1")
		stop()
		time.Sleep(time.Hour)
		stop = f.start(5, 2, 0)
		f.expect(10*time.Second, "chime-20000101T0102Z on v2")
		stop()
		time.Sleep(time.Hour)
		f.kind.Schedule = must.Have(ParseSchedule("*/2 * * * *", "UTC"))(f)
		f.start(5, 3, 0)
		f.expect(2*time.Minute, "chime-20000101T0204Z on v3")
		f.mu.Lock()
		defer f.mu.Unlock()
		if len(f.skips) != 1 || !strings.Contains(f.skips[0], "from 2000-01-01T00:03:00Z until before 2000-01-01T01:02:00Z") {
			f.Errorf("the skipped times were reported as %q", f.skips)
		}
	})
}

// The judge blames a build only if its tasks fail on most replicas, so none may go without.
func TestEachReplicaGetsItsShareOfASteadyTrickle(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const replicas, tasks = 4, 400
		ctx, session := f.session(1)
		ctx, cancel := context.WithCancel(ctx)
		var runners sync.WaitGroup
		var shares [replicas]atomic.Int64
		for i := range shares {
			r := &Runner{
				Kind: &f.kind, Store: f, Session: session, Version: 1, Log: slog.New(slog.DiscardHandler),
				Replicas: func() int { return replicas },
				Attempt:  func(context.Context, *queue.Task) (bool, error) { shares[i].Add(1); return true, nil },
			}
			runners.Go(func() { r.Run(ctx) })
		}
		for i := range tasks {
			f.send(1, fmt.Sprint(i))
			time.Sleep(pollEvery * 2)
		}
		cancel()
		runners.Wait()
		for i := range shares {
			if share := shares[i].Load(); share < tasks/replicas/5 {
				t.Errorf("replica %d of %d ran %d of %d tasks", i, replicas, share, tasks)
			}
		}
	})
}

// If all waited for the same time, they would all try to send the task, and only after the whole of that time.
func TestReplicasDoNotAllWakeAtOnceForASchedule(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Schedule = must.Have(ParseSchedule("* * * * *", "UTC"))(f)
		f.start(100, 1, 0)
		f.expect(time.Minute+99*pollEvery, "chime-20000101T0001Z on v1")
	})
}
