package judge

import (
	"cmp"
	"regexp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	slotLength = 500 * time.Millisecond
	// memory is how many slots are kept of each route, unless its version awaits a verdict. Only
	// those with requests count, so a rare route is remembered for longer than a busy one.
	memory = 120
	// backlogLasts is how long a machine's word on its waiting requests holds, if it says no more.
	backlogLasts = 10 * time.Second
	// longPoll is a wait that no client of an ordinary route puts up with often.
	longPoll = 5 * time.Second
	// mostSignals bounds the names that a version's processes can make the leader keep.
	mostSignals = 100
)

// slot numbers the periods of slotLength on the leader's clock.
type slot int64

func slotOf(t clock.Time) slot         { return slot(time.Duration(t) / slotLength) }
func slotsIn(d time.Duration) slot     { return slot(d / slotLength) }
func (s slot) time() clock.Time        { return clock.Time(time.Duration(s) * slotLength) }
func (s slot) duration() time.Duration { return time.Duration(s) * slotLength }

// timeline holds a value for some slots, oldest first.
type timeline[T any] []timed[T]

type timed[T any] struct {
	slot  slot
	value T
}

func (t timeline[T]) find(s slot) (int, bool) {
	return slices.BinarySearchFunc(t, s, func(each timed[T], s slot) int { return cmp.Compare(each.slot, s) })
}

// at returns a slot's value, which it adds if there is none.
func (t *timeline[T]) at(s slot) *T {
	i, found := t.find(s)
	if !found {
		*t = slices.Insert(*t, i, timed[T]{slot: s})
	}
	return &(*t)[i].value
}

// between returns the slots from one up to, but without, another.
func (t timeline[T]) between(from, to slot) timeline[T] {
	first, _ := t.find(from)
	end, _ := t.find(max(from, to))
	return t[first:end]
}

func (t timeline[T]) last(n int) timeline[T] { return t[max(len(t)-n, 0):] }

// Requests accounts for some requests. Those that have not ended are Overdue, or else Waiting.
type Requests struct {
	Ended            control.Tally
	Waiting, Overdue uint64
}

func (r *Requests) add(other *Requests) {
	r.Ended.Add(&other.Ended)
	r.Waiting += other.Waiting
	r.Overdue += other.Overdue
}

func (r Requests) arrived() uint64 { return r.Waiting + r.Overdue + r.Ended.Requests() }

func sum(t timeline[Requests]) (all Requests) {
	for i := range t {
		all.add(&t[i].value)
	}
	return all
}

// record is the traffic of one version.
type record struct {
	// routes is keyed by routeKey.
	routes map[string]*route
	// waiting holds each machine's latest word on the requests that have not ended.
	waiting map[string]backlog
	// work is by the time of the reports.
	work timeline[Work]
	// costs is by their time too. Its routes have these patterns.
	costs    timeline[costs]
	patterns []string
}

type route struct {
	pattern string
	// ended is by the time of arrival. For a version that is watched, byMachine holds the same by gateway.
	ended     timeline[Requests]
	byMachine map[string]*control.Tally
	// abandoned counts the requests that their clients gave up, and polls those of them that had waited for longPoll.
	abandoned, polls uint64
}

type backlog struct {
	reported clock.Time
	cohorts  []waiters
}

type waiters struct {
	route *route
	slot  slot
	count uint64
	age   time.Duration
}

var wildcardName = regexp.MustCompile(`\{[^$.{}]+`)

// routeKey is the same for two patterns that differ only in the names of their wildcards.
func routeKey(pattern string) string { return wildcardName.ReplaceAllLiteralString(pattern, "{") }

// SameRoute reports whether two patterns match the same requests.
func SameRoute(a, b string) bool { return routeKey(a) == routeKey(b) }

func (r *record) add(now clock.Time, machine string, version control.Version, report control.Report, watched bool) {
	waiting := backlog{reported: now}
	for _, profile := range report.Profiles {
		if profile.Version != version {
			continue
		}
		for _, account := range profile.Accounts {
			route := r.route(account.Pattern)
			for _, c := range account.Cohorts {
				arrival := slotOf(now.Add(-max(c.Oldest, 0)))
				route.ended.at(arrival).Ended.Add(&c.Ended)
				route.abandoned += c.Ended.Count[control.Abandoned]
				if c.Youngest >= longPoll {
					route.polls += c.Ended.Count[control.Abandoned]
				}
				if c.Waiting > 0 {
					waiting.cohorts = append(waiting.cohorts, waiters{route, arrival, c.Waiting, c.Youngest})
				}
				if watched {
					route.byMachine[machine] = cmp.Or(route.byMachine[machine], new(control.Tally))
					route.byMachine[machine].Add(&c.Ended)
				}
			}
		}
	}
	r.waiting[machine] = waiting
	if waiting.cohorts == nil {
		delete(r.waiting, machine)
	}
}

