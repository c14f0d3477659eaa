package route

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
)

// Each reply tells how much CPU a hypervisor withholds from its host. Every message to or from such a host is late,
// and a handler's host sends or gets most of a request's messages. The balancer takes work off it within seconds, but
// only as much as evens out the CPU. So the calls that may not wait choose for themselves (journal/stalling-hosts.md).

// pressureLasts is how long a reply's word counts. A link that has had none since is tried again.
const pressureLasts = 2 * time.Second

var epoch = time.Now()

// lastPressure holds what a link's last reply told in its lowest byte, and in the rest until when that counts, since epoch.
type lastPressure struct{ packed atomic.Int64 }

func (p *lastPressure) note(pressure cores.Pressure, now time.Duration) {
	p.packed.Store(int64(now+pressureLasts)&^0xff | int64(pressure))
}

func (p *lastPressure) at(now time.Duration) cores.Pressure {
	if packed := p.packed.Load(); now < time.Duration(packed) {
		return cores.Pressure(packed & 0xff)
	}
	return cores.Slight
}

// calmer returns l, unless the call is urgent and a replica beside l in its pool has room and clearly more of its CPU.
func (t *table) calmer(l *link, p *pool, target Target, tried []*link) *link {
	if t.delay(target.Route) > 0 || l.sameMachine && !target.Overlapped || len(p.links) == 1 {
		return l
	}
	now := time.Since(epoch)
	first := l.pressure.at(now)
	if !first.Heavy() {
		return l
	}
	// The pool of a keyed shape has all its replicas, and a caller could know little of so many.
	near, at, least := min(len(p.links), window)-1, slices.Index(p.links, l), first
	for i, start := 0, rand.IntN(near); i < near; i++ {
		other := p.links[(at+1+(start+i)%near)%len(p.links)]
		if other.openInTurn() || other.usable() == nil || other.troubled(target.Route) || slices.Contains(tried, other) {
			continue
		}
		if pressure := other.pressure.at(now); pressure.Relieves(first) && pressure < least {
			l, least = other, pressure
		}
	}
	return l
}
