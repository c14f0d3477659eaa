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

	// A backlog that has lasted standingBacklog, or is that long, is not the wake of a short stall.
	standingBacklog = 120 * time.Millisecond
	// New connections are refused after longestIgnoring, which is before an ignored client sends its packet again.
	longestIgnoring = 800 * time.Millisecond
	// A surge is a rise in the open requests by leastSurge, and by as many as are usually served in surgeTime. A short stall leaves fewer.
	leastSurge, surgeTime = 16, 150 * time.Millisecond
	// A tight gateway aims for tightQueue, and gives out tightShareTime by demand. That keeps each
	// packet's wait below ShortBacklog, beyond which every exchange costs an acknowledgement more.
	tightQueue, tightShareTime = 20 * time.Millisecond, 3 * time.Millisecond

	// A gateway stays in a hurry for at most hurryTime after a refusal, and only while it refuses one request in hurryShare.
	hurryTime, hurryShare = time.Second, 20

	// A test of patience lasts leastTest, which is more than the commonest short timeout. One begins in each testEvery.
	leastTest, testEvery = 1500 * time.Millisecond, 50 * time.Millisecond
	// Refusing at once is futile if it takes futileRefusals for each request that is served.
	futileRefusals = 7
	// Clients count as impatient for impatienceLasts after one has left. They count as patient
	// only until the overload has been over for hurryTime, since the next may have other clients.
	impatienceLasts = 15 * time.Second
)

// Gate is what the limiters of one gateway share. It decides whether a request that cannot start may wait. The zero value is ready.
//
// An HTTP/1 client opens a connection for each request that is held, and another each time that it gives up. That costs several
// times as many packets as a refusal, and those packets delay every other request, so an overload can feed itself within a few
// hundred milliseconds. The invariant is therefore that a gateway which cannot afford connections gives its clients no reason to
// open any. It is then in a hurry: it keeps its queues short, and refuses at once what cannot start.
//
// A refusal pays only if its client then stays away, and only a wait slows one that comes straight back. So a gateway in a hurry
// holds a few of the requests that it refuses. If their clients stay, and refusals have crowded out the work, it makes requests wait again.
type Gate struct {
	inFlight, waiting, ended int
	served, refused          meter
	// usualOpen is the mean of inFlight plus waiting over about a second, as of readAt. It stands still in a hurry.
	usualOpen float64
	readAt    clock.Time

	behind     bool
	caughtUpAt clock.Time // when it was last not behind, or not in a hurry
	// standing is how much longer the machine has lately been behind than not, as of busy on the clock of Backlog.Busy.
	standing, busy time.Duration
	// tight says that the machine has been behind in this overload, and that its cores have been saturated since.
	// A limit that is too low leaves them idle, and so ends itself.
	tight bool

	hurriedUntil, lastArrival clock.Time

	patientUntil, impatientUntil, nextTest clock.Time
	leftAfter                              time.Duration // how long the last impatient client stayed
	stayed                                 int           // tested clients, in this hurry
}

// Connections is what a gateway's port should do with new connections.
type Connections uint8

// An ignored client uses the connections that it has, but repeats its packet for as long as its dial lasts. A refusal ends that, but an eager client then dials again at once.
const (
	Accept Connections = iota
	Ignore
	Refuse
)

// Backlog is a reading of the machine's queue of packets.
type Backlog struct {
	// Late is by how much its responses are late.
	Late time.Duration
	// Busy is a clock that stops while no requests arrive, so that a stall does not count as a standing queue.
	Busy time.Duration
	// Saturated says that its cores are busy enough to be the cause. It may be left false without lateness, unless the gate is Tight.
	Saturated bool
}

// NoteBacklog takes a reading, and says what to do with new connections.
func (g *Gate) NoteBacklog(now clock.Time, b Backlog) Connections {
	surge := g.surging(now)
	g.behind = b.Saturated && b.Late > ShortBacklog
	elapsed := b.Busy - g.busy
	if !g.behind {
		g.caughtUpAt, elapsed = now, -elapsed
	}
	g.standing, g.busy = min(max(g.standing+elapsed, 0), standingBacklog), b.Busy
	patient := now < g.patientUntil
	switch {
	case patient && (g.behind || g.waiting > 0):
		g.patientUntil = now.Add(hurryTime)
	case !patient && g.behind && !g.Hurried(now) && (surge || max(g.standing, b.Late) >= standingBacklog):
		g.hurry(now)
	}
	g.tight = (g.Hurried(now) || patient) && (g.behind || g.tight && b.Saturated)
	switch {
	case g.Hurried(now) && now.Sub(g.caughtUpAt) >= longestIgnoring:
		return Refuse
	case g.tight && g.behind:
		return Ignore
	case patient && float64(g.waiting) > firstFlight+g.served.recent():
		return Ignore // Each waiter costs packets, so there is no use in connections for more than can soon be served.
	}
	return Accept
}

// surging reports whether the open requests are far above their usual number, and brings that up to date.
func (g *Gate) surging(now clock.Time) bool {
	excess := float64(g.inFlight+g.waiting) - g.usualOpen
	if !g.Hurried(now) {
		g.usualOpen += excess * min(now.Sub(g.readAt), adjustInterval).Seconds()
	}
	g.readAt = now
	return excess > leastSurge+g.served.rate*surgeTime.Seconds()
}

// Hurried reports whether the gateway makes no request wait.
func (g *Gate) Hurried(now clock.Time) bool { return now < g.hurriedUntil }

// Tight reports whether the gateway keeps its queues very short, because its machine is short of CPU for packets.
func (g *Gate) Tight() bool { return g.tight }

func (g *Gate) hurry(now clock.Time) {
	if !g.Hurried(now) {
		g.stayed, g.caughtUpAt = 0, now
	}
	g.hurriedUntil = now.Add(hurryTime)
}

// aim is the time in queues for which a line sets its limit, before its share by demand.
func (g *Gate) aim() time.Duration {
	if g.tight {
		return tightQueue
	}
	return shortQueue - demandShareTime
}

// bearable is the longest delay through which a line keeps up its floor.
func (g *Gate) bearable(now clock.Time) time.Duration {
	if !g.Hurried(now) {
		return longQueue
	}
	return shortQueue
}

// arrive counts a request in a hurry. If it is refused, arrive returns how long to hold it first.
func (g *Gate) arrive(now clock.Time, refused bool) (test time.Duration) {
	gap := min(now.Sub(g.lastArrival), hurryTime)
	g.lastArrival = now
	if !refused {
		return 0
	}
	g.refused.add(now)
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
	futile := g.refused.rateAt(now) > futileRefusals*g.served.rateAt(now)
	if g.stayed >= noiseCount && now >= g.impatientUntil && futile {
		g.patientUntil, g.hurriedUntil = now.Add(hurryTime), now
	}
}

// noteExpired takes a request whose wait has run out. No reading is taken while all clients wait, so this keeps them patient.
func (g *Gate) noteExpired(now, arrived clock.Time) {
	if arrived < g.patientUntil {
		g.patientUntil = now.Add(hurryTime)
	}
}

// noteImpatient takes the news that clients leave after that long.
func (g *Gate) noteImpatient(now clock.Time, after time.Duration) {
	g.impatientUntil, g.patientUntil, g.leftAfter = now.Add(impatienceLasts), 0, after
}

// aheadOfRamp matters only just after the gateway has started. Clients turn to one that starts during an overload, since
// it alone is not refusing, and the more it lets in, the later it hears of the queue. So its lines then set a limit without news.
func (g *Gate) aheadOfRamp() bool { return g.inFlight >= firstFlight+rampGain*g.ended }
