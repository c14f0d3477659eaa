package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// ShortBacklog is how late its responses are when a machine is behind with its packets. Linux delays an acknowledgement by less.
const ShortBacklog = 45 * time.Millisecond

const (
	// A gateway may have firstFlight requests in flight, and rampGain more for each that has ended.
	firstFlight, rampGain = 128, 3

	// New connections are throttled from longBacklog.
	longBacklog = 60 * time.Millisecond
	// A backlog that has lasted standingBacklog, or is that long, is not the wake of a short stall.
	standingBacklog = 120 * time.Millisecond

	// A gateway stays in a hurry for at most hurryTime after a refusal, and only while it refuses one request in hurryShare.
	hurryTime, hurryShare = time.Second, 20
	// The delay that it bears then starts at shortQueue, and is back at longQueue after about hurryFades.
	hurryFades = 30 * time.Second

	// A test of patience lasts leastTest, which is more than the commonest short timeout. One begins in each testEvery.
	leastTest, testEvery = 1500 * time.Millisecond, 50 * time.Millisecond
	// What the gateway has learned of its clients' patience holds for patienceLasts.
	patienceLasts = 15 * time.Second
)

// Gate is what the limiters of one gateway share. The zero value is ready.
//
// Making requests wait is right only if their clients will wait, and the machine can afford their connections. An HTTP/1
// client opens a connection for each request that is held, and another each time that it gives up. That costs several times
// as many packets as a refusal, so an overload can feed itself. So when clients leave in numbers, or the machine falls
// behind with its packets, the gateway is in a hurry: it keeps its queues short, and refuses at once what cannot start.
//
// Clients that retry at once are the opposite case, since only a wait slows them. So a gateway in a hurry
// holds a few of the requests that it refuses, and if their clients stay, it makes requests wait again.
type Gate struct {
	inFlight, ended int

	behind bool
	// standing is how much longer the machine has lately been behind than not, as of busy on the clock of Backlog.Busy.
	standing, busy time.Duration

	hurriedAt, hurriedUntil, lastArrival clock.Time

	patientUntil, impatientUntil, nextTest clock.Time
	leftAfter                              time.Duration // how long the last impatient client stayed
	stayed                                 int           // tested clients, in this hurry
}

// Backlog is a reading of the machine's queue of packets.
type Backlog struct {
	// Late is by how much its responses are late.
	Late time.Duration
	// Busy is a clock that stops while no requests arrive, so that a stall does not count as a standing queue.
	Busy time.Duration
}

// NoteBacklog takes a reading, and reports whether new connections should be throttled.
func (g *Gate) NoteBacklog(now clock.Time, b Backlog) (throttle bool) {
	g.behind = b.Late > ShortBacklog
	elapsed := b.Busy - g.busy
	if !g.behind {
		elapsed = -elapsed
	}
	g.standing, g.busy = min(max(g.standing+elapsed, 0), standingBacklog), b.Busy
	switch {
	case !g.behind:
		return false
	case now < g.patientUntil:
		g.patientUntil = now.Add(patienceLasts)
		return false // they need a connection to wait on
	case !g.Hurried(now) && max(g.standing, b.Late) >= standingBacklog:
		g.hurry(now)
	}
	return b.Late > longBacklog
}

// Hurried reports whether the gateway makes no request wait.
func (g *Gate) Hurried(now clock.Time) bool { return now < g.hurriedUntil }

func (g *Gate) hurry(now clock.Time) {
	if !g.Hurried(now) {
		g.stayed = 0
	}
	g.hurriedAt, g.hurriedUntil = now, now.Add(hurryTime)
}

// bearable is the longest delay through which a line keeps up its floor.
func (g *Gate) bearable(now clock.Time) time.Duration {
	if !g.Hurried(now) {
		return longQueue
	}
	return min(shortQueue+now.Sub(g.hurriedAt)/(hurryFades/longQueue), longQueue)
}

// arrive counts a request in a hurry. If it is refused, arrive returns how long to hold it first.
func (g *Gate) arrive(now clock.Time, refused bool) (test time.Duration) {
	gap := min(now.Sub(g.lastArrival), hurryTime)
	g.lastArrival = now
	if !refused {
		return 0
	}
	g.hurriedUntil = min(g.hurriedUntil.Add(hurryShare*gap), now.Add(hurryTime))
	if now < max(g.impatientUntil, g.nextTest) {
		return 0
	}
	g.nextTest = now.Add(testEvery)
	return max(leastTest, g.leftAfter+deadlineAlignment)
}

// noteStayed takes a client that has sat out a test.
func (g *Gate) noteStayed(now clock.Time) {
	g.stayed++
	if g.stayed >= noiseCount && now >= g.impatientUntil {
		g.patientUntil, g.hurriedUntil = now.Add(patienceLasts), now
	}
}

// noteImpatient takes the news that clients leave after that long.
func (g *Gate) noteImpatient(now clock.Time, after time.Duration) {
	g.impatientUntil, g.patientUntil, g.leftAfter = now.Add(patienceLasts), 0, after
}

// aheadOfRamp matters only just after the gateway has started. Clients turn to one that starts during an overload, since
// it alone is not refusing, and the more it lets in, the later it hears of the queue. So its lines then set a limit without news.
func (g *Gate) aheadOfRamp() bool { return g.inFlight >= firstFlight+rampGain*g.ended }
