// Package drive sends a workload's traffic to a system and checks every answer,
// with the trial's own clients and checker.
package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/placewell/placewell/bench/system"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Driver sends one stretch of traffic after another, each with the mix of the
// workload's first phase, and with keys that no earlier one used.
type Driver struct {
	system *system.System
	// clients has one for each route, since a peer serves each at its own address.
	clients   []*load.Client
	timeline  history.Timeline
	stretches int64
	log       io.Writer
	warned    bool // of trouble on the clients' side
}

// New returns a driver that reports its progress to log. Close it afterwards.
func New(s *system.System, log io.Writer) (*Driver, error) {
	d := &Driver{system: s, log: log, timeline: history.Timeline{FirstVersion: 1}}
	for _, urls := range s.Gateways {
		c, err := load.NewClient(urls)
		if err != nil {
			return nil, err
		}
		d.clients = append(d.clients, c)
	}
	return d, nil
}

// Close closes its idle connections. It can still be used.
func (d *Driver) Close() {
	for _, c := range d.clients {
		c.Close()
	}
}

// send sends Poisson arrivals from origin, until length has passed or ctx ends,
// and waits for them. It shows each to see, if that is set.
func (d *Driver) send(
	ctx context.Context, origin time.Time, rate float64, length time.Duration, see func(*history.Request),
) *check.Evidence {
	d.stretches++
	w, collector := d.system.Workload, check.NewCollector(false, 0)
	record := func(r *history.Request) {
		if a := r.Last(); d.system.Operator == nil && a.Status != 0 { // a peer names no outcome or version
			if a.Outcome, a.Version = history.Done, d.timeline.FirstVersion; a.Status != http.StatusOK {
				a.Lost, a.Status, a.Outcome, a.Version = history.Broken, 0, "", 0
			}
		}
		if collector.Add(r); see != nil {
			see(r)
		}
	}
	troubles := make([]error, len(w.Routes))
	var wg sync.WaitGroup
	for i, route := range w.Routes {
		one, client := *w, d.clients[i]
		one.Routes, client.Origin = []*workload.Route{route}, origin
		one.Traffic.Phases = []workload.Phase{{Seconds: length.Seconds(), Load: 1, Mix: map[string]float64{route.Name: 1}}}
		traffic := load.Traffic{
			Rate: rate * share(w, route), Seed: uint64(d.stretches), Share: i,
			Run: "s" + strconv.FormatInt(d.stretches, 10), KeyBase: d.stretches * (w.Traffic.Keys + workload.MaxCalls),
		}
		wg.Go(func() { troubles[i] = client.Send(ctx, &one, traffic, record) })
	}
	wg.Wait()
	return collector.Finish(0, errors.Join(troubles...))
}

func share(w *workload.Workload, r *workload.Route) float64 {
	mix, sum := w.Traffic.Phases[0].Mix, 0.0
	for _, weight := range mix {
		sum += weight
	}
	return mix[r.Name] / sum
}

// verify reports wrong answers. A request that got none only counts against a rate.
func (d *Driver) verify(e *check.Evidence) error {
	broken := check.Judge(e, &d.timeline)
	maps.DeleteFunc(broken, func(name string, _ *check.Violation) bool { return name == check.NoFailure || name == check.ComesBack })
	for name, v := range broken {
		return fmt.Errorf("the check %q failed %d times, such as: %s", name, v.Count, v.Examples[0])
	}
	return nil
}

// latency merges a route's requests that were due in the seconds from one to before another.
func latency(e *check.Evidence, route, from, before int) check.Histogram {
	h := check.Histogram{}
	for second := from; second < before; second++ {
		h.Merge(e.Latency[check.Slot{Of: route, Second: second}])
	}
	return h
}
