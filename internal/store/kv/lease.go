package kv

import (
	"math/rand/v2"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
)

// A Lease is an unbroken time in which a writer may write.
type Lease interface {
	// Lapsed reports whether that time is over. It goes by the clock, since a timer is late after a pause.
	Lapsed() bool
}

// An ExclusiveLease is one whose holder has a successor as soon as it ends. A copy of a write that was sent in time may still come
// too late, after a pause of either end or of the network. So it names the lease's end on the server's own clock, and the server checks that.
type ExclusiveLease interface {
	Lease
	// Left returns how long it will last, unless it is renewed.
	Left() time.Duration
}

// ErrLate refuses a copy of a write that has come after its LandBy. The client then reads the server's clock again, and sends another if it still may.
var ErrLate = outcome.Refused("the writer's lease may have ended")

// stopwatchOrigin keeps the readings of different servers years apart.
var stopwatchOrigin = rand.Uint64()>>2 + 1

// Stopwatch reads this process's own clock, for Description.Stopwatch.
func Stopwatch() uint64 { return stopwatchOrigin + uint64(clock.Now()) }

// Late reports whether r may no longer be applied. That is also so if it was meant for another server's clock.
func (r *Request) Late() bool {
	const longestLease = 24 * time.Hour
	return r.LandBy != 0 && r.LandBy-Stopwatch() > uint64(longestLease)
}

// landBy returns Request.LandBy for a write along p.
func (p *path) landBy(lease Lease) uint64 {
	exclusive, is := lease.(ExclusiveLease)
	if !is || p.description.Stopwatch == 0 {
		return 0
	}
	// The age is read first, so that a pause here makes the result earlier. The server's clock may run at 9/11 of this one's rate.
	age := time.Since(p.found)
	return p.description.Stopwatch + uint64((age+min(exclusive.Left(), time.Hour))/11*9)
}
