package batchpoll

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/processor"
)

const (
	// longestWay keeps urgent work from starving the rest.
	longestWay = 8 * time.Millisecond
	// otherWork is the least time in which a goroutine that has yielded takes it that others have run.
	otherWork = 30 * time.Microsecond
	// After a poll has taken longestPoll, as it does beside a long computation or in an overload, nothing gives way for wayPause.
	longestPoll, wayPause = 5 * time.Millisecond, 100 * time.Millisecond
)

var (
	// inRounds is set while the sockets are polled at intervals, when waiting for a poll would cost a whole one.
	inRounds atomic.Bool
	way      = line{turn: make(chan struct{}, 1), poller: sync.OnceValues(openPoller)}
)

// A line holds the goroutines that give way, in the order in which they came.
type line struct {
	turn   chan struct{}
	poller func() (*poller, error)
	// pausedUntil is a time.Duration since epoch.
	pausedUntil atomic.Int64
}

// GiveWay returns once the goroutines that do not call it have run, those whose messages have yet
// to be read included, or soon after longestWay has passed. It does nothing in a process with several processors.
//
// Go has no priorities. It runs goroutines in about the order in which they woke, and looks at the
// sockets only when none is left. So an urgent message would wait for all work that came before it.
func GiveWay() {
	began := time.Since(epoch)
	if began < time.Duration(way.pausedUntil.Load()) || inRounds.Load() || processor.Allowed() > 1 {
		return
	}
	way.turn <- struct{}{}
	defer func() { <-way.turn }()
	if time.Since(epoch)-began < longestWay {
		runtime.Gosched()
	}
	now := time.Since(epoch)
	if m, err := way.poller(); err == nil && now-began > otherWork && now-began < longestWay {
		m.eventFDs[0].awaitPoll()
		runtime.Gosched()
	}
	if time.Since(epoch)-now > longestPoll {
		way.pausedUntil.Store(int64(time.Since(epoch) + wayPause))
	}
}
