package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// maxInFlight bounds the client's memory. Past it, the schedule waits.
	maxInFlight = 100_000
	// With Probe, one keyed request in raceOneIn is sent to two gateways at once,
	// and one in replayOneIn is sent again within replayWithin of its end.
	raceOneIn    = 20
	replayOneIn  = 20
	replayWithin = 15 * time.Second
	hopEvery     = 10 * time.Millisecond
	inquireEvery = time.Second
)

// Traffic is one client host's part of a workload's traffic.
type Traffic struct {
	// Rate is this host's requests a second at load 1.
	Rate float64
	// Seed and Share choose the arrivals.
	Seed  uint64
	Share int
	// Run starts every ID, and must not have been used on the cluster before.
	Run string
	// KeyBase is added to every key.
	KeyBase int64
	// Probe races and replays a sample of the keyed requests.
	Probe bool
	// Inquire finds out how a request ends that was still running when its client gave up.
	Inquire bool
	// Hoppers is the number of extra clients that send one request after another,
	// each to a different gateway. Their order needs no clock.
	Hoppers int
	// Portion, if set, is told this host's strain now and then, and returns the multiple of Rate that it should send.
	Portion func(ctx context.Context, strain float64) (float64, error) `json:"-"`
}

// Send sends the traffic from the client's Origin, and returns when every request
// has ended. It passes each to record, from many goroutines. The error says that
// this host could not do its part.
func (c *Client) Send(ctx context.Context, w *workload.Workload, t Traffic, record func(*history.Request)) error {
	var wg sync.WaitGroup
	scheduled, ended := context.WithDeadline(ctx, c.Origin.Add(w.Duration()))
	defer ended()
	prefix := t.Run + "-" + strconv.Itoa(t.Share) + "-"
	for i := range t.Hoppers {
		wg.Go(func() { c.hop(scheduled, w, t.KeyBase, fmt.Sprintf("%shop%d-", prefix, i), record) })
	}
	if w.StrikesZones() {
		for _, g := range c.gateways {
			wg.Go(func() { c.checkHealth(scheduled, g) })
		}
	}
	var share portion
	if t.Portion != nil {
		wg.Go(func() { share.follow(scheduled, readSteal, t.Portion) })
	}
	slots, count := make(chan struct{}, maxInFlight), 0
	for a := range arrivals(w, func() float64 { return t.Rate * share.get() }, rand.New(rand.NewPCG(t.Seed, uint64(t.Share)))) {
		if !sleep(ctx, a.due-c.now()) {
			break
		}
		count++
		r := &history.Request{ID: prefix + strconv.Itoa(count), Route: a.route, Key: t.KeyBase + a.key, Due: a.due}
		r.Customer, r.InCrowd = w.Customer(a.key, a.crowd), a.crowd != nil
		r.MayBeShed = r.InCrowd || w.MayShed(a.route, a.due)
		slots <- struct{}{}
		wg.Go(func() {
			if t.Probe && r.Route.Keyed && !r.InCrowd {
				c.doAndProbe(ctx, scheduled, r)
			} else {
				c.do(ctx, r, c.pick(nil))
			}
			share.noteLag(r.Attempts[0].Sent - r.Due)
			if t.Inquire {
				c.inquire(ctx, r)
			}
			record(r)
			<-slots
		})
	}
	sleep(ctx, w.Duration()-c.now())
	wg.Wait()
	if n := c.starved.Load(); n > 0 {
		return fmt.Errorf("%d connects failed for lack of descriptors or ports on the client's host", n)
	}
	return nil
}

// doAndProbe is do, with a race and a replay for a sample. The end of scheduled
// brings the replay forward.
func (c *Client) doAndProbe(ctx, scheduled context.Context, r *history.Request) {
	first := c.pick(nil)
	var rival chan history.Attempt
	if rand.N(raceOneIn) == 0 {
		rival = make(chan history.Attempt, 1)
		go func() { rival <- c.probe(r, c.pick(first)) }()
	}
	c.do(ctx, r, first)
	last := *r.Last()
	if rival != nil {
		r.Attempts = append(r.Attempts, <-rival)
	}
	// The rare outcomes are the likeliest to flip, so all of them are replayed.
	if last.Outcome == history.Failed || last.Outcome == history.Aborted || last.Outcome == history.Unknown ||
		last.Outcome == history.Done && (len(r.Attempts) > 1 || rand.N(replayOneIn) == 0) {
		if rand.N(2) == 0 {
			sleep(scheduled, rand.N(replayWithin))
		}
		r.Attempts = append(r.Attempts, c.probe(r, c.pick(first)))
	}
}

// inquire probes a request that was left running, until a replay gives its cause
// or its route's deadline has surely passed. It stays not done, whatever is found.
func (c *Client) inquire(ctx context.Context, r *history.Request) {
	first := slices.IndexFunc(r.Attempts, func(a history.Attempt) bool { return a.Outcome == history.Running })
	if last := r.Last(); first < 0 || last.Status != 0 && last.Outcome != history.Running && last.Outcome != history.Refused {
		return
	}
	for deadline := r.Attempts[first].Ended + r.Route.Wait + RetryFor; c.now() < deadline && sleep(ctx, inquireEvery); {
		a := c.probe(r, c.pick(nil))
		if r.Attempts = append(r.Attempts, a); a.Version != 0 || a.Original != 0 {
			return
		}
	}
}

func (c *Client) probe(r *history.Request, g *gateway) history.Attempt {
	a := c.attempt(r, g)
	a.Probe = true
	return a
}

// hop uses the route that waits least, to cross a cut as closely as it can.
func (c *Client) hop(ctx context.Context, w *workload.Workload, keyBase int64, prefix string, record func(*history.Request)) {
	route := w.Routes[0]
	for _, r := range w.Routes {
		if r.Wait < route.Wait || r.Wait == route.Wait && route.Keyed && !r.Keyed {
			route = r
		}
	}
	var g *gateway
	for n, next := 0, time.Duration(0); sleep(ctx, next-c.now()); n++ {
		g = c.pick(g)
		r := &history.Request{ID: prefix + strconv.Itoa(n), Route: route, Key: keyBase + rand.N(w.Traffic.Keys), Due: c.now()}
		r.Attempts = append(r.Attempts, c.probe(r, g))
		record(r)
		next = r.Due + hopEvery
	}
}
