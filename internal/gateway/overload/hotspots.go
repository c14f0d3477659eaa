package overload

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// probation is how long all of a trait's requests must be singled out. Those that
	// a stall held up end sooner than this after one another.
	probation = 500 * time.Millisecond
	// traitRetention is how long a trait is watched after the last sign of its queue.
	traitRetention = 10 * time.Second

	// A detail gets a line only once its queue has grown by leastRise, over leastRisers requests that came across leastRise too.
	leastRise, leastRisers = 500 * time.Millisecond, 8

	maxTraits   = 8 // of one URL
	maxSuspects = 1024
)

// hotspots gives a line of their own to the requests for a key whose owner is
// saturated. They are too few to limit the route, and limiting it would refuse many
// for the sake of few.
//
// A gateway does not know what keys a request will use, but they tend to follow from
// its URL. So it watches traits: the path, and each parameter of the query. A request
// is singled out if it met a long queue while a later one did not, and then the traits
// in which the two differ are suspects. Any other request clears its own.
//
// A key may also be in a header or the body, so a request's details are traits too. They tell apart many kinds of
// request that always wait long for the store, such as one customer's imports. So their queue must also be seen to grow, or to end in aborts.
//
// A key that is most of its route does get the route limited. It is then found by a census (census.go).
type hotspots struct {
	newest   visit               // of the requests that have ended, the last to begin
	suspects map[uint64]*suspect // by the hash of a trait; nil while all is well
	until    clock.Time          // when the last of them is forgotten
	census   *census             // nil until the route's line has had waiters
}

// visit is a request that has ended.
type visit struct {
	url     URL
	began   clock.Time
	queued  time.Duration
	aborted bool
}

type suspect struct {
	first, last clock.Time // when its requests were singled out
	again       int        // how many were, after the first
	aborted     int        // of those
	line        *line      // nil during probation

	// Since the request that began at roseFrom met lowest, none of the risers has met much less than the highest before it.
	roseFrom        clock.Time
	lowest, highest time.Duration
	risers          int
}

// rising takes a request that was singled out, and reports whether the queue is growing as a saturated owner's does.
func (s *suspect) rising(v visit) bool {
	if s.risers == 0 || v.queued < s.highest*9/10 {
		s.roseFrom, s.lowest, s.highest, s.risers = v.began, v.queued, 0, 0
	}
	s.highest = max(s.highest, v.queued)
	s.risers++
	return s.risers >= leastRisers && min(s.highest-s.lowest, v.began.Sub(s.roseFrom)) >= leastRise
}

func traits(u URL) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		trait, rest := u.Path, u.Query
		for range maxTraits {
			if !yield(xxhash.Sum64String(trait)) {
				return
			}
			if rest == "" {
				break
			}
			trait, rest, _ = strings.Cut(rest, "&")
		}
		slices.Values(u.Details)(yield)
	}
}

func (s *suspect) forgotten() clock.Time {
	if s.line == nil {
		return s.last.Add(traitRetention)
	}
	return max(s.last, s.line.tightUntil).Add(traitRetention)
}

// find returns the line of the request's hot spot, if it has one. A line that is
// forgotten goes on serving the requests that it has.
func (h *hotspots) find(now clock.Time, u URL) *line {
	if now >= h.until {
		h.suspects = nil
		return nil
	}
	for trait := range traits(u) {
		if s := h.suspects[trait]; s != nil && s.line != nil && now < s.forgotten() {
			h.until = max(h.until, s.forgotten())
			return s.line
		}
	}
	return nil
}

// observe learns from a request that went through the route's common window.
func (h *hotspots) observe(now clock.Time, v visit, timeout time.Duration, common *window) {
	if v.began >= h.newest.began {
		h.newest = v
	}
	if v.queued > min(longQueue, timeout/2)+2*h.newest.queued {
		h.until = max(h.until, now.Add(traitRetention))
		innocent := slices.Collect(traits(h.newest.url))
		var shared *line // Traits that are proved by one request name one key.
		for trait := range traits(v.url) {
			if slices.Contains(innocent, trait) {
				continue
			}
			if s := h.accuse(now, trait, v); s != nil {
				shared = cmp.Or(shared, s.newLine(now, v, common))
				s.line = shared
			}
		}
	} else if len(h.suspects) > 0 {
		for trait := range traits(v.url) {
			if s := h.suspects[trait]; s != nil && s.line == nil {
				delete(h.suspects, trait)
			}
		}
	}
}

// accuse returns the trait's suspect if that has just earned a line.
func (h *hotspots) accuse(now clock.Time, trait uint64, v visit) *suspect {
	s := h.suspects[trait]
	if s == nil || now >= s.forgotten() {
		h.makeRoom(now)
		h.suspects[trait] = &suspect{first: now, last: now}
		return nil
	}
	s.last = now
	s.again++
	if v.aborted {
		s.aborted++
	}
	proven := s.rising(v) || s.aborted >= leastRisers || !slices.Contains(v.url.Details, trait)
	if s.line != nil || !proven || now.Sub(s.first) < probation {
		return nil
	}
	return s
}

func (s *suspect) newLine(now clock.Time, v visit, common *window) *line {
	// What got through the queue stands in for the usual rate. The last is left out, since it ended the count.
	rate := float64(max(s.again-s.aborted-1, 0)) / now.Sub(s.first).Seconds()
	until := now.Add(limitLasts + 2*v.queued)
	return &line{hotspot: true, tightUntil: until, calmUntil: until, window: window{
		queued: v.queued, ahead: 1, heardAt: now, rate: rate, work: common.work, usual: common.usual, samples: 1,
	}}
}

// takeCensus learns from a request that went through the common line while others waited there.
func (h *hotspots) takeCensus(now clock.Time, v visit, common *line) {
	if h.census == nil {
		h.census = new(census)
	}
	blamed := h.census.count(now, v, &common.window)
	if len(blamed) == 0 {
		return
	}
	h.census, h.until = nil, max(h.until, now.Add(traitRetention))
	hot := &line{gate: common.gate, priority: common.priority, hotspot: true, tightUntil: common.tightUntil, calmUntil: common.calmUntil, window: common.window}
	for _, trait := range blamed {
		h.makeRoom(now)
		h.suspects[trait] = &suspect{first: now, last: now, line: hot}
	}
	h.moveWaiters(now, common)
}

// moveWaiters takes a new hot spot's requests out of the common line, which would otherwise start them all once its own queue had gone.
func (h *hotspots) moveWaiters(now clock.Time, common *line) {
	for r := range probed {
		for e := common.waiting[r].Front(); e != nil; {
			t := e.Value.(*Ticket)
			e = e.Next()
			if hot := h.find(now, t.URL); hot != nil {
				hot.gate, hot.priority = common.gate, common.priority
				hot.add(common.remove(t))
			}
		}
	}
}

// makeRoom drops the traits that were seen once, such as IDs, and if that is not enough, others.
func (h *hotspots) makeRoom(now clock.Time) {
	if h.suspects == nil {
		h.suspects = map[uint64]*suspect{}
	}
	if len(h.suspects) == maxSuspects {
		maps.DeleteFunc(h.suspects, func(_ uint64, s *suspect) bool { return s.again == 0 || now >= s.forgotten() })
		maps.DeleteFunc(h.suspects, func(uint64, *suspect) bool { return len(h.suspects) > maxSuspects/2 })
	}
}
