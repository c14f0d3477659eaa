package task

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// claimNext claims what is due in the slot of a task that has ended, so that those parked behind it need not wait for a poll each.
// A runner does that once at a time for a slot, and again if it was asked meanwhile.
func (a *attempt) claimNext(serving context.Context) {
	if a.Atomic {
		_, _ = a.Store.Get(serving, a.task.Key()) // This waits until a commit on another shard has deleted it. Otherwise a poll finds the next.
	}
	counter, _ := a.nextClaims.LoadOrStore(a.task.Slot, new(atomic.Int64))
	asked := counter.(*atomic.Int64)
	if asked.Add(1) > 1 {
		return
	}
	for answered := int64(0); !asked.CompareAndSwap(answered, 0); {
		answered = asked.Load()
		page, err := queue.HeadIn(serving, a.Store, a.space(), a.task.Slot, queue.Waiting, kv.InstantOf(a.Driver.Clock().Now()))
		a.report(err)
		a.claimHeads(serving, &page, queue.Waiting)
	}
}

// A Fallback is the kind of task that takes the place of one that gives up.
type Fallback struct {
	Name string
	// Send sends one with a stored argument of the other kind.
	Send func(ctx context.Context, argument []byte, how table.Sending) error
}

// fallBack replaces a task that gives up by one of its Fallback, in one transaction. If it reports false, the task must be
// recorded as failed, which does nothing if the task is gone and deletes it if it was cancelled.
func (a *attempt) fallBack(serving context.Context) (replaced bool) {
	// The ID is the same whenever this task gives up, as it may again after a restore.
	how := table.Sending{ID: table.FallbackID(a.task.ID, a.Fallback.Name)}
	if a.page.Restored(&a.task) { // It may have been sent before, so it is held until the tasks are resumed.
		how.Sent = min(a.task.Sent, a.page.Began-1)
	}
	var final error
	// Once the attempt counts as lost, another claim takes the task over. So a store that stays full gathers no goroutines.
	err := a.persistUntilLost(func() error {
		err := table.Replace(context.WithoutCancel(serving), &a.task, func(ctx context.Context) error { return a.Fallback.Send(ctx, a.task.Value, how) })
		if isFault(err) && !errors.Is(err, table.ErrUnknownSchema) {
			return err
		}
		final = err
		return nil
	})
	if err != nil { // The attempt comes to count as lost, and another runner then gives it up.
		a.Log.Error("the end of a task's attempt could not be stored", "task", a.Name, "request_id", a.task.ID, "error", err)
	} else if final != nil && !errors.Is(final, table.ErrClaimLost) {
		a.Log.Error("a task that gave up could not be replaced", "task", a.Name, "request_id", a.task.ID, "by", a.Fallback.Name, "error", final)
	}
	return final == nil
}

func isFault(err error) bool {
	return errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrAborted) || errors.Is(err, outcome.ErrUnknown)
}
