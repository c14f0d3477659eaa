// Package wiring makes a workload's synthetic methods at run time, with no
// generated code: for a framework other than Placewell, or for none.
package wiring

import (
	"context"

	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Send makes one call.
type Send = func(context.Context, synth.Request) (synth.Reply, error)

// Framework is how methods reach one another and their counters.
type Framework struct {
	// Link returns the way to call a method. If it is nil, calls are direct.
	Link func(to *workload.Method) Send
	// Counter returns a state operation. It is needed only if the workload has one.
	Counter func(*workload.State) func(ctx context.Context, key string) (int64, error)
}

// Methods returns the body of each method, in the order of w.Methods.
func Methods(w *workload.Workload, build *synth.Build, f Framework) []*synth.Method {
	methods := make([]*synth.Method, len(w.Methods))
	for i, m := range w.Methods {
		methods[i] = &synth.Method{
			Build: build, Name: m.FullName, Steps: int(m.CPUMicros * synth.StepsPerMicro), Wait: workload.Millis(m.WaitMS),
			RequestItems: m.RequestBytes / synth.ItemBytes, ResponseItems: m.ResponseBytes / synth.ItemBytes,
		}
		if s := m.State; s != nil {
			methods[i].State = &synth.State{Table: s.Table, Op: s.Op, ByID: s.By == "id", Do: f.Counter(s)}
		}
	}
	for i, m := range w.Methods {
		for _, c := range m.Calls {
			to := methods[c.Method.Index]
			call := synth.Call{To: to, Send: to.Serve, Times: c.Times, Percent: c.Percent, Parallel: c.Parallel}
			if f.Link != nil {
				call.Send = f.Link(c.Method)
			}
			methods[i].Calls = append(methods[i].Calls, call)
		}
	}
	return methods
}
