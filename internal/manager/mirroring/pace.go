package mirroring

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// The fleet starts at most one sample for every requestsPerSample requests, within these bounds for each second. A sample is
// three copies, and takes the CPU of up to about sampleCost requests. Samples should use only spareShare of the idle CPU.
const (
	requestsPerSample      = 25
	slowestSampling        = 400 // So few are not felt, however busy the fleet is.
	leastPace, fastestPace = 50, 600
	sampleCost, spareShare = 10, 0.08
)

// Whatever that pace, copies may use at most mostSpare of the CPU that the busiest machine has idle, which is taken to be at least leastIdle.
// Once a difference has repeated it is taken to be at least doubtIdle, since a wrong release costs more than a slower machine.
// With no limit, the copies of a costly route would overload the fleet.
const mostSpare, leastIdle, doubtIdle = 0.5, 0.1, 0.5

// pace returns how many samples the fleet should start in a second, and allows the time for that. Waits for a core grow as the idle
// CPU shrinks, so a busy fleet spreads its samples over all the time that they may have. It hurries once a copy has differed.
func (w *Watch) pace(now clock.Time, rates []float64, busy float64) float64 {
	var all, needed float64
	elapsed := now.Sub(cmp.Or(w.running, now))
	left := max(slowestTime-lastTime-elapsed, time.Second).Seconds()
	for i, r := range w.routes {
		if all += rates[i]; r.skipped == "" && !r.finished {
			needed += min(float64(enough-r.Compared-r.Running), float64(r.Waiting)+rates[i]*left)
		}
	}
	fastest := min(max(all/requestsPerSample, leastPace), fastestPace)
	if busy <= 0 || slices.ContainsFunc(w.routes, func(r route) bool { return r.doubtful() }) {
		return fastest
	}
	unfelt := all * spareShare * (1 - busy) / busy / sampleCost
	pace := max(unfelt, needed/left, all/slowestSampling, leastPace)
	if pace >= fastest {
		return fastest
	}
	w.allowed = min(max(w.allowed, elapsed+time.Duration(needed/pace*float64(time.Second))+lastTime), slowestTime)
	return pace
}

// order brings the orders up to date. It keeps each figure that is nearly right, so that they seldom change.
func (w *Watch) order(now clock.Time, rates []float64, pace float64, facts Facts) {
	var wanted, sampled float64
	for i, r := range w.routes {
		if r.finished {
			continue
		}
		if wanted++; rates[i] > 0 {
			sampled++
		}
	}
	was := cmp.Or(w.orders, &control.Mirror{Routes: make([]control.MirrorRoute, len(w.routes))})
	next := &control.Mirror{Serving: w.config.Old.Version, Barred: w.barred, Stored: w.stored}
	gateways, idle := float64(max(w.busyGateways(), 1)), max(1-facts.Busiest, leastIdle)
	if slices.ContainsFunc(w.routes, func(r route) bool { return len(r.fields(repeated)) > 0 }) {
		idle = max(idle, doubtIdle)
	}
	gapFor := func(perSecond float64) time.Duration {
		return time.Duration(gateways / perSecond * float64(time.Second))
	}
	if w.running != 0 && !facts.Overloaded && now.Sub(w.running) < hangTime {
		next.Gap = steady(was.Gap, gapFor(pace), 1.25)
		next.Cores = steady(was.Cores, mostSpare*idle*facts.Cores/gateways/max(sampled, 1), 1.5)
	}
	for i, r := range w.routes {
		route := control.MirrorRoute{Expected: r.expected}
		if !r.finished {
			route.OneIn = steady(was.Routes[i].OneIn, 1<<int(math.Log2(max(rates[i]*wanted/pace, 1))), 2)
		}
		// At worst, this route's requests are all that keeps the busiest machine busy.
		if affordable := max(rates[i], 1/usualTime.Seconds()) * mostSpare * idle / (1 - idle) / 3; !r.finished && next.Gap > 0 && affordable < pace {
			route.Gap = steady(was.Routes[i].Gap, gapFor(affordable), 1.5)
		}
		next.Routes = append(next.Routes, route)
	}
	switch {
	case !slices.ContainsFunc(w.routes, func(r route) bool { return r.skipped == "" }):
		w.orders = nil
	case !reflect.DeepEqual(next, w.orders):
		w.orders = next
	}
}

// repeated reports whether a field has differed again when its samples were run again, which chance seldom does twice.
func repeated(f control.FieldTally) bool { return suspect(f) && f.Differed >= f.Samples+2 }

// steady returns was if it is within a factor of what is wanted.
func steady[T time.Duration | uint32 | float64](was, wanted T, factor float64) T {
	if float64(was) <= float64(wanted)*factor && float64(wanted) <= float64(was)*factor {
		return was
	}
	return wanted
}

// busyGateways counts those that have had samples.
func (w *Watch) busyGateways() (n int) {
	for _, tally := range w.tallies {
		if slices.ContainsFunc(tally.Routes, func(r control.RouteTally) bool { return r.Requests > 0 }) {
			n++
		}
	}
	return n
}
