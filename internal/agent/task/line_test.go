package task

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// sendKeyed sends tasks with one key. A fleet's attempts show their IDs without the name of the line.
func (f *fleet) sendKeyed(version uint64, ids ...string) {
	ctx, _ := f.session(version)
	for _, id := range ids {
		must.Pass(f, table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{ID: id, Key: new("key")}))
	}
}

func (f *fleet) line() kv.Line { return kv.LineOf(f.kind.space(), "key") }

func (f *fleet) expectLine(want string) {
	f.Helper()
	var got []string
	must.Pass(f, queue.EachWithKey(f.Context(), f, f.kind.Name, "key", func(t queue.Task) bool {
		got = append(got, strings.TrimSuffix(t.ID, f.line().ID(""))+" "+t.State.String())
		return true
	}))
	if strings.Join(got, ", ") != want {
		f.Errorf("the line is %q, want %q", got, want)
	}
}

func TestALineDoesNotWaitForAPollBetweenItsTasks(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.sendKeyed(1, "a", "b", "c", "d")
		f.start(1, 1, time.Millisecond)
		f.expect(10*time.Millisecond, "a on v1, b on v1, c on v1, d on v1")
	})
}

func TestALineKeepsItsOrderThroughADrainAndALostAttempt(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Retries = 1
		f.sendKeyed(1, "lost", "drained", "last")
		f.claimFirstIn(f.line().Slot(), time.Minute)
		stop := f.start(2, 1, 30*time.Second)
		f.expect(59*time.Second, "")
		f.expect(40*time.Second, "lost on v1, drained on v1")
		go stop()
		f.cutTo.Store(2)
		f.start(2, 2, 0)
		f.expect(10*time.Second, "")
		f.expect(20*time.Second, "last on v2")
	})
}

func TestAnOperatorFindsRetriesAndDropsTheTasksOfALine(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.sendKeyed(1, "a", "b", "c", "d")
		f.claimFirstIn(f.line().Slot(), 0)
		f.expectLine("a running, b waiting, c waiting, d waiting")
		f.start(1, 1, 0)
		f.expect(time.Minute, "")
		f.expectBacklog(queue.Backlog{Failed: 1, Waiting: 3})
		if key := must.Have(queue.KeyOf(f.Context(), f, &f.list(queue.Failed)[0]))(f); key != "key" {
			f.Errorf("the failed task has the key %q", key)
		}
		some := queue.Selection{Kind: f.kind.Name, State: queue.Waiting, IDs: []string{f.line().ID("b"), f.line().ID("d")}}
		must.Have(some.Drop(f.Context(), f))(f)
		f.expectLine("a failed, c waiting")
		must.Have(f.selection(queue.Failed).Retry(f.Context(), f, 1))(f)
		f.expect(time.Second, "a on v1, c on v1")
		f.expectLine("")
	})
}

func TestRestoredTasksHoldUpTheNewOnesWithTheirKey(t *testing.T) {
	for decision, want := range map[string]string{"drop": "new on v3", "retry": "a on v3, b on v3, new on v3", "resume": "a on v3, b on v3, new on v3"} {
		t.Run(decision, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				store := f.addFaults()
				f.sendKeyed(1, "a", "b")
				store.restore(0)
				f.sendKeyed(3, "new")
				f.start(1, 3, 0)
				f.expect(time.Minute, "")
				f.expectLine("a held, b waiting, new waiting")
				f.expectBacklog(queue.Backlog{Held: 2, Waiting: 1})
				changed, err := 2, error(nil)
				switch held := f.selection(queue.Held); decision {
				case "drop":
					changed, err = held.Drop(f.Context(), f)
				case "retry":
					changed, err = held.Retry(f.Context(), f, 3)
				default:
					err = queue.Resume(f.Context(), f)
				}
				if changed != 2 || err != nil {
					f.Errorf("%d tasks were changed: %v", changed, err)
				}
				f.expect(2*time.Second, want)
			})
		})
	}
}