func (r *record) route(pattern string) *route {
	key := routeKey(pattern)
	if r.routes[key] == nil {
		r.routes[key] = &route{pattern: pattern, byMachine: map[string]*control.Tally{}}
	}
	return r.routes[key]
}

func (r *record) trim() {
	r.work, r.costs = r.work.last(memory), r.costs.last(periodsKept)
	for _, route := range r.routes {
		route.ended = route.ended.last(memory)
	}
}

// ledger is a route's whole account at one moment.
type ledger struct {
	*route
	slots timeline[Requests]
	// patience is the age at which a request is overdue, and overdue counts those by gateway.
	patience time.Duration
	overdue  map[string]uint64
}

// ledgers joins the requests that have ended with those that have not, by routeKey.
func (r *record) ledgers(now clock.Time, patience func(key string, ended Requests) time.Duration) map[string]*ledger {
	byKey, byRoute := map[string]*ledger{}, map[*route]*ledger{}
	for key, route := range r.routes {
		l := &ledger{route, slices.Clone(route.ended), patience(key, sum(route.ended)), map[string]uint64{}}
		byKey[key], byRoute[route] = l, l
	}
	for machine, waiting := range r.waiting {
		if now.Sub(waiting.reported) > backlogLasts {
			continue
		}
		for _, w := range waiting.cohorts {
			l := byRoute[w.route]
			if w.age < l.patience {
				l.slots.at(w.slot).Waiting += w.count
				continue
			}
			l.slots.at(w.slot).Overdue += w.count
			l.overdue[machine] += w.count
		}
	}
	return byKey
}

// Work adds up reports on a version. Its times are in seconds.
type Work struct {
	// Elapsed is the machines' time, CPU what their nodes and processes used in it, and Busy
	// the part of it in which their cores were not idle.
	Elapsed, CPU, Busy float64
	// Ran counts the requests that have ended, except the Shed. Queued adds up the waits of the Timed.
	Ran, Shed, Answered, Timed, Queued float64
	Signals                            map[string]float64
}

func (w *Work) add(other Work) {
	w.Elapsed, w.CPU, w.Busy = w.Elapsed+other.Elapsed, w.CPU+other.CPU, w.Busy+other.Busy
	w.Ran, w.Timed, w.Queued = w.Ran+other.Ran, w.Timed+other.Timed, w.Queued+other.Queued
	w.Answered, w.Shed = w.Answered+other.Answered, w.Shed+other.Shed
	for name, n := range other.Signals {
		w.signal(name, n)
	}
}

func (w *Work) signal(name string, n float64) {
	if w.Signals == nil {
		w.Signals = map[string]float64{}
	}
	if len(w.Signals) < mostSignals || w.Signals[name] > 0 {
		w.Signals[name] += n
	}
}

func total(t timeline[Work]) (all Work) {
	for _, each := range t {
		all.add(each.value)
	}
	return all
}

func (r *record) addWork(now clock.Time, version control.Version, report control.Report) {
	elapsed := report.Elapsed.Seconds()
	work := r.work.at(slotOf(now))
	work.add(Work{Elapsed: elapsed, CPU: report.OwnCPU.Seconds(), Busy: float64(report.Busy) * elapsed})
	for _, profile := range report.Profiles {
		if profile.Version != version {
			continue
		}
		for _, signal := range profile.Signals {
			work.signal(signal.Name, float64(signal.Count))
		}
		for _, account := range profile.Accounts {
			for _, c := range account.Cohorts {
				ran := Requests{Ended: c.Ended}.arrived() - c.Ended.Count[control.Shed]
				work.Shed += float64(c.Ended.Count[control.Shed])
				work.add(Work{Ran: float64(ran), Answered: float64(c.Ended.Count[control.Answered]), Timed: float64(c.Ended.Timed), Queued: c.Ended.Queued})
			}
		}
	}
}
