package task

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// A faultyStore can be down for writes, be in a later generation, be idle, and let something come before a rename.
type faultyStore struct {
	kv.Store
	down       atomic.Bool
	generation atomic.Pointer[kv.Generation]
	// idleSince is the instant that it shows until the next Swap, or 0.
	idleSince    atomic.Uint64
	beforeRename func(kv.Key)
}

func (f *fleet) addFaults() *faultyStore {
	s := &faultyStore{Store: f.Store}
	f.Store = s
	return s
}

func (s *faultyStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if s.down.Load() {
		return kv.Record{}, false, outcome.Refused("no leader")
	}
	s.idleSince.Store(0)
	return s.Store.Swap(ctx, w)
}

func (s *faultyStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepRename && s.beforeRename != nil {
		s.beforeRename(w.Key)
	}
	answer, err := s.Store.Step(ctx, w, step)
	if g := cmp.Or(s.generation.Load(), new(kv.Generation)); step.Kind == kv.StepReadQueue && err == nil {
		in := field.Read(answer.Value)
		instant, _, _ := in.Uint(), in.Uint(), in.Uint()
		answer.Value = append(field.AppendUints(nil, cmp.Or(s.idleSince.Load(), instant), g.Number, uint64(g.Began)), in.Rest()...)
	}
	return answer, err
}

// restore begins generation 2, by a manager whose clock is slow by the given time.
func (s *faultyStore) restore(slow time.Duration) {
	time.Sleep(time.Second)
	s.generation.Store(&kv.Generation{Number: 2, Began: kv.InstantOf(time.Now().Add(-slow))})
}

// claimFirst claims a task, as a process does that then dies.
func (f *fleet) claimFirst(lostAfter time.Duration) { f.claimFirstIn(0, lostAfter) }

func (f *fleet) claimFirstIn(slot int, lostAfter time.Duration) {
	due := queue.Task{Space: f.kind.space(), Slot: slot, State: queue.Waiting, Time: kv.InstantOf(time.Now())}
	must.Have(queue.NewClaim(f.Context(), f, 1, due, 1, kv.InstantOf(time.Now().Add(lostAfter))))(f)
}

func (f *fleet) selection(state queue.State) queue.Selection {
	return queue.Selection{Kind: f.kind.Name, State: state}
}

func (f *fleet) list(state queue.State) (tasks []queue.Task) {
	must.Pass(f, f.selection(state).Each(f.Context(), f, func(t queue.Task) bool {
		tasks = append(tasks, t)
		return true
	}))
	return tasks
}

func TestARestoredTaskIsHeldBeforeAnyRunnerHasFoundIt(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Retries = 1
		store := f.addFaults()
		f.send(1, "claimed")
		f.claimFirst(time.Minute)
		f.send(1, "due")
		ctx, _ := f.session(1)
		must.Pass(f, table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{ID: "later", Due: func(now time.Time) time.Time { return now.Add(time.Minute) }}))
		store.restore(0)
		f.send(3, "new")
		if listed, dropped := len(f.list(queue.Held)), must.Have(f.selection(queue.Held).Drop(ctx, f))(f); listed != 2 || dropped != 2 {
			f.Errorf("%d were listed as held and %d dropped, want 2", listed, dropped)
		}
		must.Pass(f, queue.Resume(ctx, f))
		f.start(1, 3, 0)
		f.expect(90*time.Second, "new on v3, later on v3")
	})
}

func TestARetryOfHeldTasksFindsTheDueAndReportsTheClaimed(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Retries = 1
		store := f.addFaults()
		f.send(1, "claimed")
		f.claimFirst(10 * time.Second)
		f.send(1, "due")
		store.restore(0)
		if retried, err := f.selection(queue.Held).Retry(f.Context(), f, 3); retried != 1 || err == nil {
			f.Errorf("the retry gave %d and %v", retried, err)
		}
		f.start(1, 3, 0)
		f.expect(20*time.Second, "due on v3")
		must.Have(f.selection(queue.Held).Retry(f.Context(), f, 3))(f)
		f.expect(time.Second, "claimed on v3")
	})
}

func TestARetryKeepsWhatASweepHasWritten(t *testing.T) {
	withFleet(t, func(f *fleet) {
		store := f.addFaults()
		f.send(1, "failed")
		f.claimFirst(0)
		stop := f.start(1, 1, 0)
		time.Sleep(time.Minute)
		stop()
		var sweep sync.Once
		store.beforeRename = func(key kv.Key) {
			sweep.Do(func() {
				_, _, err := store.Swap(f.Context(), kv.Write{Key: key, Always: true, Value: []byte("swept")})
				must.Pass(f, err)
			})
		}
		must.Have(f.selection(queue.Failed).Retry(f.Context(), f, 1))(f)
		if tasks := f.list(queue.Waiting); len(tasks) != 1 || string(tasks[0].Value) != "swept" {
			f.Errorf("the retry left %+v", tasks)
		}
	})
}

