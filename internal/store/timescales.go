package store

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A restore keeps the commits up to one instant. It keeps no later request without an earlier one only if the shards
// passed that instant at the same moment, and a shard that is cut off cannot make sure of that without holding up writes.
// So no commit waits. Each leader measures the timescales of all the store's servers, and commits the list of those that
// its instants agree with. A restore is offered only to instants at which every shard had the same timescale on its list.
//
// Invariant: while a timescale is on the list, every commit's instant is within stillAgrees of it, as far as a round trip can show.

// The durations that are compared with instants are in microseconds.
const (
	// agreementFormat is the first of the rows in which every leader keeps the list.
	agreementFormat = 5
	// A leader begins another timescale when an instant is further than ownStrays from its own.
	ownStrays = 1_000
	// A timescale is listed if it is within agrees of the leader's own, and stays while each instant is within stillAgrees of it.
	agrees, stillAgrees = 4_000, 4_000 + ownStrays
	// A reading whose round trip is longer than slowestReading proves too little, and is ignored.
	slowestReading = 50_000
	// Two hosts' clocks run steadily if they part by no more than one in driftRatio, which allows each the most that NTP slews.
	driftRatio = 1_000
	// A timescale is listed once it has run steadily for steadyFor, and stays for heardWithin after its last reading.
	steadyFor, heardWithin = 200_000, 2_500_000
	// Two readings that are up to bridged apart prove the commits between them. A first one proves those of a timescale that is up to young old.
	bridged, young = 60_000_000, 5_000_000
	// The timescales are read every readEvery, and every listEvery while the leader's own is young. The list grows no more often than that.
	readEvery, listEvery = 1_000_000, 240_000
	// mostListed keeps a list short enough for the name of a file. Every leader prefers the same names.
	mostListed = 16
)

// A timescale is the distance from this host's monotonic clock to a timescale, as far as readings have bounded it.
type timescale struct {
	slow        bool
	least, most int64
}

func (t timescale) ticks(monotonic int64) int64 {
	if t.slow {
		return monotonic / 2
	}
	return monotonic
}

// within reports whether the timescale may be as near as a tolerance to an instant at a moment. The tolerance is in real time.
func (t timescale) within(tolerance int64, instant kv.Instant, monotonic int64) bool {
	offset := int64(instant) - t.ticks(monotonic)
	return t.least-t.ticks(tolerance) <= offset && offset <= t.most+t.ticks(tolerance)
}

// A position is a commit, and the one that came before it.
type position struct{ after, from kv.Instant }

// A measured timescale is one that a leader has read.
type measured struct {
	timescale
	// first and last are the monotonic times of the readings between which it has run steadily.
	first, last int64
	// since is the first commit that it can prove when it is next listed. It is zero if that is yet to come.
	since position
	// proven is the last commit before its last reading. If drifted is set, it has not run steadily since.
	proven  kv.Instant
	drifted bool
}

// timescales is a server's own timescale, and what it knows of the others. The zero value is ready.
type timescales struct {
	mu   sync.Mutex
	name string
	own  timescale
	// Every commit from start on has agreed with the own timescale. That was at the monotonic time started.
	start   position
	started int64
	known   map[string]*measured
	// floor is the slow timescale through the highest instant seen. It keeps the instants moving while they are ahead of the time of day.
	floor int64
	// last is the instant of the last batch. The rest are the monotonic times of that, of the last readings and of the last try to list more.
	last                kv.Instant
	dated, asked, tried int64
}

// read serves kv.OpTimescale.
func (t *timescales) read(context.Context, struct{}) (manage.TimescaleReading, error) {
	before, host, now := monotonicMicros(), kv.InstantOf(time.Now()), monotonicMicros()
	return t.readAt(host, now, now-before), nil
}

// readAt is given the host's clock as it was at most a lag before a monotonic time. A server that dates no commits keeps to that clock.
func (t *timescales) readAt(host kv.Instant, now, lag int64) manage.TimescaleReading {
	t.mu.Lock()
	defer t.mu.Unlock()
	leads := t.dated != 0 && now-t.dated < heardWithin
	strays := t.own.slow || !t.own.within(ownStrays+lag, host, now)
	if t.name == "" || strays && !leads {
		t.begin(host, now, false)
	}
	return manage.TimescaleReading{Name: t.name, Time: kv.Instant(t.own.least + t.own.ticks(now)), Slow: t.own.slow}
}

// begin needs t.mu.
func (t *timescales) begin(instant kv.Instant, monotonic int64, slow bool) {
	t.name, t.own, t.start = strconv.FormatUint(uint64(rand.Uint32()), 36), timescale{slow: slow}, position{}
	t.own.least = int64(instant) - t.own.ticks(monotonic)
	t.own.most = t.own.least
}

// A timescaleReader asks a server to read its timescale.
type timescaleReader func(ctx context.Context, address string) (manage.TimescaleReading, error)

// mustRead reports whether the timescales are due to be read again, which the caller must then see to.
func (t *timescales) mustRead(now int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	every := int64(readEvery)
	if now-t.started < young {
		every = listEvery
	}
	if t.asked != 0 && now-t.asked < every {
		return false
	}
	t.asked = now
	return true
}

// readAll has the timescales of a store's servers read, and does not wait for them.
func (t *timescales) readAll(ctx context.Context, read timescaleReader, shards *kv.Map) {
	for _, i := range shards.Present() {
		for _, address := range shards.Shards[i] {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, askClocksWithin)
				defer cancel()
				sent := monotonicMicros()
				if reading, err := read(ctx, address); err == nil {
					t.note(reading, sent, monotonicMicros())
				}
			}()
		}
	}
}

