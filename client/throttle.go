package client

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A throttle passes sentPerAnswer requests for each answer of about the last throttleSpan, and leastSent more.
	sentPerAnswer, leastSent, throttleSpan = 2, 20, 2 * time.Second
	// These bound the kinds of request that are counted at once, the groups of each, and the refused values that are remembered.
	maxThrottled, maxGroups, maxRefused = 1024, 256, 8192
)

// A throttle holds back first attempts that an overloaded cluster would most likely refuse, since a refusal takes its CPU too.
//
// The gateways shed by route, caller and hot key, and the client does not know which parts of a request name those. So requests count
// together only if they have the same method, host, path and Authorization. Each other part then divides them into two groups: those
// whose value there has lately been refused, and the rest. A request is held back only as far as the best served of its groups is.
// So the customers beside a greedy one are sent, while a part that differs in every request, such as an ID, spares none.
//
// The zero value is ready, and costs a request nothing until one is refused.
type throttle struct {
	active atomic.Bool

	mu    sync.Mutex
	kinds map[uint64]*kind
	// refused has when each value of a part was last refused.
	refused map[uint64]time.Time
}

type kind struct {
	refusedAt time.Time
	groups    map[group]*counts // those that have had a refusal
}

type group struct {
	part    uint64
	refused bool
}

type counts struct {
	asked, answered float64
	at              time.Time
}

// A subject is one request to its throttle. It stays in the groups in which it is first counted.
type subject struct {
	request *http.Request
	// body is the start of the request's.
	body   []byte
	parts  []part
	groups []group
}

func (s *subject) kind() uint64 {
	r := s.request
	return maphash.Comparable(partSeed, [...]string{r.Method, r.URL.Host, r.URL.Path, r.Header.Get("Authorization")})
}

// groupsOf is called with mu held.
func (t *throttle) groupsOf(s *subject, now time.Time) []group {
	if s.parts == nil {
		s.parts = partsOf(s.request, s.body)
		for _, p := range s.parts {
			s.groups = append(s.groups, group{p.name, now.Sub(t.refused[s.kind()^p.value]) <= throttleSpan})
		}
	}
	return s.groups
}

// count calls update with the counts of each of the subject's groups, and reports whether every one has had a refusal.
func (t *throttle) count(s *subject, update func(*counts)) (all bool) {
	if !t.active.Load() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	k, now := t.kinds[s.kind()], time.Now()
	if k == nil || now.Sub(k.refusedAt) > throttleSpan {
		delete(t.kinds, s.kind())
		t.active.Store(len(t.kinds) > 0)
		return false
	}
	all = true
	for _, g := range t.groupsOf(s, now) {
		c := k.groups[g]
		if c == nil {
			all = false
			continue
		}
		kept := math.Exp(-float64(now.Sub(c.at)) / float64(throttleSpan))
		c.asked, c.answered, c.at = c.asked*kept, c.answered*kept, now
		update(c)
	}
	return all
}

// holds reports whether a request should be taken for refused, without being sent.
func (t *throttle) holds(s *subject) bool {
	var sent float64
	counted := t.count(s, func(c *counts) {
		c.asked++
		sent = max(sent, (sentPerAnswer*c.answered+leastSent)/c.asked)
	})
	return counted && rand.Float64() > sent
}

func (t *throttle) noteAnswer(s *subject) { t.count(s, func(c *counts) { c.answered++ }) }

// noteRefusal forgets all of whatever is full, since what is worth holding back is soon counted again.
func (t *throttle) noteRefusal(s *subject) {
	t.mu.Lock()
	defer t.mu.Unlock()
	name, now := s.kind(), time.Now()
	k := t.kinds[name]
	if k == nil || len(k.groups) >= maxGroups {
		if t.kinds == nil || len(t.kinds) >= maxThrottled {
			t.kinds = map[uint64]*kind{}
		}
		k = &kind{groups: map[group]*counts{}}
		t.kinds[name] = k
	}
	k.refusedAt = now
	for _, g := range t.groupsOf(s, now) {
		if k.groups[g] == nil {
			k.groups[g] = &counts{at: now}
		}
	}
	if t.refused == nil || len(t.refused) >= maxRefused {
		t.refused = map[uint64]time.Time{}
	}
	for _, p := range s.parts {
		t.refused[name^p.value] = now
	}
	t.active.Store(true)
}