func TestADrainStoresTheEndOfAnAttemptAfterAnOutage(t *testing.T) {
	for outage, left := range map[time.Duration]queue.Count{time.Minute: 0, time.Hour: 1} {
		t.Run(outage.String(), func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				store, began := f.addFaults(), time.Now()
				stop := f.start(1, 1, 5*time.Second)
				f.send(1, "once")
				f.expect(time.Second, "once on v1")
				store.down.Store(true)
				defer time.AfterFunc(outage, func() { store.down.Store(false) }).Stop()
				stop()
				f.expectBacklog(queue.Backlog{Running: left})
				if took := time.Since(began); took > 80*time.Second {
					f.Errorf("the drain took %v", took)
				}
			})
		})
	}
}

func TestASelectionOfTasksEndsAtARestore(t *testing.T) {
	withFleet(t, func(f *fleet) {
		store := f.addFaults()
		f.send(1, "first")
		err := f.selection(queue.Waiting).Each(f.Context(), f, func(queue.Task) bool {
			store.restore(0)
			return true
		})
		if !errors.Is(err, kv.ErrOtherGeneration) {
			f.Errorf("the listing gave %v", err)
		}
	})
}

func TestATaskFallsDueOnAnIdleShard(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.addFaults().idleSince.Store(uint64(kv.InstantOf(time.Now())))
		time.Sleep(time.Minute)
		f.send(1, "restored")
		f.start(1, 1, 0)
		f.expect(time.Second, "restored on v1")
	})
}

func TestAScheduleBeginsNowOnAnIdleShard(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.addFaults().idleSince.Store(uint64(kv.InstantOf(time.Now())))
		time.Sleep(70 * time.Second)
		f.kind.Schedule = must.Have(ParseSchedule("* * * * *", "UTC"))(f)
		f.start(1, 1, 0)
		f.expect(time.Minute, "chime-20000101T0002Z on v1")
	})
}

func TestOneReadFindsATaskInAnyState(t *testing.T) {
	withFleet(t, func(f *fleet) {
		for state := queue.Failed; state <= queue.Running; state++ {
			task := queue.Task{Space: f.kind.space(), Slot: 7, State: state, Time: kv.InstantOf(time.Now())}
			before := must.Have(queue.Any(f.Context(), f, f.kind.Name))(f)
			must.Pass(f, kv.Enqueue(f.Context(), f, kv.Writer{}, task.Key(), nil))
			f.reads.Store(0)
			if found := must.Have(queue.Any(f.Context(), f, f.kind.Name))(f); before || !found || f.reads.Load() != 1 {
				f.Errorf("a %s task was found: %v before and %v after, in %d reads", state, before, found, f.reads.Load())
			}
			must.Pass(f, queue.Delete(f.Context(), f, 0, &task))
		}
	})
}

func TestABacklogHidesNoLostAttempt(t *testing.T) {
	withFleet(t, func(f *fleet) {
		for i := range 200 {
			f.send(1, fmt.Sprint(i))
		}
		f.claimFirst(10 * time.Second)
		f.start(1, 1, time.Second)
		time.Sleep(15 * time.Second)
		if failed := len(f.list(queue.Failed)); failed != 1 {
			f.Errorf("%d tasks have failed, want 1", failed)
		}
	})
}

func TestAScheduledTaskFromBeforeARestoreIsHeldWhateverTheManagersClock(t *testing.T) {
	withFleet(t, func(f *fleet) {
		store := f.addFaults()
		f.kind.Schedule = must.Have(ParseSchedule("* * * * *", "UTC"))(f)
		stop := f.start(1, 1, 0)
		time.Sleep(58 * time.Second)
		stop() // The store goes back to this moment, from one at which the first task had run.
		time.Sleep(5 * time.Second)
		store.restore(30 * time.Second)
		f.start(3, 3, 0)
		f.expect(time.Minute, "chime-20000101T0002Z on v3")
		f.expectBacklog(queue.Backlog{Held: 1})
	})
}

func TestAScheduledTaskFromAfterARestoreIsNotHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		store := f.addFaults()
		f.kind.Schedule = must.Have(ParseSchedule("* * * * *", "UTC"))(f)
		stop := f.start(1, 1, 0)
		time.Sleep(10 * time.Second)
		stop()
		store.restore(0)
		f.start(3, 3, 0)
		f.expect(time.Minute, "chime-20000101T0001Z on v3")
	})
}
