package replica

import (
	"time"

	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/replica/consensus"
)

const (
	// A round costs each replica an fsync, packets and wake-ups, however little
	// it carries. So in the long run rounds are at least this far apart.
	defaultRoundEvery = time.Millisecond
	// A quiet group may run this many at once, so a lone request's steps do not wait.
	roundBurst = 8
	// deferFor is how long deferred appends wait for a follower that is
	// spare. It is also the most that a commit loses when a prompt follower stalls.
	deferFor = 10 * time.Millisecond
)

// pacer is a token bucket for quorum rounds. It is guarded by Group.mu.
type pacer struct {
	pace.Bucket
	alarm alarm
}

// An alarm is a timer that is set only once until it rings. It is guarded by Group.mu.
type alarm struct {
	timer *time.Timer
	armed bool
}

func newAlarm(ring func()) alarm {
	timer := time.AfterFunc(time.Hour, ring)
	timer.Stop()
	return alarm{timer: timer}
}

func (a *alarm) arm(after time.Duration) {
	if !a.armed {
		a.armed = true
		a.timer.Reset(after)
	}
}

func (g *Group) resume() {
	_ = g.with(func(c *consensus.Core) {
		if g.pace.alarm.armed = false; g.pace.Wait(time.Now()) <= 0 {
			c.Resume()
		}
	})
}

func (g *Group) sendDeferred() {
	_ = g.with(func(c *consensus.Core) {
		g.deferral.armed = false
		c.SendDeferred()
	})
}
