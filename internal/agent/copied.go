package agent

import (
	"context"
	"time"
)

// copiesPatience is how long after it has started a process of the serving version waits for its node's copied tables.
const copiesPatience = 30 * time.Second

// awaitCopies keeps a module from opening until its node has the copied tables. A deploy waits for them, and fails
// if they are too large. A rollback, or a version that serves already, does better to go on and read from the store.
func (a *Agent) awaitCopies(ctx context.Context) error {
	if a.config.Copies == nil || a.hurried.Load() {
		return nil
	}
	if !a.versionState.Load().cut.Load() {
		return a.session.AwaitCopies(ctx)
	}
	ctx, cancel := context.WithDeadline(ctx, a.started.Add(copiesPatience))
	defer cancel()
	_ = a.session.AwaitCopies(ctx) // The node's notices give the cause.
	return nil
}
