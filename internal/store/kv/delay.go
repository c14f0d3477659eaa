package kv

import (
	"sync"
	"time"
)

const (
	// A client keeps a shard's delays for delayPeriods periods.
	delayPeriod  = 250 * time.Millisecond
	delayPeriods = 16
	// A delay is standing once no answer has been quicker in standingPeriods periods. A stall does not last so long.
	standingPeriods = 3
	// maxBaseDelay bounds the delay that is put down to distance or to a slow disk, so that a growing queue cannot pass for those.
	maxBaseDelay = 400 * time.Millisecond
	// maxPatience bounds the time for which a slow shard is trusted to answer unasked.
	maxPatience = 1500 * time.Millisecond
)

// A delayMeter remembers how long a shard has lately taken to answer one client. It measures there, since the queue of
// a starved host lies in its sockets, where the shard cannot see it.
type delayMeter struct {
	mu      sync.Mutex
	origin  time.Time
	periods [delayPeriods]delays
}

// delays are those of the answers that came in one period.
type delays struct {
	period      int64 // from 1
	least, most time.Duration
}

// periodAt needs mu.
func (m *delayMeter) periodAt(now time.Time) int64 {
	if m.origin.IsZero() {
		m.origin = now.Add(-delayPeriods * delayPeriod)
	}
	return 1 + int64(now.Sub(m.origin)/delayPeriod)
}

// note counts an answer that has just come, to what was sent at the given time.
func (m *delayMeter) note(sent time.Time) {
	took := time.Since(sent)
	m.mu.Lock()
	defer m.mu.Unlock()
	period := m.periodAt(sent.Add(took))
	if d := &m.periods[period%delayPeriods]; d.period < period {
		*d = delays{period, took, took}
	} else {
		d.least, d.most = min(d.least, took), max(d.most, took)
	}
}

// latest visits those of the last periods that had answers, from the newest.
func (m *delayMeter) latest(now time.Time, periods int64, visit func(*delays)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	current := m.periodAt(now)
	for period := current; period > max(current-periods, 0); period-- {
		if d := &m.periods[period%delayPeriods]; d.period == period {
			visit(d)
		}
	}
}

// A queueLength is the part of a shard's delay that is over its least of the last seconds. So a delay that is no queue soon stops counting.
type queueLength struct {
	// standing is the least of standingPeriods periods, and last is that of the newest.
	standing, last time.Duration
	// base is the rest of the delay.
	base time.Duration
}

func (m *delayMeter) queue(now time.Time) (q queueLength) {
	seen, base := 0, maxBaseDelay
	m.latest(now, delayPeriods, func(d *delays) {
		if seen++; seen == 1 {
			q.last, q.standing = d.least, d.least
		} else if seen <= standingPeriods {
			q.standing = min(q.standing, d.least)
		}
		base = min(base, d.least)
	})
	if seen < standingPeriods {
		return queueLength{}
	}
	return queueLength{q.standing - base, q.last - base, base}
}

// patience returns how long an answer may take before that is a reason to ask why. Asking adds to a slow shard's load.
func (m *delayMeter) patience() (limit time.Duration) {
	m.latest(time.Now(), delayPeriods, func(d *delays) { limit = max(limit, 2*d.most) })
	return min(limit, maxPatience)
}

func (l *link) patience() time.Duration { return max(l.writeDelay.patience(), l.readDelay.patience()) }
