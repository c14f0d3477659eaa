package traffic

import (
	"testing"
	"time"
)

func TestARareRunThatMeteringSlowsIsSeldomMetered(t *testing.T) {
	for name, run := range map[string]func(*Meter, *Edge){
		"waits": func(*Meter, *Edge) {
			for range 100 {
				time.Sleep(time.Millisecond)
			}
		},
		"calls": func(m *Meter, e *Edge) {
			for range 4000 {
				m.EndCall(m.BeginCall(e))
			}
		},
	} {
		g, e := newEdge()
		e.Count()
		meter := e.To.Start()
		run(meter, e.To.Edge(0))
		g.Take(1) // the next sample is due before the run ends
		meter.Stop()
		unmetered := 0
		for ; !e.Count() && unmetered < 10_000; unmetered++ {
			g.Take(1)
		}
		if unmetered < 20 || unmetered == 10_000 {
			t.Errorf("after a run with many %s, %d went unmetered", name, unmetered)
		}
	}
}
