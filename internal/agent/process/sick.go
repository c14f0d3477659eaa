package process

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/agent/stall"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// lastWork is the part of an agent, and leaks that of its watchdog, which stopInOrder uses.
type (
	lastWork interface {
		AwaitAttempts()
		Settle()
		AwaitDetached()
		Abandon() bool
	}
	leaks interface {
		Sick() *control.Sickness
		HasLeaks() bool
		OnlyLeakedCalls() bool
		OnlyLeakyModules() bool
	}
)

// stopInOrder waits for a process's work, and then closes its modules. A call holds up only the modules that
// it runs in, once it has leaked or outOfTime holds. That reports whether every request and attempt has had its time.
func stopInOrder(work lastWork, watchdog leaks, outOfTime func() bool, finishCalls, closeModules func()) error {
	finished := begin(finishCalls)
	awaitWork := func(skipCalls func() bool) {
		awaitUnless(finished, skipCalls)
		awaitUnless(begin(work.AwaitAttempts), outOfTime)
		work.Settle()
	}
	sick := watchdog.Sick() != nil
	if sick {
		awaitUnless(begin(func() { awaitWork(outOfTime) }), watchdog.OnlyLeakedCalls)
		work.AwaitDetached()
	} else {
		awaitWork(func() bool { return outOfTime() || watchdog.HasLeaks() && watchdog.OnlyLeakedCalls() })
	}

	closed := begin(closeModules)
	stopping, cancel := context.WithCancel(context.Background())
	defer cancel()
	overdue := begin(func() { sleep.Awake(stopping, control.CloseTimeout) })
	// A leaked call may yet return, and let its module close after it. A sick process does not wait for that.
	giveUp := func() bool {
		return overdue.Err() != nil || sick && watchdog.OnlyLeakedCalls() && watchdog.OnlyLeakyModules()
	}
	awaitUnless(closed, giveUp)
	switch {
	case work.Abandon():
		if sleep.Awake(closed, control.LateCloseTimeout) {
			return fmt.Errorf("a module's Close has not returned after %v beside work that hangs", control.LateCloseTimeout)
		}
	case closed.Err() != nil:
		awaitUnless(finished, giveUp) // The last replies may not have been sent.
	case overdue.Err() != nil:
		return fmt.Errorf("a module's Close has not returned after %v", control.CloseTimeout)
	}
	return nil
}

// begin runs a step of stopping, and returns a context that ends when it has returned.
func begin(step func()) context.Context {
	over, end := context.WithCancel(context.Background())
	go func() {
		defer end()
		step()
	}()
	return over
}

// awaitUnless waits for a step. That may never return, so the wait is also over once
// giveUp has held for two ticks. By then the last replies have been sent.
func awaitUnless(step context.Context, giveUp func() bool) {
	for held := 0; held < 2 && sleep.For(step, stall.Tick); {
		if giveUp() {
			held++
		} else {
			held = 0
		}
	}
}
