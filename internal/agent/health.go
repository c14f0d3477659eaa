package agent

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/cluster/control"
)

// noteDeadline exempts a node from the count of leaked calls if a call of it, with ctx,
// may rightly outlast its route's timeout, as after context.WithoutCancel.
func (a *Agent) noteDeadline(ctx context.Context, node *traffic.Node) {
	if route := node.Route.Index; route != control.NoRoute && !node.Unbounded.Load() {
		if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > a.config.Program.Routes[route].Timeout {
			node.Unbounded.Store(true)
		}
	}
}
