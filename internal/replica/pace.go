package replica

import (
	"time"

	"github.com/placewell/placewell/internal/pace"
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
	pace.Bucket
	timer *time.Timer
	armed bool
}

func newPacer(every time.Duration, resume func()) pacer {
	timer := time.AfterFunc(time.Hour, resume)
	timer.Stop()
	return pacer{Bucket: pace.Bucket{Every: every, Burst: roundBurst}, timer: timer}
}

func (p *pacer) arm(now time.Time) {
	if !p.armed {
		p.armed = true
		p.timer.Reset(p.Wait(now))
	}
}

func (g *Group) resume() {
	_ = g.with(func(c *consensus.Core) {
		if g.pace.armed = false; g.pace.Wait(time.Now()) <= 0 {
			c.Resume()
		}
	})
}
