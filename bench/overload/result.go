package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

// prompt is the latency, less the route's own sleep, of a cluster that has recovered.
const prompt = 500 * time.Millisecond

// grace is how long after the load falls the cluster should have recovered.
const grace = 2 * time.Second

// result sums up a run. The overload lasts from one time until another.
type result struct {
	best        float64
	from, until time.Duration

	mu      sync.Mutex
	seconds map[int]*second
	lastBad time.Duration // when the last request was due that was not answered promptly
	// Of the requests that were due once the cluster should have recovered.
	after, promptAfter int
	peakRSS            int
	unleased           int // health checks that said so
}

// second counts attempts by when they ended. Latencies are of the answered ones.
type second struct {
	refused, lost int // lost are neither answered nor refused
	latencies     []time.Duration
	keyed         int // of the answered ones
	cpu           usage
}

func newResult(w *workload.Workload, best float64) *result {
	from := workload.Seconds(w.Traffic.Phases[0].Seconds)
	return &result{best: best, from: from, until: from + workload.Seconds(w.Traffic.Phases[1].Seconds), seconds: map[int]*second{}}
}

// second is called with mu held.
func (r *result) second(t time.Duration) *second {
	at := int(t / time.Second)
	if r.seconds[at] == nil {
		r.seconds[at] = new(second)
	}
	return r.seconds[at]
}

func (r *result) add(request *history.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range request.Attempts {
		switch s := r.second(a.Ended); {
		case a.Answered():
			if request.Route.Keyed {
				s.keyed++
			}
			s.latencies = append(s.latencies, a.Ended-a.Sent-request.Route.Wait)
		case a.Outcome == history.Refused:
			s.refused++
		default:
			s.lost++
		}
	}
	last := request.Last()
	good := last.Answered() && last.Ended-request.Due-request.Route.Wait <= prompt
	if !good {
		r.lastBad = max(r.lastBad, request.Due)
	}
	if request.Due >= r.until+grace {
		if r.after++; good {
			r.promptAfter++
		}
	}
}

func (r *result) sum(from, until time.Duration) (all second) {
	for at, s := range r.seconds {
		if t := time.Duration(at) * time.Second; t >= from && t < until {
			all = second{all.refused + s.refused, all.lost + s.lost, append(all.latencies, s.latencies...), all.keyed + s.keyed, all.cpu.plus(s.cpu, 1)}
		}
	}
	slices.Sort(all.latencies)
	return all
}

func (s second) percentile(p int) int64 {
	if len(s.latencies) == 0 {
		return -1
	}
	return s.latencies[(len(s.latencies)-1)*p/100].Milliseconds()
}

func (r *result) printSeconds() {
	for at := range len(r.seconds) {
		s := r.sum(time.Duration(at)*time.Second, time.Duration(at+1)*time.Second)
		fmt.Printf("%2d s: %5d done (%4d keyed), %5d refused, %5d lost, p50 %4d ms, p99 %4d ms; CPU %v\n",
			at, len(s.latencies), s.keyed, s.refused, s.lost, s.percentile(50), s.percentile(99), s.cpu)
	}
}

// String gives the rate over the whole overload, and latencies in its second half.
func (r *result) String() string {
	all, over, late := r.sum(0, history.Never), r.sum(r.from, r.until), r.sum((r.from+r.until)/2, r.until)
	return fmt.Sprintf("best %.0f/s, kept %.0f%%, p50 %d p90 %d p99 %d ms, worst %d ms, refused %d, lost %d, RSS %d MiB, unleased %d, recovery %.1f s, prompt after 2 s %.0f%%, CPU %v",
		r.best, 100*float64(len(over.latencies))/(r.until-r.from).Seconds()/r.best, late.percentile(50), late.percentile(90), late.percentile(99),
		all.percentile(100), all.refused, all.lost, r.peakRSS>>20, r.unleased, max(r.lastBad-r.until, 0).Seconds(),
		100*float64(r.promptAfter)/float64(r.after), over.cpu)
}
