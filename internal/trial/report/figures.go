package report

import (
	"cmp"
	"iter"
	"math"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

// window is the length of "the last 20 s" and "the 20 s before".
const window = 20 * time.Second

type run struct {
	*workload.Workload
	*check.Evidence
	timeline *history.Timeline
}

// New works out the figures of a run.
func New(w *workload.Workload, e *check.Evidence, t *history.Timeline, broken check.Violations) *Report {
	x, end := run{w, e, t}, w.Duration()
	r := &Report{
		Workload: w.Name, Violations: broken.Total(), Broken: broken, Behind: e.Behind(), Beyond: t.Beyond,
		Routes: map[string]Route{}, Groups: t.Groups, Attempts: e.Attempts, Probes: e.Probes, Records: len(e.Records),
		Rollouts: []Rollout{}, Seconds: x.seconds(), CPUByRole: map[string]Figure{}, CPUPerRequest: unknown,
	}
	r.Faults, r.NoFault = x.faults()
	var all history.RouteCounts
	for _, route := range w.Routes {
		h, c := x.latency(route.Index, 0, end), x.counts(route.Name, end-window, end)
		all.Requests, all.RemoteCalls = all.Requests+c.Requests, all.RemoteCalls+c.RemoteCalls
		r.Requests, r.NotDone, r.routeNames = r.Requests+h.Count(), r.NotDone+h.NotDone(), append(r.routeNames, route.Name)
		r.Routes[route.Name] = Route{
			Requests: h.Count(), NotDone: h.NotDone(),
			P50: Figure(h.Quantile(0.5)), P99: Figure(h.Quantile(0.99)), P999: Figure(h.Quantile(0.999)),
			RemoteCalls: Figure(c.RemoteCalls) / Figure(c.Requests), GatewayHops: Figure(c.GatewayHops) / Figure(c.Requests),
		}
	}
	r.RemoteCalls = Figure(all.RemoteCalls) / Figure(all.Requests)
	var cpu time.Duration
	for role, used := range t.CPU {
		cpu += used
		r.CPUByRole[role] = Figure(used.Microseconds()) / Figure(r.Requests-r.NotDone)
		r.CPUPerRequest = Figure(cpu.Microseconds()) / Figure(r.Requests-r.NotDone)
	}
	builds := check.Builds(t)
	for _, rollout := range t.Rollouts {
		rollout.Build = cmp.Or(rollout.Build, builds[rollout.Version])
		r.Rollouts = append(r.Rollouts, x.rollout(rollout))
	}
	var start time.Duration
	for _, phase := range w.Traffic.Phases {
		var starts uint64
		for before, after := range x.steps(start, start+workload.Seconds(phase.Seconds)) {
			starts += rise(before.ModuleStarts, after.ModuleStarts)
		}
		r.ModuleStarts, start = append(r.ModuleStarts, starts), start+workload.Seconds(phase.Seconds)
	}
	for _, h := range e.Hosts {
		if h.Lag.Count() > 0 {
			r.LagP99 = max(r.LagP99, Figure(h.Lag.Quantile(0.99)))
		}
		r.ClockErrorMS = max(r.ClockErrorMS, seconds(h.ClockError)*1000)
	}
	return r
}

// wholeSeconds yields each second of the traffic that overlaps a time.
func (x run) wholeSeconds(from, to time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		for s := max(0, int(from/time.Second)); time.Duration(s)*time.Second < min(to, x.Duration()); s++ {
			if !yield(s) {
				return
			}
		}
	}
}

func (x run) latency(route int, from, to time.Duration) check.Histogram {
	h := check.Histogram{}
	for s := range x.wholeSeconds(from, to) {
		h.Merge(x.Latency[check.Slot{Of: route, Second: s}])
	}
	return h
}

func (x run) worstSecond(from, to time.Duration) Figure {
	worst := unknown
	for s := range x.wholeSeconds(from, to) {
		if p99 := Figure(x.Latency[check.Slot{Second: s}].Quantile(0.99)); p99 > worst || math.IsNaN(float64(worst)) {
			worst = p99
		}
	}
	return worst
}

// steps yields the pairs of successive samples whose later one falls in a time.
// A new leader counts from 0.
func (x run) steps(from, to time.Duration) iter.Seq2[history.Sample, history.Sample] {
	return func(yield func(before, after history.Sample) bool) {
		for i := 1; i < len(x.timeline.Samples); i++ {
			before, after := x.timeline.Samples[i-1], x.timeline.Samples[i]
			if before.Leader != after.Leader {
				before = history.Sample{}
			}
			if after.At > from && after.At <= to && !yield(before, after) {
				return
			}
		}
	}
}

func rise(before, after uint64) uint64 { return after - min(before, after) }

func (x run) counts(route string, from, to time.Duration) (total history.RouteCounts) {
	for before, after := range x.steps(from, to) {
		b, a := before.Routes[route], after.Routes[route]
		total.Requests += rise(b.Requests, a.Requests)
		total.RemoteCalls += rise(b.RemoteCalls, a.RemoteCalls)
		total.GatewayHops += rise(b.GatewayHops, a.GatewayHops)
	}
	return total
}

func (x run) rollout(c history.Rollout) Rollout {
	end := cmp.Or(c.Exit, c.Returned)
	latency, worst := x.latency(0, c.Given, end), x.worstSecond(c.Given, end)
	// A standby's exit counts, and the idle seconds before it do not.
	if from := max(c.Retired, (end + time.Second - 1).Truncate(time.Second)); c.Retired != 0 {
		latency.Merge(x.latency(0, from, c.Gone))
		if exiting := x.worstSecond(from, c.Gone); exiting > worst {
			worst = exiting
		}
	}
	r := Rollout{
		Do: c.Do, Build: c.Build, Schema: c.Schema, Version: c.Version, Error: c.Err, At: seconds(c.Given),
		ToCut: unknown, ToExit: unknown, MaxHold: Figure(c.MaxHoldMS),
		P99: Figure(latency.Quantile(0.99)), WorstSecondP99: worst,
		BeforeP99: Figure(x.latency(0, c.Given-window, c.Given.Truncate(time.Second)).Quantile(0.99)),
	}
	if c.Cut != 0 {
		r.ToCut = seconds(c.Cut - c.Given)
	}
	if c.Phases != nil {
		r.ToStart, r.Phases = seconds(c.Started-c.Given), c.Phases
	}
	if c.Undone != 0 {
		r.BadFor = seconds(c.Undone - c.Cut)
	}
	if c.Exit != 0 {
		r.ToExit = seconds(c.Exit - c.Given)
	}
	for _, f := range x.Failures {
		if f.Ended >= c.Given && f.Due <= end || c.Retired != 0 && f.Ended >= c.Retired && f.Due <= c.Gone {
			r.NotDone++
		}
	}
	return r
}

func (x run) seconds() []Second {
	var list []Second
	for s := range x.wholeSeconds(0, history.Never) {
		first := x.Latency[check.Slot{Second: s}]
		second := Second{
			P50: Figure(first.Quantile(0.5)), P99: Figure(first.Quantile(0.99)),
			Versions: map[int]int64{}, MeanCPU: unknown, MaxCPU: unknown,
		}
		for route := range x.Routes {
			h := x.Latency[check.Slot{Of: route, Second: s}]
			second.Requests, second.NotDone = second.Requests+h.Count(), second.NotDone+h.NotDone()
		}
		list = append(list, second)
	}
	for slot, n := range x.Answers {
		if slot.Second >= 0 && slot.Second < len(list) {
			list[slot.Second].Versions[slot.Of] = n
		}
	}
	for _, sample := range x.timeline.Samples {
		if s := int(sample.At / time.Second); s >= 0 && s < len(list) {
			list[s].MeanCPU, list[s].MaxCPU = Figure(sample.MeanCPU), Figure(sample.MaxCPU)
		}
	}
	return list
}
