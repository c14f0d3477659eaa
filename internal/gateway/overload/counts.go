package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A rate is the mean over about rateSpan.
	rateSpan = 2 * time.Second
	// A spell outlasts a refusal by at most spellTime, and goes on only while one request in spellShare is refused.
	spellTime, spellShare = time.Second, 20
)

// meter counts recent events.
type meter struct {
	count float64
	at    clock.Time
}

func (m *meter) add(now clock.Time) { m.count, m.at = m.recent(now)+1, now }

// recent is about how many there have been in the last rateSpan.
func (m *meter) recent(now clock.Time) float64 {
	return m.count * math.Exp(-float64(now.Sub(m.at))/float64(rateSpan))
}

// spell is a time of refusals. A tight limit refuses a few requests by chance at any load, and those must not keep it going.
type spell struct {
	until, lastArrival clock.Time
	gap                time.Duration // between the last two arrivals
}

func (s *spell) lasts(now clock.Time) bool { return now < s.until }

func (s *spell) begin(now clock.Time) { s.until = now.Add(spellTime) }

func (s *spell) arrive(now clock.Time) {
	s.gap, s.lastArrival = min(now.Sub(s.lastArrival), spellTime), now
}

// prolong is told of a refusal.
func (s *spell) prolong(now clock.Time) {
	s.until = min(max(s.until, now).Add(spellShare*s.gap), now.Add(spellTime))
}

// flight counts the requests that have been admitted, in two generations.
//
// One that is older than both no longer counts. Requests that hang, or that were sent into an outage, come back
// when their deadlines pass or TCP next tries, and until then they would keep out those that could get through.
type flight struct {
	recent, older         int
	recentFrom, olderFrom clock.Time
}

// count is told how long a generation lasts.
func (f *flight) count(now clock.Time, generation time.Duration) int {
	if now.Sub(f.recentFrom) > generation {
		f.older, f.olderFrom = f.recent, f.recentFrom
		f.recent, f.recentFrom = 0, now
	}
	return f.recent + f.older
}

// start returns the time by which the other methods know the request.
func (f *flight) start(now clock.Time) clock.Time {
	f.recent++
	return max(now, f.recentFrom)
}

func (f *flight) counts(started clock.Time) bool { return started >= f.olderFrom }

func (f *flight) end(started clock.Time) {
	switch {
	case started >= f.recentFrom:
		f.recent--
	case f.counts(started):
		f.older--
	}
}
