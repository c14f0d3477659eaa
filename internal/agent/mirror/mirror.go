// Package mirror tries a version that is starting on copies of the requests that another serves.
//
// A node keeps samples of its gateway's requests. It runs each as three copies in turn: on the old version, on the
// new one, and on the old again. All three start from one scratch.Snapshot. A field in which the old copies
// disagree is noise, such as a random ID or a time. One in which the new copy alone differs counts against its version.
//
// Bodies and records stay in the node's memory. The manager is told only a control.MirrorTally, and gives the verdict.
package mirror

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/store/scratch"
)

const (
	// maxWait bounds how long a sample is kept.
	maxWait = 10 * time.Second
	// The limits on the samples that are kept, for each route and for all.
	maxKept      = 400
	maxKeptBytes = 16 << 20
	// maxRunning bounds the samples whose copies are under way.
	maxRunning = 256
	// No more samples of a route start while maxOverdue of its copies are overdue.
	maxOverdue = 10
	// idleCheck is how often it looks for a sample that may start, while none may.
	idleCheck = 100 * time.Millisecond
	// The copies of a request that took slowRequest start before others, so that they do not end long after them.
	slowRequest = 250 * time.Millisecond
)

// Gateway is the part of a gateway.Gateway that a Mirror uses.
type Gateway interface {
	Copier
	Sample(version control.Version, oneIn []uint32, keep func(gateway.Sample))
	Queueing() bool
}

// Mirror follows one node's orders. Set its exported fields before use.
type Mirror struct {
	Gateway Gateway
	Source  scratch.Source

	mu sync.Mutex
	// watch is nil unless the orders ask for one.
	watch *watch
}

// A watch is the trying of one version.
type watch struct {
	*Mirror
	version control.Version
	began   time.Time
	end     context.CancelFunc
	news    sleep.Bell

	// Mirror.mu guards the rest.
	orders    *control.Mirror
	routes    []routeWatch
	keptBytes int
	running   int
	// turn is the route whose sample ran last.
	turn int
}

type routeWatch struct {
	tally control.RouteTally
	// kept has the oldest first.
	kept []keptSample
	// paidUntil is when the CPU that its copies may use will have covered those that have begun.
	paidUntil time.Time
}

type keptSample struct {
	gateway.Sample
	until time.Time
}

func (s keptSample) size() int { return len(s.Request) + len(s.Undo) }

// Follow takes the orders for the version that is starting. With none, it ends the copies and forgets the samples.
func (m *Mirror) Follow(version control.Version, orders *control.Mirror) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if w := m.watch; w != nil && (orders == nil || version != w.version || orders.Serving != w.orders.Serving || len(orders.Routes) != len(w.routes)) {
		m.Gateway.Sample(0, nil, nil)
		w.end()
		m.watch = nil
	}
	if orders == nil {
		return
	}
	if m.watch == nil {
		ctx, end := context.WithCancel(context.Background())
		m.watch = &watch{Mirror: m, version: version, began: time.Now(), end: end, routes: make([]routeWatch, len(orders.Routes))}
		go m.watch.run(ctx)
	}
	m.watch.orders = orders
	var oneIn []uint32
	for _, route := range orders.Routes {
		oneIn = append(oneIn, route.OneIn)
	}
	m.Gateway.Sample(orders.Serving, oneIn, m.watch.keep)
	m.watch.news.Ring()
}

// Tally returns what the copies have shown so far, unless none are ordered.
func (m *Mirror) Tally() (_ control.MirrorTally, ordered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.watch
	if w == nil {
		return control.MirrorTally{}, false
	}
	whole := control.MirrorTally{Version: w.version, Elapsed: time.Since(w.began)}
	for i := range w.routes {
		r := &w.routes[i]
		w.prune(i, maxKept)
		tally := r.tally
		tally.Waiting, tally.Stopped, tally.Fields = len(r.kept)+tally.Running, maps.Clone(tally.Stopped), maps.Clone(tally.Fields)
		tally.Partly, tally.PassedOver = maps.Clone(tally.Partly), maps.Clone(tally.PassedOver)
		whole.Routes = append(whole.Routes, tally)
	}
	return whole, true
}

func (w *watch) keep(sample gateway.Sample) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r, wait := &w.routes[sample.Route], maxWait
	if sample.PassedOver != "" {
		countCause(&r.tally.PassedOver, sample.PassedOver)
		return
	}
	if len(sample.Undo) > 0 { // The request and its three copies should end before what it replaced is too old.
		wait = max(scratch.MaxAge-4*sample.Took-time.Second, time.Second)
	}
	kept := keptSample{sample, time.Now().Add(wait)}
	r.tally.Requests += int(w.orders.Routes[sample.Route].OneIn)
	if w.prune(sample.Route, maxKept-1); w.keptBytes+kept.size() <= maxKeptBytes {
		r.kept, w.keptBytes = append(r.kept, kept), w.keptBytes+kept.size()
	}
	if w.orders.Gap > 0 {
		w.news.Ring()
	}
}

