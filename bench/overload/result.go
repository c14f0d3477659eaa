package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/local"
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
}

func newResult(w *workload.Workload, best float64) *result {
	from := workload.Seconds(w.Traffic.Phases[0].Seconds)
	return &result{best: best, from: from, until: from + workload.Seconds(w.Traffic.Phases[1].Seconds), seconds: map[int]*second{}}
}

func (r *result) add(request *history.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range request.Attempts {
		at := int(a.Ended / time.Second)
		if r.seconds[at] == nil {
			r.seconds[at] = new(second)
		}
		switch s := r.seconds[at]; {
		case a.Answered():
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

// watch samples the cluster's memory and the gateways' health, until stop is called.
func (r *result) watch(ctx context.Context, gateways []string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			r.peakRSS = max(r.peakRSS, clusterRSS())
			for _, url := range gateways {
				if unleased(ctx, url) {
					r.unleased++
				}
			}
		}
	})
	return func() { cancel(); wg.Wait() }
}

func clusterRSS() (bytes int) {
	for _, pid := range local.Tree(os.Getpid())[1:] {
		if process, err := procfs.NewProc(pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				bytes += stat.ResidentMemory()
			}
		}
	}
	return bytes
}

// unleased reports whether a gateway says that it admits nothing.
func unleased(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+gateway.HealthPath, nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusServiceUnavailable
}

func (r *result) sum(from, until time.Duration) (all second) {
	for at, s := range r.seconds {
		if t := time.Duration(at) * time.Second; t >= from && t < until {
			all = second{all.refused + s.refused, all.lost + s.lost, append(all.latencies, s.latencies...)}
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
		fmt.Printf("%2d s: %5d done, %5d refused, %5d lost, p50 %5d ms, p99 %5d ms\n",
			at, len(s.latencies), s.refused, s.lost, s.percentile(50), s.percentile(99))
	}
}

// String gives the rate over the whole overload, and latencies in its second half.
func (r *result) String() string {
	all, over, late := r.sum(0, history.Never), r.sum(r.from, r.until), r.sum((r.from+r.until)/2, r.until)
	return fmt.Sprintf("best %.0f/s, kept %.0f%%, p50 %d p90 %d p99 %d ms, worst %d ms, refused %d, lost %d, RSS %d MiB, unleased %d, recovery %.1f s, prompt after 2 s %.0f%%",
		r.best, 100*float64(len(over.latencies))/(r.until-r.from).Seconds()/r.best, late.percentile(50), late.percentile(90), late.percentile(99),
		all.percentile(100), all.refused, all.lost, r.peakRSS>>20, r.unleased, max(r.lastBad-r.until, 0).Seconds(),
		100*float64(r.promptAfter)/float64(r.after))
}
