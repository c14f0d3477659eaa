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
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/store/scratch"
)

const (
	// MaxAge bounds how old the data is that a copy is given, since a module may cache that.
	MaxAge = 10 * time.Second
	// The limits on the samples that are kept, for each route and for all.
	maxKept      = 400
	maxKeptBytes = 16 << 20
	// maxRunning bounds the samples whose copies are under way.
	maxRunning = 256
	// The copies of a request that took slowRequest start before others, so that they do not end long after them.
	slowRequest = 250 * time.Millisecond
	// maxNames bounds the fields, and the causes, that are tallied for a route.
	maxNames = 32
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
}

type keptSample struct {
	gateway.Sample
	at time.Time
}

func (s keptSample) size() int { return len(s.Request) + len(s.Undo) }

// Follow takes the orders for the version that is starting. With none, it ends the copies and forgets the samples.
func (m *Mirror) Follow(version control.Version, orders *control.Mirror) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if w := m.watch; w != nil && (orders == nil || version != w.version || orders.Serving != w.orders.Serving || len(orders.OneIn) != len(w.routes)) {
		m.Gateway.Sample(0, nil, nil)
		w.end()
		m.watch = nil
	}
	if orders == nil {
		return
	}
	if m.watch == nil {
		ctx, end := context.WithCancel(context.Background())
		m.watch = &watch{Mirror: m, version: version, began: time.Now(), end: end, routes: make([]routeWatch, len(orders.OneIn))}
		go m.watch.run(ctx)
	}
	m.watch.orders = orders
	m.Gateway.Sample(orders.Serving, orders.OneIn, m.watch.keep)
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
		whole.Routes = append(whole.Routes, tally)
	}
	return whole, true
}

func (w *watch) keep(sample gateway.Sample) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r, kept := &w.routes[sample.Route], keptSample{sample, time.Now()}
	r.tally.Requests += int(w.orders.OneIn[sample.Route])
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
	for len(r.kept) > 0 && (len(r.kept) > few || w.orders.OneIn[route] == 0 || time.Since(r.kept[0].at) > MaxAge) {
		w.keptBytes -= r.kept[0].size()
		r.kept[0], r.kept = keptSample{}, r.kept[1:]
	}
}

func (w *watch) run(ctx context.Context) {
	for next := time.Now(); ctx.Err() == nil; {
		news := w.news.Next()
		gap := w.startOne(ctx)
		if gap == 0 {
			sleep.AtMost(ctx, 100*time.Millisecond, news)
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
	var expected []string
	if route < len(w.orders.Expected) {
		expected = w.orders.Expected[route]
	}
	go w.try(ctx, sample.Sample, Target{w.Gateway, w.orders.Serving}, expected)
	return w.orders.Gap
}

// nextRoute gives the turn to the next route whose latest sample took at least so long. It returns -1 if there is none.
func (w *watch) nextRoute(took time.Duration) int {
	for i := range w.routes {
		route := (w.turn + 1 + i) % len(w.routes)
		w.prune(route, maxKept)
		if kept := w.routes[route].kept; len(kept) > 0 && kept[len(kept)-1].Took >= took {
			w.turn = route
			return route
		}
	}
	return -1
}

// A sample on which the new version differs gets up to so many rounds. Noise does not repeat, and a cache is cold only once.
const maxRounds = 4

// try runs a sample's rounds. It tallies each as it ends, since those of a slow request would together outlast the watch.
func (w *watch) try(ctx context.Context, sample gateway.Sample, old Target, expected []string) {
	tally := &w.routes[sample.Route].tally
	snapshot := scratch.NewSnapshot(w.Source, sample.Undo, sample.Failed)
	var rounds []Round
	for again := true; again; {
		round, stopped := Run(ctx, sample, snapshot, [3]Target{old, {w.Gateway, w.version}, old}, expected)
		again = stopped == "" && (len(round.Differed) > 0 || round.slow) && len(rounds)+1 < maxRounds
		w.mu.Lock()
		if len(rounds) == 0 {
			tally.Running--
		} else {
			tally.Repeating--
		}
		switch {
		case stopped == "":
			addRound(tally, rounds, round)
		case len(rounds) > 0:
		case stopped == scratch.Fault:
			tally.Faults++
		default:
			update(&tally.Stopped, string(stopped), func(n *int) { *n++ })
		}
		if rounds = append(rounds, round); again {
			tally.Repeating++
		} else {
			w.running--
		}
		w.mu.Unlock()
	}
	w.news.Ring()
}

// addRound counts a round of a sample, given the earlier ones.
func addRound(tally *control.RouteTally, earlier []Round, round Round) {
	if len(earlier) == 0 {
		tally.Compared++
	}
	if round.slow && len(earlier) == maxRounds-1 && !slices.ContainsFunc(earlier, func(r Round) bool { return !r.slow }) {
		tally.Slow, tally.OldTime, tally.NewTime = tally.Slow+1, tally.OldTime+round.oldTime, tally.NewTime+round.newTime
	}
	// Any process may be lost or paused once, whatever its version.
	if len(earlier) == 0 && round.unanswered {
		return
	}
	if len(earlier) > 0 && earlier[0].unanswered {
		earlier = earlier[1:]
	}
	fields := map[string]control.FieldTally{}
	for _, name := range withAny(round.Differed) {
		field := control.FieldTally{Differed: 1, Example: round.id}
		if !slices.ContainsFunc(earlier, func(r Round) bool { return slices.Contains(withAny(r.Differed), name) }) {
			field.Samples = 1
		}
		fields[name] = field
	}
	for _, name := range withAny(round.noise) {
		fields[name] = fields[name].Add(control.FieldTally{Noise: 1})
	}
	for _, name := range round.added {
		fields[name] = control.FieldTally{Added: true}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		field := fields[name]
		// Names that have only been noise or added may come from the data, and must leave room for those that differ.
		if _, known := tally.Fields[name]; known || field.Differed > 0 || name == control.AnyField || len(tally.Fields) < maxNames/2 {
			update(&tally.Fields, name, func(sum *control.FieldTally) { *sum = sum.Add(field) })
		}
	}
}

func withAny(names []string) []string {
	if len(names) == 0 {
		return nil
	}
	return append(slices.Clip(names), control.AnyField)
}

// update changes a map's value, unless the name is new and the map is full.
func update[T any](values *map[string]T, name string, change func(*T)) {
	if *values == nil {
		*values = map[string]T{}
	}
	if value, known := (*values)[name]; known || len(*values) < maxNames {
		change(&value)
		(*values)[name] = value
	}
}
