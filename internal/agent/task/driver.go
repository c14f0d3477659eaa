package task

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// A Driver lets a test run tasks without waiting for their time. All of a program's runners must share it.
// Only Advance needs one that is not nil.
type Driver struct {
	clock queue.Clock
	bell  sleep.Bell
	// begun and ended count claims and attempts.
	begun, ended atomic.Int64
	// reported has the keys of the records of tasks that have given up, and that hold up their lines.
	reported sync.Map
}

// Clock returns the clock that the driver sets.
func (d *Driver) Clock() *queue.Clock {
	if d == nil {
		return nil
	}
	return &d.clock
}

func (d *Driver) wakes() <-chan struct{} {
	if d == nil {
		return nil
	}
	return d.bell.Next()
}

func (d *Driver) begin() {
	if d != nil {
		d.begun.Add(1)
	}
}

func (d *Driver) end() {
	if d != nil {
		d.ended.Add(1)
	}
}

// Advance sets the clock forward from one due task to the next, and returns once none is running or due within the given time.
// It returns the causes of the tasks that have given up since the last call, and deletes those that have no key.
func (d *Driver) Advance(ctx context.Context, store kv.Store, kinds []*Kind, by time.Duration) error {
	for ; ctx.Err() == nil; sleep.For(ctx, time.Millisecond/4) {
		ended, now := d.ended.Load(), d.clock.Now()
		next, found, err := firstDue(ctx, store, kinds)
		wait := max(next.Sub(now), 0)
		switch {
		case err != nil:
			return err
		case d.begun.Load() != ended:
		case !found || wait > by:
			d.clock.AdvanceTo(now.Add(by))
			return d.takeFailures(ctx, store, kinds)
		default:
			d.clock.AdvanceTo(next)
			by -= wait
		}
		d.bell.Ring()
	}
	return ctx.Err()
}

func firstDue(ctx context.Context, store kv.Store, kinds []*Kind) (first time.Time, found bool, _ error) {
	note := func(t time.Time) {
		if !found || t.Before(first) {
			first, found = t, true
		}
	}
	for _, k := range kinds {
		if k.Schedule != nil {
			_, due, err := k.upcoming(ctx, store, schema.Period{})
			if err != nil {
				return first, false, err
			}
			note(due)
		}
		heads, err := queue.AllHeads(ctx, store, k.space(), queue.Waiting)
		if err != nil {
			return first, false, err
		}
		for _, head := range heads {
			note(head.Time.Time())
		}
	}
	return first, found, nil
}

func (d *Driver) takeFailures(ctx context.Context, store kv.Store, kinds []*Kind) (failures error) {
	for _, k := range kinds {
		err := queue.Selection{Kind: k.Name, State: queue.Failed}.Each(ctx, store, func(t queue.Task) bool {
			if _, keyed := t.Line(); !keyed {
				failures = errors.Join(failures, queue.Delete(ctx, store, 0, &t))
			} else if _, reported := d.reported.LoadOrStore(t.Key(), true); reported {
				return true
			}
			failures = errors.Join(failures, fmt.Errorf("task %s gave up after attempt %d: %s", k.Name, t.Attempts, t.Cause))
			return true
		})
		failures = errors.Join(failures, err)
	}
	return failures
}
