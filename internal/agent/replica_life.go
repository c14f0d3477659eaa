package agent

import (
	"context"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A replicaLife is the context that the host gives to an open function. It ends as Close begins, since that may wait for a worker which watches it.
type replicaLife struct {
	context.Context
	// closed is done once Close has returned, and limited is set if the module has MaxReplicas.
	closed  context.Context
	limited bool
	// done is that of the context which the open function gets, and opened is set once that has returned.
	done   <-chan struct{}
	opened atomic.Bool
	// lasts takes the place of the open function's context in calls and tables.
	lasts context.Context
}

// lastsIntoClose bounds replicaLife.lasts. A worker may stop only at an error, and the Close that waits for it must have time left.
const lastsIntoClose = control.CloseTimeout / 3

func newReplicaLife(ctx context.Context, replica *host.Replica, limited bool) *replicaLife {
	lasts, end := context.WithCancel(replica.Closed)
	life := &replicaLife{Context: ctx, closed: replica.Closed, limited: limited, lasts: lasts}
	context.AfterFunc(ctx, func() {
		defer end()
		if life.opened.Load() {
			sleep.For(lasts, lastsIntoClose)
		}
	})
	return life
}

var errReplicaClosed = outcome.Refused("this replica has closed, and its module has MaxReplicas, so another may have taken its place")

// outlivesReplica refuses the work of a goroutine that a limited module has left behind.
func (r *request) outlivesReplica() error {
	if life, ok := r.origin.(*replicaLife); ok && life.limited && life.closed.Err() != nil {
		return errReplicaClosed
	}
	return nil
}

// Lasting returns the context for a call or a table's operation. That is ctx, unless it ends just when that of an open function does.
// It then lasts into Close, so that the module can store what it holds. One that the program can cancel is left as it is.
func Lasting(ctx context.Context) context.Context {
	f, plain := ctx.(*frame)
	if !plain {
		f = frameOf(ctx)
	}
	if f == nil || f.scope.request.workload != nil {
		return ctx
	}
	if life, fromOpen := f.scope.request.origin.(*replicaLife); fromOpen && ctx.Done() == life.done {
		return &lastingContext{life.lasts, ctx}
	}
	return ctx
}

// A lastingContext ends with one context, and has the values of another.
type lastingContext struct {
	context.Context
	values context.Context
}

func (c *lastingContext) Value(key any) any { return c.values.Value(key) }

// AfterFunc lets package context attach children without a goroutine for each.
func (c *lastingContext) AfterFunc(run func()) (stop func() bool) {
	return context.AfterFunc(c.Context, run)
}