// The attempt may have succeeded before the store went back, and then nothing must be undone without the operator.
func TestTheFallbackOfARestoredTaskIsHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Fallback = &Fallback{Name: f.kind.Name, Send: func(ctx context.Context, _ []byte, how table.Sending) error {
			return table.Send(ctx, f.kind.Table, time.Now().UTC(), how)
		}}
		store := f.addFaults()
		f.sendKeyed(1, "claimed")
		f.claimFirstIn(f.line().Slot(), time.Minute)
		store.restore(time.Hour)
		f.start(1, 3, 0)
		f.expect(2*time.Minute, "")
		f.expectBacklog(queue.Backlog{Held: 1})
		must.Pass(f, queue.Resume(f.Context(), f))
		f.expect(2*time.Second, fmt.Sprint(table.FallbackID(f.line().ID("claimed"), f.kind.Name), " on v3"))
	})
}

func TestATaskWhoseFallbackCannotBeSentIsKept(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Fallback = &Fallback{Send: func(context.Context, []byte, table.Sending) error { return errors.New("it cannot be decoded") }}
		f.sendKeyed(1, "a", "b")
		f.claimFirstIn(f.line().Slot(), 0)
		f.start(1, 1, 0)
		f.expect(time.Minute, "")
		f.expectLine("a failed, b waiting")
	})
}

// An earlierShard keeps no stamps, as one of v0.9.0, which would store commands as a record.
type earlierShard struct{ kv.Store }

func (s earlierShard) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepReadQueue {
		return kv.Answer{Record: kv.Record{Value: new(kv.QueuePage).Append(nil)}}, nil
	}
	return s.Store.Step(ctx, w, step)
}

func TestKeysAreRefusedUntilTheShardIsUpgraded(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.Store = earlierShard{f.Store}
		ctx, _ := f.session(1)
		cancel := func(ctx context.Context) error { return table.Cancel(ctx, f.kind.Table, "key") }
		for _, err := range []error{table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{Key: new("key")}), cancel(ctx), table.Atomically(ctx, cancel)} {
			if !errors.Is(err, kv.ErrOldFormat) {
				f.Errorf("got %v", err)
			}
		}
	})
}

func TestLinesShareTheConcurrency(t *testing.T) {
	withFleet(t, func(f *fleet) {
		ctx, _ := f.session(1)
		for i := range 20 {
			must.Pass(f, table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{Key: new(fmt.Sprint(i / 2))}))
		}
		f.start(1, 1, 10*time.Second)
		time.Sleep(5 * time.Second)
		f.expectBacklog(queue.Backlog{Running: 4, Due: 6, Waiting: 10, LateSeconds: 5})
		time.Sleep(time.Minute)
		f.expectBacklog(queue.Backlog{})
	})
}

func TestAFallbackThatAFullStoreRefusesIsTriedByOneClaimAtATime(t *testing.T) {
	withFleet(t, func(f *fleet) {
		var tries atomic.Int64
		var hasRoom atomic.Bool
		f.kind.Fallback = &Fallback{Name: f.kind.Name, Send: func(ctx context.Context, _ []byte, how table.Sending) error {
			if tries.Add(1); !hasRoom.Load() {
				return kv.ErrFull
			}
			return table.Send(ctx, f.kind.Table, time.Now().UTC(), how)
		}}
		f.send(1, "a")
		f.claimFirst(0)
		f.start(1, 1, 0)
		time.Sleep(20 * time.Minute)
		tries.Store(0)
		if time.Sleep(time.Minute); tries.Load() > 200 {
			f.Errorf("it was tried %d times in a minute", tries.Load())
		}
		hasRoom.Store(true)
		f.expect(time.Minute, fmt.Sprint(table.FallbackID("a", f.kind.Name), " on v1"))
	})
}

func TestATaskThatItsVersionCannotReadIsKept(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Fallback = &Fallback{Send: func(context.Context, []byte, table.Sending) error { return table.ErrUnknownSchema }}
		f.send(1, "a")
		f.claimFirst(0)
		f.start(1, 1, 0)
		time.Sleep(time.Minute)
		f.expectBacklog(queue.Backlog{Failed: 1})
	})
}
