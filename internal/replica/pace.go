package replica

import (
	"time"

	"github.com/placewell/placewell/internal/replica/consensus"
)

const (
	// A round costs each replica an fsync, packets and wake-ups, however little
	// it carries. So in the long run rounds are at least this far apart.
	defaultRoundEvery = time.Millisecond
	// A quiet group may run this many at once, so a lone request's steps do not wait.
	roundBurst = 8
)

// pacer is a token bucket for quorum rounds. It is guarded by Group.mu.
type pacer struct {
	every time.Duration
	full  time.Time // when the bucket will be full again
	timer *time.Timer
	armed bool
}

func newPacer(every time.Duration, resume func()) pacer {
	timer := time.AfterFunc(time.Hour, resume)
	timer.Stop()
	return pacer{every: every, timer: timer}
}

// wait returns how long it is until the next round may start.
func (p *pacer) wait(now time.Time) time.Duration {
	return p.full.Add(-(roundBurst - 1) * p.every).Sub(now)
}

func (p *pacer) spend(now time.Time) {
	if p.full.Before(now) {
		p.full = now
	}
	p.full = p.full.Add(p.every)
}

func (p *pacer) arm(now time.Time) {
	if !p.armed {
		p.armed = true
		p.timer.Reset(p.wait(now))
	}
}

func (g *Group) resume() {
	_ = g.with(func(c *consensus.Core) {
		if g.pace.armed = false; g.pace.wait(time.Now()) <= 0 {
			c.Resume()
		}
	})
}
