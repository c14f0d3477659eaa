package agent

import (
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
)

// priority returns that of the frame's work, in whichever process it runs. A task has yielded before its
// claim, and then has only its timeout. A module's own goroutines may be at work for any request.
func (f *frame) priority() kv.Priority {
	switch route := f.at.Node.Route.Index; {
	case route != control.NoRoute:
		return kv.Priority(f.scope.agent.config.Program.Description.Routes[route].Priority)
	case f.scope.metadata.all()[holderKey] != "":
		return kv.Background
	}
	return kv.Normal
}
