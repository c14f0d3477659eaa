package process

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/agent/stall"
	"github.com/placewell/placewell/internal/cluster/control"
)

// lastWork is the part of an agent, and leaks that of its watchdog, which stopInOrder uses.
type (
	lastWork interface {
		AwaitAttempts()
		Settle()
		AwaitDetached()
	}
	leaks interface {
		Sick() *control.Sickness
		HasLeaks() bool
		OnlyLeakedCalls() bool
		OnlyLeakyModules() bool
	}
)

// stopInOrder waits for a process's work, and then begins to close its modules. It returns once all that is left
// is to wait for those, with a channel for that. A leaked call holds up only the modules that it runs in.
func stopInOrder(work lastWork, watchdog leaks, finishCalls, closeModules func()) (closed <-chan struct{}) {
	if watchdog.Sick() != nil {
		<-unlessLeaked(watchdog.OnlyLeakedCalls, func() {
			finishCalls()
			work.AwaitAttempts()
			work.Settle()
		})
		work.AwaitDetached()
		return unlessLeaked(watchdog.OnlyLeakyModules, closeModules)
	}
	finished, done := make(chan struct{}), make(chan struct{})
	<-unlessLeaked(func() bool { return watchdog.HasLeaks() && watchdog.OnlyLeakedCalls() }, func() {
		defer close(finished)
		finishCalls()
	})
	work.AwaitAttempts()
	work.Settle()
	go func() {
		defer close(done)
		closeModules()
	}()
	<-finished // A leaked call may yet return, and its module then has its time to close.
	return done
}

// unlessLeaked runs a step of stopping, and returns a channel that is closed when it is
// over. The step may never return, so it is also over once
// onlyLeaks has held for two ticks. By then the last replies have been sent.
func unlessLeaked(onlyLeaks func() bool, step func()) <-chan struct{} {
	over, end := context.WithCancel(context.Background())
	go func() {
		defer end()
		step()
	}()
	go func() {
		defer end()
		for held := 0; held < 2 && over.Err() == nil; {
			if time.Sleep(stall.Tick); onlyLeaks() {
				held++
			} else {
				held = 0
			}
		}
	}()
	return over.Done()
}
