package agent

import (
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A timed request's calls each get a scope of their own, as a traced one's do, and the scope holds
// the call's span. So a request that is not timed pays only for one test of a pointer in each call.

// startTiming must be called before anything else uses the scope.
func (w *response) startTiming() {
	a := w.scope.agent
	if w.weight = a.samplers[w.Route].Pick(); w.weight > 0 {
		w.scope.timed = timing.Start(a.config.Program.Routes[w.Route].Module)
	}
}

// stopTiming counts a timed request, and tells its gateway how much of the time was spent here.
func (w *response) stopTiming() {
	if w.weight == 0 {
		return
	}
	parts, total := w.scope.timed.Stop()
	w.scope.agent.samplers[w.Route].Add(parts, w.weight)
	w.Took = total
}

func (a *Agent) takeTimes() (times []control.RouteTime) {
	for route := range a.samplers {
		if sum := a.samplers[route].Take(); sum.Samples > 0 {
			sum.Route = route
			times = append(times, sum)
		}
	}
	return times
}