// note takes a reading that was made between two monotonic times.
func (t *timescales) note(reading manage.TimescaleReading, sent, received int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	bounds := timescale{slow: reading.Slow}
	bounds.least, bounds.most = int64(reading.Time)-bounds.ticks(received), int64(reading.Time)-bounds.ticks(sent)
	if bounds.slow {
		t.floor = max(t.floor, bounds.least)
	}
	m := t.known[reading.Name]
	switch {
	case received-sent > slowestReading || t.known == nil:
	case m == nil || received-m.last > bridged:
		m = &measured{timescale: bounds, first: received, last: received, proven: t.last}
		if received-t.started < young {
			m.since = t.start
		}
		t.known[reading.Name] = m
	case received >= m.last:
		drift := (received-m.last)/driftRatio + 1
		m.least, m.most, m.last = max(m.least-drift, bounds.least), min(m.most+drift, bounds.most), received
		if m.least > m.most {
			m.timescale, m.first, m.since, m.drifted = bounds, received, position{}, true
		} else if !m.drifted {
			m.proven = t.last
		}
	}
}

// least returns the least instant of a batch that is dated at a monotonic time.
func (t *timescales) least(now int64) kv.Instant {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.floor == 0 {
		return 0
	}
	return kv.Instant(t.floor + now/2)
}

// A dating says how a batch got its instant.
type dating struct {
	// The batch's position has its instant, which the clocks alone would have made timeOfDay at the monotonic time now.
	position
	timeOfDay kv.Instant
	now       int64
	// firstOfTerm means that another leader may have made the commit before.
	firstOfTerm bool
}

// agree returns the Agreement that a batch must commit, given the last one. It is the same if nothing has changed.
func (t *timescales) agree(last kv.Agreement, d dating) kv.Agreement {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.follow(d)
	listed := last.Timescales.List()
	if kept, after := t.drop(listed, d); len(kept) < len(listed) {
		return kv.Agreement{At: d.from, After: after, From: d.from, Timescales: kv.TimescalesOf(kept)}
	}
	if t.tried != 0 && d.now-t.tried < listEvery {
		return last
	}
	t.tried = d.now
	names, since := t.add(listed, d)
	if since == (position{}) {
		return last
	}
	// A timescale that gives way to another has held until now, so the list shrinks by an Agreement of its own.
	if slices.Sort(names); len(names) > mostListed {
		names = names[:mostListed]
		if kept := slices.DeleteFunc(slices.Clone(listed), func(name string) bool { return name > names[mostListed-1] }); len(kept) < len(listed) {
			return kv.Agreement{At: d.from, After: d.after, From: d.from, Timescales: kv.TimescalesOf(kept)}
		}
	}
	return kv.Agreement{At: d.from, After: since.after, From: since.from, Timescales: kv.TimescalesOf(names)}
}

// follow keeps the own timescale and the floor true to a batch.
func (t *timescales) follow(d dating) {
	t.last, t.dated, t.floor = d.from, d.now, max(t.floor, int64(d.from)-d.now/2)
	if t.name == "" || !t.own.within(ownStrays, d.from, d.now) {
		t.begin(d.from, d.now, d.from > d.timeOfDay+ownStrays)
	}
	if t.known == nil || d.firstOfTerm {
		t.known = map[string]*measured{}
	}
	if t.start == (position{}) || d.firstOfTerm {
		t.start, t.started = d.position, d.now
		for _, m := range t.known {
			m.since = d.position
		}
	}
	if t.known[t.name] == nil {
		t.known[t.name] = &measured{timescale: t.own, first: d.now - steadyFor, since: t.start}
	}
	own := t.known[t.name]
	own.last, own.proven = max(own.last, d.now), d.from
}

// drop returns the listed timescales that hold for a batch, and the last commit for which all the others did.
// One that has drifted or fallen silent is known to have held only until its last good reading.
func (t *timescales) drop(listed []string, d dating) (kept []string, after kv.Instant) {
	after = d.after
	for _, name := range listed {
		switch m := t.known[name]; {
		case m == nil:
		case m.drifted:
			after = min(after, m.proven)
		case !m.within(stillAgrees, d.from, d.now):
			m.since = position{}
		case d.now-m.last > heardWithin:
			after = min(after, m.proven)
			m.since = position{min(d.after, m.proven), min(d.from, m.proven+1)}
		default:
			kept = append(kept, name)
		}
	}
	return kept, after
}

// add returns the list with those timescales that prove the most commits, and the first of those. That is zero if none can be added.
func (t *timescales) add(listed []string, d dating) (names []string, since position) {
	maps.DeleteFunc(t.known, func(_ string, m *measured) bool { return d.now-m.last > bridged })
	own, added := kv.Instant(t.own.least+t.own.ticks(d.now)), []string(nil)
	for name, m := range t.known {
		agreed := m.slow == t.own.slow && m.within(agrees, own, d.now)
		if !agreed || m.since == (position{}) || slices.Contains(listed, name) {
			m.since = d.position
		}
		if m.drifted { // It is not listed, since the batch has dropped none.
			m.drifted, m.proven = false, d.from
		}
		steady := m.last-m.first >= steadyFor && d.now-m.last <= heardWithin
		wanted := len(listed) < mostListed || name < listed[len(listed)-1]
		switch {
		case !agreed || !steady || !wanted || slices.Contains(listed, name):
		case added == nil || m.since.from < since.from:
			added, since = []string{name}, m.since
		case m.since == since:
			added = append(added, name)
		}
	}
	return append(added, listed...), since
}
