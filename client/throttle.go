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
	// maxThrottled bounds the kinds of request that are counted at once.
	maxThrottled = 1024
)

// A throttle holds back first attempts that an overloaded cluster would most likely refuse, since a refusal takes its CPU too.
//
// The gateways shed by route and caller, and the client does not know the routes. So requests count together only if they have the
// same method, host, path and Authorization. One that the gateways would serve is then never held back for another's refusals.
// The zero value is ready, and costs a request nothing until one is refused.
type throttle struct {
	active atomic.Bool

	mu    sync.Mutex
	kinds map[uint64]*counts
}

type counts struct {
	asked, answered float64
	at, refusedAt   time.Time
}

var kindSeed = maphash.MakeSeed()

func kindOf(r *http.Request) uint64 {
	return maphash.Comparable(kindSeed, [...]string{r.Method, r.URL.Host, r.URL.Path, r.Header.Get("Authorization")})
}

// count calls update with the counts of the request's kind, if that has lately been refused.
func (t *throttle) count(r *http.Request, update func(*counts)) {
	if !t.active.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	kind, now := kindOf(r), time.Now()
	c := t.kinds[kind]
	if c == nil || now.Sub(c.refusedAt) > throttleSpan {
		delete(t.kinds, kind)
		t.active.Store(len(t.kinds) > 0)
		return
	}
	kept := math.Exp(-float64(now.Sub(c.at)) / float64(throttleSpan))
	c.asked, c.answered, c.at = c.asked*kept, c.answered*kept, now
	update(c)
}

// holds reports whether a request should be taken for refused, without being sent.
func (t *throttle) holds(r *http.Request) (held bool) {
	t.count(r, func(c *counts) {
		c.asked++
		held = rand.Float64()*c.asked > sentPerAnswer*c.answered+leastSent
	})
	return held
}

func (t *throttle) noteAnswer(r *http.Request) { t.count(r, func(c *counts) { c.answered++ }) }

func (t *throttle) noteRefusal(r *http.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kind, now := kindOf(r), time.Now()
	if t.kinds[kind] == nil {
		if t.kinds == nil || len(t.kinds) == maxThrottled { // A kind that is worth holding back is soon counted again.
			t.kinds = map[uint64]*counts{}
		}
		t.kinds[kind] = &counts{at: now}
	}
	t.kinds[kind].refusedAt = now
	t.active.Store(true)
}