// prune forgets a route's samples that are too old or not wanted, and all but the latest few. The caller holds mu.
func (w *watch) prune(route, few int) {
	r := &w.routes[route]
	for len(r.kept) > 0 && (len(r.kept) > few || w.orders.Routes[route].OneIn == 0 || time.Now().After(r.kept[0].until)) {
		w.keptBytes -= r.kept[0].size()
		r.kept[0], r.kept = keptSample{}, r.kept[1:]
	}
}

func (w *watch) run(ctx context.Context) {
	for next := time.Now(); ctx.Err() == nil; {
		news := w.news.Next()
		gap := w.startOne(ctx)
		if gap == 0 {
			sleep.AtMost(ctx, idleCheck, news)
			next = time.Now()
			continue
		}
		next = next.Add(gap) // A late timer does not slow the pace.
		sleep.For(ctx, max(time.Until(next), gap/2))
	}
}

// startOne starts the latest sample of the next route that has one. It returns the time until the next may start, or 0 if it has started none.
func (w *watch) startOne(ctx context.Context) (gap time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.orders.Gap == 0 || w.running == maxRunning || w.Gateway.Queueing() {
		return 0
	}
	route := -1
	if w.running < maxRunning/2 {
		route = w.nextRoute(slowRequest)
	}
	if route < 0 {
		route = w.nextRoute(0)
	}
	if route < 0 {
		return 0
	}
	r := &w.routes[route]
	last := len(r.kept) - 1
	sample := r.kept[last]
	r.kept, w.keptBytes = slices.Delete(r.kept, last, last+1), w.keptBytes-sample.size()
	r.tally.Running++
	w.running++
	old := Target{w.Gateway, w.orders.Serving}
	go w.try(ctx, sample.Sample, &Trial{
		Targets: [3]Target{old, {w.Gateway, w.version}, old}, Source: w.Source,
		Barred: w.orders.Barred, Expected: w.orders.Routes[route].Expected, Stored: w.orders.Stored,
		Overdue: func(change int) {
			w.mu.Lock()
			defer w.mu.Unlock()
			r.tally.Overdue += change
		},
	})
	w.charge(sample.Sample)
	return w.orders.Gap
}

// nextRoute gives the turn to the next route that may start a sample, and whose latest took at least so long. It returns -1 if there is none.
func (w *watch) nextRoute(took time.Duration) int {
	for i := range w.routes {
		route := (w.turn + 1 + i) % len(w.routes)
		r := &w.routes[route]
		if w.prune(route, maxKept); len(r.kept) == 0 || r.tally.Overdue >= maxOverdue {
			continue
		}
		latest := r.kept[len(r.kept)-1].Sample
		if r.paidUntil.IsZero() { // The gateways must not all begin at once.
			r.paidUntil = time.Now().Add(rand.N(w.cost(latest) + 1))
		}
		if latest.Took >= took && time.Until(r.paidUntil) <= idleCheck {
			w.turn = route
			return route
		}
	}
	return -1
}

// cost is how long spare CPU takes to cover a round. Each of its three copies computes for no longer than the request took.
func (w *watch) cost(sample gateway.Sample) time.Duration {
	gap := w.orders.Routes[sample.Route].Gap
	if w.orders.Cores > 0 {
		return min(gap, time.Duration(float64(3*sample.Took)/w.orders.Cores))
	}
	return gap
}

// charge is for each round that begins. The caller holds mu.
func (w *watch) charge(sample gateway.Sample) {
	r := &w.routes[sample.Route]
	r.paidUntil = time.Now().Add(max(time.Until(r.paidUntil), 0) + w.cost(sample))
}

// try runs a sample's rounds. It tallies each as it ends, since those of a slow request would together outlast the watch.
func (w *watch) try(ctx context.Context, sample gateway.Sample, trial *Trial) {
	counting := sampleTally{RouteTally: &w.routes[sample.Route].tally}
	for again := true; again; {
		round, stopped := trial.Run(ctx, sample)
		w.mu.Lock()
		if again = counting.add(round, stopped, w.orders.Running()); again {
			w.charge(sample)
		} else {
			w.running--
		}
		w.mu.Unlock()
	}
	w.news.Ring()
}
