package agent

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A replicaLife is the context that the host gives to an open function. It ends as Close begins, since that may wait for a worker which watches it.
type replicaLife struct {
	context.Context
	// closed is done once Close has returned, and limited is set if the module has MaxReplicas.
	closed  context.Context
	limited bool
	// closeBegan is the replica's.
	closeBegan *atomic.Pointer[time.Time]
}

var errReplicaClosed = outcome.Refused("this replica has closed, and its module has MaxReplicas, so another may have taken its place")

// outlivesReplica refuses the work of a goroutine that a limited module has left behind.
func (r *request) outlivesReplica() error {
	if life, ok := r.origin.(*replicaLife); ok && life.limited && life.closed.Err() != nil {
		return errReplicaClosed
	}
	return nil
}

// Lasting returns the context for a call or a table's operation. That is ctx, unless it comes from the open
// function of a replica that is closing. It then lasts until Close returns, so that the module can store what it holds.
func Lasting(ctx context.Context) context.Context {
	if !host.AnyClosing() {
		return ctx
	}
	return throughClose(ctx)
}

func throughClose(ctx context.Context) context.Context {
	f := frameOf(ctx)
	if f == nil {
		return ctx
	}
	life, fromOpen := f.scope.request.origin.(*replicaLife)
	if !fromOpen || life.closeBegan.Load() == nil || life.closed.Err() != nil || txn.Of(ctx) != nil || ctx.Err() == nil {
		return ctx
	}
	// A worker that stops only at an error must not keep its Close waiting for ever.
	deadline := life.closeBegan.Load().Add(control.CloseTimeout)
	if own, has := ctx.Deadline(); has && own.Before(deadline) {
		deadline = own
	}
	lasting, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	context.AfterFunc(life.closed, cancel)
	return lasting
}
