package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/tools/benchmark/parse"

	"github.com/placewell/placewell/bench/drive"
	"github.com/placewell/placewell/bench/system"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/workload"
)

// repeats is how often a call is timed. The median counts.
const repeats = 3

// remoteSizes holds the bytes of a call's argument, and of its result.
var remoteSizes = []struct {
	name  string
	bytes int
}{{"128", 128}, {"2k", 2048}}

// callsText has a caller and a callee that cannot share a machine, so Placewell's
// calls cross TCP and TLS. A request makes enough calls to hide its own cost.
const callsText = `{"name": "calls", "machine": {"cores": %d, "module_memory_mib": 100}, "modules": [
	{"name": "caller", "memory_mib": 60, "methods": [{"name": "run", "calls": [{"to": "callee.echo", "times": 1000}]}]},
	{"name": "callee", "memory_mib": 60, "methods": [{"name": "echo", "request_bytes": %d, "response_bytes": %[2]d}]}],
	"routes": [{"name": "run", "entry": "caller.run"}],
	"traffic": {"keys": 1, "phases": [{"seconds": 1, "load": 1, "mix": {"run": 1}}]}}`

func median(values []float64) report.Figure {
	slices.Sort(values)
	return report.Figure(values[len(values)/2])
}

// localCall runs each side's Go benchmark of a co-located call with a flat argument.
func (b *bench) localCall(ctx context.Context) error {
	for _, side := range []struct{ name, dir, pattern string }{{"placewell", "..", "Call$/local$"}, {"weaver", "weavercall", "Call$"}} {
		out, err := b.host.Go(ctx, side.dir, "test", "-run", "^$", "-bench", side.pattern, "-count", fmt.Sprint(repeats))
		if err != nil {
			return err
		}
		var times, allocations []float64
		for line := range strings.Lines(out) {
			if r, err := parse.ParseLine(line); err == nil {
				times, allocations = append(times, r.NsPerOp), append(allocations, float64(r.AllocsPerOp))
			}
		}
		if len(times) == 0 {
			return fmt.Errorf("no benchmark ran: %s", out)
		}
		b.results.Local[side.name] = localCall{median(times), median(allocations)}
	}
	return nil
}

// remoteCalls times calls from one process, by one caller and by 64.
func (b *bench) remoteCalls(ctx context.Context) error {
	for _, size := range remoteSizes {
		w, err := workload.Parse(fmt.Appendf(nil, callsText, max(1, b.Cores/2), size.bytes))
		if err != nil {
			return err
		}
		for name, start := range map[string]system.Starter{"placewell": system.Placewell(2), "weaver": system.Weaver(true)} {
			err := b.with(ctx, w, start, func(s *system.System, d *drive.Driver) (err error) {
				b.results.Remote[name+"_"+size.name], err = timeCalls(ctx, s, d)
				return err
			})
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func timeCalls(ctx context.Context, s *system.System, d *drive.Driver) (remoteCall, error) {
	var latencies, rates, costs []float64
	for range repeats {
		alone, err := d.Callers(ctx, 1, time.Second)
		if err != nil {
			return remoteCall{}, err
		}
		began, before := time.Now(), s.CPU()
		rate, err := d.Callers(ctx, 64, 2*time.Second)
		if err != nil {
			return remoteCall{}, err
		}
		cores := float64(s.CPU()-before) / float64(time.Since(began))
		latencies, rates, costs = append(latencies, 1e6/alone), append(rates, rate), append(costs, 1e6*cores/rate)
	}
	return remoteCall{median(latencies), median(rates), median(costs)}, nil
}
