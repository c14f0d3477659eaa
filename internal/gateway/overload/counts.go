package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A rate is the mean over about rateSpan.
	rateSpan = 2 * time.Second
	// A request counts as in flight for between one and two times placeTime beyond its route's usual work.
	placeTime = longQueue
)

// meter measures events a second.
type meter struct {
	rate  float64
	count int // since it was set
	at    clock.Time
}

func (m *meter) add(now clock.Time) {
	m.count++
	if now.Sub(m.at) >= adjustInterval {
		m.rate, m.count, m.at = m.rateAt(now), 0, now
	}
}

// rateAt is the rate, brought up to date.
func (m *meter) rateAt(now clock.Time) float64 {
	return m.recent() / (rateSpan + now.Sub(m.at)).Seconds()
}

// recent is about how many there have been in the last rateSpan.
func (m *meter) recent() float64 { return m.rate*rateSpan.Seconds() + float64(m.count) }

// flight counts the requests that a line has admitted, in two generations.
//
// One that is older than both no longer counts. Requests that hang, or that were sent into an outage, come back
// when their deadlines pass or TCP next tries, and until then they would keep out those that could get through.
type flight struct {
	recent, older         int
	recentFrom, olderFrom clock.Time
}

func (f *flight) count(now clock.Time, work time.Duration) int {
	if now.Sub(f.recentFrom) > work+placeTime {
		f.older, f.olderFrom = f.recent, f.recentFrom
		f.recent, f.recentFrom = 0, now
	}
	return f.recent + f.older
}

func (f *flight) start(now clock.Time, t *Ticket) {
	t.started = max(now, f.recentFrom)
	f.recent++
}

func (f *flight) counts(t *Ticket) bool { return t.started >= f.olderFrom }

func (f *flight) end(t *Ticket) {
	switch {
	case t.started >= f.recentFrom:
		f.recent--
	case f.counts(t):
		f.older--
	}
}
