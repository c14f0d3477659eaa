package host

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
)

// Replica is one run of a module.
type Replica struct {
	// Value is what the module's open function returned.
	Value any
	// Handlers holds the handlers of the module's routes, by route.
	Handlers map[int]http.Handler
	// Ending is done when open-ended work should finish: the replica takes no
	// more calls, or its version is draining.
	Ending context.Context
	stop   context.CancelFunc
	// Closed is done once the replica has closed, or has failed to open.
	Closed     context.Context
	noteClosed context.CancelFunc

	// calls counts the calls under way, plus closed once no more may enter.
	calls   atomic.Int64
	drained chan struct{}
	once    sync.Once
}

const closed = math.MinInt64

func newReplica(draining context.Context) *Replica {
	r := &Replica{drained: make(chan struct{})}
	r.Ending, r.stop = context.WithCancel(draining)
	r.Closed, r.noteClosed = context.WithCancel(context.Background())
	return r
}

// Enter counts a call, unless the replica is stopping. The replica is not closed
// until the call Leaves.
func (r *Replica) Enter() bool {
	if r.calls.Add(1) > 0 {
		return true
	}
	r.Leave()
	return false
}

// Leave ends a call that entered.
func (r *Replica) Leave() {
	if r.calls.Add(-1) == closed {
		r.finish()
	}
}

func (r *Replica) finish() { r.once.Do(func() { close(r.drained) }) }

// drain turns new calls away, and waits for those under way.
func (r *Replica) drain() {
	if r.calls.Add(closed) == closed {
		r.finish()
	}
	r.stop()
	<-r.drained
}
