package stall

import (
	"testing"

	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/cluster/control"
)

// BenchmarkTake has 10 routes that each make 30 calls.
func BenchmarkTake(b *testing.B) {
	program := &control.Program{Routes: make([]control.Route, 10), Methods: make([]control.Method, 100)}
	graph := traffic.New(program)
	for route := range program.Routes {
		for call := range 30 {
			graph.Route(route).HandlerEntry(0).To.Edge(route*7 + call)
		}
	}
	census := NewCensus(graph, program)
	b.ReportAllocs()
	for b.Loop() {
		census.Take(Tick)
	}
}
