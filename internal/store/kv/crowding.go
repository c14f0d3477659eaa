package kv

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
)

// A client has a bounded window at each shard, and a shard has a bounded queue. An operation that finds either full waits in its
// client. While operations keep having to wait so, the client admits no new work there. Being full is never a reason to seek another leader.

const (
	// maxUnderWay is how many operations a client sends to one shard at once. The
	// rest wait in the client, where they cost an overloaded shard nothing.
	maxUnderWay = 512
	// A value is large from largeValue bytes. Those that are under way have maxBytesUnderWay at most.
	largeValue, maxBytesUnderWay = 16 << 10, 8 << 20
	// A wait of crowdedAfter for a place shows that the window is too full for new work.
	crowdedAfter = time.Second
)

// Finishes reports whether r ends work that has begun, or may have been applied already. No shard refuses it for being busy.
func (r *Request) Finishes() bool {
	if r.Try > 0 {
		return true
	}
	if r.Step == nil {
		return false
	}
	switch r.Step.Kind {
	case StepCommit, StepDiscard, StepFinish, StepAbort, StepAsk, StepResolve, StepDecide:
		return true
	}
	return r.Step.Kind == StepApply && r.Step.Txn.ID != 0
}

// crowding says since when operations have found no room at a shard, with no gap of proofTime. A lost update changes it only a little.
type crowding struct{ since, last atomic.Pointer[time.Time] }

func (c *crowding) note() {
	now := time.Now()
	if last := c.last.Load(); last == nil || now.Sub(*last) > proofTime {
		c.since.Store(&now)
	}
	c.last.Store(&now)
}

// lasts is false for the backlog of a stall or an election, which is gone sooner.
func (c *crowding) lasts(now time.Time) bool {
	last := c.last.Load()
	return last != nil && now.Sub(*last) <= proofTime && last.Sub(*c.since.Load()) >= proofTime
}

// noteCrowding stops new work up to priority p.
func (l *link) noteCrowding(p Priority) {
	for i := range p.index() + 1 {
		l.crowding[i].note()
	}
}

// enter waits for a place among the operations under way, and for room for the bytes of a large value.
func (l *link) enter(a *attempts, bytes int64) (err error) {
	hasRoom := bytes == 0 || l.room.TryAcquire(bytes)
	if hasRoom {
		select {
		case <-l.places:
			return nil
		default:
		}
	}
	if !hasRoom {
		err = l.awaitRoom(a, bytes)
	}
	began := time.Now()
	if err == nil {
		var taken bool
		if taken, err = a.wait(l.places, RetryTimeout, errCrowded); err != nil && taken {
			l.leave(bytes)
		} else if err != nil {
			l.room.Release(bytes)
		}
	}
	if err == nil && time.Since(began) >= crowdedAfter {
		l.noteCrowding(Critical) // Every operation needs a place.
	}
	if err != nil {
		return l.refuse(err, l.crowding[Background.index()].lasts(time.Now()))
	}
	return nil
}

// awaitRoom waits in the line of large values. The time until that last moved does not count toward RetryTimeout.
// A long wait stops no work of a higher priority than the waiter's, which may need no room at all.
func (l *link) awaitRoom(a *attempts, bytes int64) error {
	began, deadline := time.Now(), a.startClock()
	due := func() time.Time {
		if moved := l.roomMoved.Load(); moved != nil && moved.After(began) {
			return deadline.Add(moved.Sub(began))
		}
		return deadline
	}
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	defer context.AfterFunc(a.closed, cancel)()
	go func() {
		for left := time.Until(deadline); left > 0 && sleep.For(ctx, left); {
			left = time.Until(due())
		}
		cancel()
	}()
	if l.room.Acquire(ctx, bytes) != nil {
		return a.ended(errCrowded) // The first deadline has passed too, unless a context has ended.
	}
	if a.deadline = due(); time.Since(began) >= crowdedAfter {
		l.noteCrowding(PriorityOf(a.ctx))
	}
	return nil
}

func (l *link) leave(bytes int64) {
	if l.places <- struct{}{}; bytes > 0 {
		l.room.Release(bytes)
	}
}

// refuse returns the error of an operation that the shard has not applied, and never will.
func (l *link) refuse(cause error, busy bool) error {
	if busy {
		return outcome.Timed(fmt.Errorf("store shard %d: %w: %w", l.shard+1, ErrBusy, cause))
	}
	return outcome.Refused("store shard %d: %w", l.shard+1, cause)
}

// saysBusy reports whether a call's error is the shard's ErrBusy. Only its text and its outcome travel, which older clients can read too.
func saysBusy(err error) bool {
	return errors.Is(err, outcome.ErrRefused) && strings.HasSuffix(err.Error(), ErrBusy.Error())
}

// pauseWhileBusy spreads the next tries of the many operations that a shard refuses together.
func (a *attempts) pauseWhileBusy() error {
	_, err := a.wait(nil, RetryPause+rand.N(4*RetryPause), errCrowded)
	return err
}
