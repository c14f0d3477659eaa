package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/placewell/placewell/bench/drive"
	"github.com/placewell/placewell/internal/trial/report"
)

// results is what --json writes. A ratio is null if one of its parts did not run.
type results struct {
	VsWeaver       report.Figure `json:"vs_weaver"`
	VsWeaverDirect report.Figure `json:"vs_weaver_direct"`
	VsGRPC         report.Figure `json:"vs_grpc"`
	VsMonolith     report.Figure `json:"vs_monolith"`
	LocalVsWeaver  report.Figure `json:"local_vs_weaver"`
	Remote128      report.Figure `json:"remote_vs_weaver_128"`
	Remote2k       report.Figure `json:"remote_vs_weaver_2k"`
	RolloutP99     report.Figure `json:"rollout_p99_ratio"`
	RolloutWorst   report.Figure `json:"rollout_worst_second_ratio"`

	// P50 has the first route's medians behind each ratio of best rates, under the ratio's key.
	P50 map[string]medians `json:"p50_ms"`

	Setup   setup                 `json:"setup"`
	Systems map[string]served     `json:"systems"`
	Rollout *drive.Rollout        `json:"rollout"`
	Local   map[string]localCall  `json:"local"`
	Remote  map[string]remoteCall `json:"remote"`
	Idle    map[string]idleCost   `json:"idle"`
}

type served struct {
	drive.Point
	Layout string `json:"layout"`
}

// medians are each taken at that system's own best rate.
type medians struct {
	Placewell report.Figure `json:"placewell"`
	Peer      report.Figure `json:"peer"`
}

type localCall struct {
	Nanos       report.Figure `json:"ns"`
	Allocations report.Figure `json:"allocations"`
}

type remoteCall struct {
	Latency report.Figure `json:"one_caller_us"`
	Rate    report.Figure `json:"calls_per_s"`
	CPU     report.Figure `json:"cpu_us_per_call"`
}

type idleCost struct {
	MiB     report.Figure `json:"resident_mib"`
	Percent report.Figure `json:"cpu_percent"`
}

func newResults() results {
	return results{
		P50: map[string]medians{}, Systems: map[string]served{}, Local: map[string]localCall{},
		Remote: map[string]remoteCall{}, Idle: map[string]idleCost{},
	}
}

func ratio(a, b report.Figure) report.Figure {
	if a == 0 || b == 0 {
		return report.Figure(math.NaN())
	}
	return a / b
}

func (r *results) derive() {
	over := func(peer string) report.Figure {
		ours, theirs := r.Systems["placewell"], r.Systems[peer]
		if ours.Rate > 0 && theirs.Rate > 0 {
			r.P50["vs_"+strings.ReplaceAll(peer, "-", "_")] = medians{ours.P50, theirs.P50}
		}
		return ratio(ours.Rate, theirs.Rate)
	}
	r.VsWeaver, r.VsWeaverDirect, r.VsGRPC, r.VsMonolith = over("weaver"), over("weaver-direct"), over("grpc"), over("monolith")
	r.LocalVsWeaver = ratio(r.Local["weaver"].Nanos, r.Local["placewell"].Nanos)
	r.Remote128 = ratio(r.Remote["placewell_128"].Rate, r.Remote["weaver_128"].Rate)
	r.Remote2k = ratio(r.Remote["placewell_2k"].Rate, r.Remote["weaver_2k"].Rate)
	var rollout drive.Rollout
	if r.Rollout != nil {
		rollout = *r.Rollout
	}
	r.RolloutP99, r.RolloutWorst = ratio(rollout.P99, rollout.Before), ratio(rollout.WorstSecond, rollout.Before)
}

func (r *results) print(to io.Writer) {
	s, out := r.Setup, tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer out.Flush()
	fmt.Fprintf(out, "\n%s on %d cores of %s; %d machines, memory scale %v, GOGC=%d\n",
		s.Workload, s.Cores, s.CPU, s.Machines, s.MemoryScale, s.GOGC)
	table(out, "system\trequests/s\tp50 ms\tp99\tp99.9\tCPU us\tlayout", r.Systems, func(p served) []any {
		return []any{p.Rate, p.P50, p.P99, p.P999, p.CPU, p.Layout}
	})
	if o := r.Rollout; o != nil {
		fmt.Fprintf(out, "\nrollout at %v/s in %v s: p99 %v ms after %v, p99.9 %v, worst second %v, %d not done\n",
			o.Rate, o.Seconds, o.P99, o.Before, o.P999, o.WorstSecond, o.NotDone)
	}
	table(out, "local call\tns\tallocations", r.Local, func(c localCall) []any { return []any{c.Nanos, c.Allocations} })
	table(out, "remote call\tus, 1 caller\tcalls/s, 64\tCPU us", r.Remote, func(c remoteCall) []any {
		return []any{c.Latency, c.Rate, c.CPU}
	})
	table(out, "idle\tMiB\t% of a core", r.Idle, func(c idleCost) []any { return []any{c.MiB, c.Percent} })
	ratios := map[string]report.Figure{
		"vs_weaver": r.VsWeaver, "vs_weaver_direct": r.VsWeaverDirect, "vs_grpc": r.VsGRPC, "vs_monolith": r.VsMonolith,
		"local_vs_weaver": r.LocalVsWeaver, "remote_vs_weaver_128": r.Remote128, "remote_vs_weaver_2k": r.Remote2k,
		"rollout_p99_ratio": r.RolloutP99, "rollout_worst_second_ratio": r.RolloutWorst,
	}
	rows := map[string][]any{}
	for key, f := range ratios {
		if p50, ok := r.P50[key]; ok {
			rows[key] = []any{f, fmt.Sprintf("p50 %v ms, and the peer's %v", p50.Placewell, p50.Peer)}
		} else if !math.IsNaN(float64(f)) {
			rows[key] = []any{f, ""}
		}
	}
	table(out, "ratio\t\t", rows, func(cells []any) []any { return cells })
}

func table[Row any](out io.Writer, heading string, rows map[string]Row, cells func(Row) []any) {
	if len(rows) > 0 {
		fmt.Fprintf(out, "\n%s\n", heading)
	}
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		fmt.Fprint(out, name)
		for _, cell := range cells(rows[name]) {
			fmt.Fprintf(out, "\t%v", cell)
		}
		fmt.Fprintln(out)
	}
}
