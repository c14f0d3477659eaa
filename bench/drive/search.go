package drive

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/synth"
)

const (
	// limit is the most that the first route's p99 may be.
	limit = 50 * time.Millisecond
	// So that the other routes cannot pay for that, their p99 may exceed their own
	// waits by at most slack, and at most lostShare of all requests may go unanswered.
	slack     = 500 * time.Millisecond
	lostShare = 0.001
	// A stretch is cut short once hopeless of the first route's requests are late,
	// or maxBacklog requests wait.
	hopeless   = 0.1
	maxBacklog = 5000
	// The search climbs by stride, and then halves its interval down to precision.
	stride    = 1.25
	precision = 1.03
	leastRate = 20
	// Warming up aims for warmShare of the cores, and the search starts there: a
	// planner balances machines for the load that it has seen.
	warmShare = 0.85
)

// Point is a stretch of traffic at one rate. Its latencies are the first route's.
type Point struct {
	Rate    report.Figure `json:"rate"`
	P50     report.Figure `json:"p50_ms"`
	P99     report.Figure `json:"p99_ms"`
	P999    report.Figure `json:"p999_ms"`
	CPU     report.Figure `json:"cpu_us_per_request"`
	Cores   report.Figure `json:"cores_used"`
	NotDone int           `json:"not_done"`
	Lag     report.Figure `json:"generator_lag_p99_ms"`

	kept bool // whether every limit was
}

// Search finds the best rate of a system that has that many cores.
type Search struct {
	Cores int
	// WarmUp is the traffic that comes first, and Seconds the length of each try.
	WarmUp  time.Duration
	Seconds int
	// Fixed, unless it is 0, is the only rate to try, whatever comes of it.
	Fixed float64
	// Warm, if set, is called when the warm-up has ended.
	Warm func()
}

// Best returns the highest rate that kept the limits. Its Rate is 0 if none did.
func (d *Driver) Best(ctx context.Context, s Search) (best Point, err error) {
	rate, err := d.warmUp(ctx, s)
	if s.Warm != nil {
		s.Warm()
	}
	if err == nil && s.Fixed > 0 {
		return d.Try(ctx, s.Fixed, s.Seconds)
	}
	for tooHigh := math.Inf(1); err == nil && rate >= leastRate && tooHigh > precision*float64(best.Rate); {
		var p Point
		// A miss with cores to spare may be a passing stall, and gets a second try.
		if p, err = d.Try(ctx, rate, s.Seconds); err == nil && !p.kept && float64(p.Cores) < 0.8*float64(s.Cores) {
			p, err = d.Try(ctx, rate, s.Seconds)
		}
		if p.kept {
			best = p
		} else {
			tooHigh = rate
		}
		switch {
		case best.Rate == 0:
			rate /= stride
		case math.IsInf(tooHigh, 1):
			rate *= stride
		default:
			rate = math.Sqrt(float64(best.Rate) * tooHigh)
		}
	}
	return best, err
}

// warmUp fills pools and lets a planner learn the traffic. It returns the rate to try first.
func (d *Driver) warmUp(ctx context.Context, s Search) (float64, error) {
	const eachSeconds, firstRatePerCore = 3, 100
	rate := float64(firstRatePerCore * s.Cores)
	for began := time.Now(); ; {
		p, err := d.Try(ctx, rate, eachSeconds)
		full := min(rate*float64(s.Cores)/float64(p.Cores), 8*rate)
		if err != nil || time.Since(began) >= s.WarmUp {
			return warmShare * full, err
		}
		if rate = max(leastRate, warmShare*full); s.Fixed > 0 && (rate > s.Fixed || time.Since(began) > s.WarmUp/2) {
			rate = s.Fixed
		}
	}
}

// Try sends one rate for a second, which is left out of the latencies, and then that many more.
func (d *Driver) Try(ctx context.Context, rate float64, seconds int) (Point, error) {
	w, length := d.system.Workload, time.Duration(1+seconds)*time.Second
	origin, before := time.Now(), d.system.CPU()
	e, sent := d.sendWhileHopeful(ctx, origin, rate, length)
	whole := sent == length
	if !whole {
		d.Close() // the connections of a backlog would use up the descriptors
	}
	used, first, host := d.system.CPU()-before, latency(e, 0, 1, 1+seconds), e.Hosts[0]
	requests := float64(host.Lag.Count())
	p := Point{
		Rate: report.Figure(rate), NotDone: len(e.Failures), Lag: report.Figure(host.Lag.Quantile(0.99)),
		P50: report.Figure(first.Quantile(0.5)), P99: report.Figure(first.Quantile(0.99)), P999: report.Figure(first.Quantile(0.999)),
		CPU:   report.Figure(float64(used.Microseconds()) / (requests - float64(len(e.Failures)))),
		Cores: report.Figure(used.Seconds() / sent.Seconds()),
	}
	p.kept = whole && float64(p.P99) < millis(limit+w.Routes[0].Wait) && float64(p.NotDone) <= lostShare*requests
	for i, r := range w.Routes {
		p.kept = p.kept && !(latency(e, i, 1, 1+seconds).Quantile(0.99) > millis(slack+r.Wait))
	}
	fmt.Fprintf(d.log, "%8.0f/s  kept %-5v  p50 %v  p99 %v ms  %v us a request  %v cores  %d not done  lag %v ms\n",
		rate, p.kept, p.P50, p.P99, p.CPU, p.Cores, p.NotDone, p.Lag)
	if host.Trouble != "" && !d.warned {
		d.warned = true
		fmt.Fprintln(d.log, host.Trouble)
	}
	if err := context.Cause(ctx); err != nil {
		return p, err
	}
	return p, d.verify(e)
}

// sendWhileHopeful also returns for how long it sent.
func (d *Driver) sendWhileHopeful(
	ctx context.Context, origin time.Time, rate float64, length time.Duration,
) (*check.Evidence, time.Duration) {
	w := d.system.Workload
	ctx, giveUp := context.WithCancel(ctx)
	var late, ended atomic.Int64
	var wg sync.WaitGroup
	sent := length
	wg.Go(func() {
		tooLate, tooMany := hopeless*rate*share(w, w.Routes[0])*length.Seconds(), float64(maxBacklog)
		for _, r := range w.Routes {
			tooMany += rate * share(w, r) * r.Wait.Seconds()
		}
		for synth.Sleep(ctx, 20*time.Millisecond) == nil && time.Since(origin) < length {
			if now := time.Since(origin); float64(late.Load()) > tooLate || rate*now.Seconds()-float64(ended.Load()) > tooMany {
				sent = now
				giveUp()
			}
		}
	})
	e := d.send(ctx, origin, rate, length, func(r *history.Request) {
		if ended.Add(1); r.Route.Index == 0 && r.Due > time.Second && r.Last().Ended-r.Due > limit+r.Route.Wait {
			late.Add(1)
		}
	})
	giveUp()
	wg.Wait()
	return e, sent
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }
