package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// In a storm the port shuts at handshakes that are stormHandshake late. Each connection that a core has
	// taken since it began adds poolCovers to that, since the clients' pools then outlast a longer queue.
	stormHandshake, poolCovers = 15 * time.Millisecond, 200 * time.Microsecond
	// It shuts at floodHandshake even if the clients are made to wait.
	floodHandshake = 150 * time.Millisecond
	// A shut port still answers one in 1<<shutHalvings, whose handshakes show whether the queue has gone. It halves that for each floodHandshake.
	shutHalvings, mostHalvings = 6, 9
	// A client's kernel repeats an ignored handshake within echoTime, and most have got through after echoesTime.
	echoTime, echoesTime = 1100 * time.Millisecond, 8 * time.Second
	// The last echoHalvings each last for an echoTime.
	echoHalvings = 2
)

// port ignores new connections while the machine catches up with its packets.
//
// A client that has requests waiting for a connection dials for each new one, until the answers outrun the requests. They do so soonest
// if its dials are ignored, which costs a fifth as much as answering them. But TCP repeats each every second, so a port that stayed shut
// would gather a flood. It therefore opens as soon as the queue has gone. It stays ajar for the first repeats, which come as fast as the storm did.
type port struct {
	halvings int // of the share that is answered
	opened   int // connections, in this storm
	// It opens by one step at stepAt, and then after each further step.
	stepAt      clock.Time
	step        time.Duration
	echoesUntil clock.Time
	// dialled is about how many dials came in the shortQueue before dialledAt, the ignored ones included.
	dialled   float64
	dialledAt clock.Time
}

// note is told of each handshake that was answered, which stands for those that were not.
func (p *port) note(now clock.Time) {
	p.dialled = p.dialled*math.Exp(-float64(now.Sub(p.dialledAt))/float64(shortQueue)) + float64(int(1)<<p.halvings)
	p.dialledAt = now
}

func (p *port) isShut() bool { return p.halvings > echoHalvings }

// covered is the queue through which the clients have connections enough.
func (p *port) covered(cores int) time.Duration {
	return min(max(time.Duration(p.opened/cores)*poolCovers, stormHandshake), floodHandshake)
}

// shut is told how late a handshake was. News of what the port does now comes that much later.
func (p *port) shut(now clock.Time, late time.Duration) {
	p.halvings = min(shutHalvings+int(late/floodHandshake), mostHalvings)
	late = min(late, longQueue)
	p.stepAt, p.step, p.echoesUntil = now.Add(late+2*quietTime), late/4, now.Add(echoesTime)
}

// tick opens the port when that is due, and at once if the cores have ample time.
func (p *port) tick(now clock.Time, ample bool) {
	if p.halvings == 0 || !ample && now < p.stepAt {
		return
	}
	if p.halvings--; p.isShut() {
		p.stepAt = now.Add(p.step)
	} else {
		p.stepAt = now.Add(echoTime)
	}
}

// worthShutting reports whether ignoring dials would win CPU that the machine needs. Handshakes are also late
// on a host that its hypervisor starves, and requests wait for a slow store, but neither is a reason to keep clients out.
func (g *Gate) worthShutting() bool {
	many := g.port.dialled > float64(leastDials/2*g.cores())*shortQueue.Seconds()
	return many && (g.load == Saturated || g.load == Busy && g.port.isShut())
}

// Answers is the share of new connections that the gateway's port should answer.
func (g *Gate) Answers() float64 { return 1 / float64(int(1)<<max(g.port.halvings, g.flood.halvings)) }
