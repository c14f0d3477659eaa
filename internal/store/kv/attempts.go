package kv

import (
	"context"
	"fmt"
	"time"
)

// RetryPause is the longest wait between two attempts.
const RetryPause = 100 * time.Millisecond

// attempts paces the tries of one operation, and ends them.
type attempts struct {
	ctx, closed context.Context
	began       time.Time
	deadline    time.Time // zero until something has gone wrong
	delay       time.Duration
	// blocked is set once the operation has met a lock. It then takes no place among those
	// under way, or it could keep the lock's owner from finishing.
	blocked bool
}

// pause waits a little longer each time, and not at all the first.
func (a *attempts) pause(cause error) error {
	delay := a.delay
	a.delay = min(2*delay+2*time.Millisecond, RetryPause)
	_, err := a.wait(nil, delay, cause)
	return err
}

// wait returns after ready or delay, or with the reason to give up. Cause goes
// into it as text only: the outcome of one try is not that of the operation.
func (a *attempts) wait(ready <-chan struct{}, delay time.Duration, cause error) (wasReady bool, err error) {
	select {
	case <-ready:
		wasReady = true
	case <-time.After(min(delay, time.Until(a.startClock()))):
	case <-a.ctx.Done():
	case <-a.closed.Done():
	}
	return wasReady, a.ended(cause)
}

// startClock returns the deadline, which counts from the first wait.
func (a *attempts) startClock() time.Time {
	if a.deadline.IsZero() {
		a.deadline = time.Now().Add(RetryTimeout)
	}
	return a.deadline
}

// ended returns the reason to give up, if there is one.
func (a *attempts) ended(cause error) (err error) {
	switch {
	case a.ctx.Err() != nil:
		err = fmt.Errorf("%w (%s)", a.ctx.Err(), cause.Error())
	case a.closed.Err() != nil:
		err = errClosed
	case time.Until(a.deadline) <= 0:
		err = fmt.Errorf("gave up after %v (%s)", RetryTimeout, cause.Error())
	}
	return err
}
