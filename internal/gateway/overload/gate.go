package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// Hopeless is the lateness of a handshake that is known to have joined a standing queue, which no stall explains.
const Hopeless = time.Hour

const (
	// A gateway may have firstFlight requests in flight, and rampGain more for each that has ended.
	firstFlight, rampGain = 128, 3

	// A machine is behind once lateRun handshakes in a row have each been late by over lateHandshake, with little time between them.
	lateRun, lateHandshake = 4, 5 * time.Millisecond
	// Each second of late handshakes outside an overload adds jitterRise to the jitter, and each second takes jitterFall back.
	// So it settles where one handshake in four exceeds it. Twice that is allowed them. A storm's lateness grows far faster.
	jitterRise, jitterFall = 40 * time.Millisecond, 10 * time.Millisecond
	// One that was overtaken adds up to jitterStep, so that a single stray packet hides no storm.
	jitterStep = 15 * time.Millisecond
	// Connections that are accepted within acceptedApart may have waited for that, so their order in time is not known.
	acceptedApart = 500 * time.Microsecond
	// It has caught up at the first prompt one, or when none has come for leastQuiet. That grows to mostQuiet in an overload, or after a longRun.
	leastQuiet, mostQuiet, longRun = 20 * time.Millisecond, 500 * time.Millisecond, 24
	// A backlog that has lasted standingBacklog, though no request was started, is not the wake of a burst or a stall.
	standingBacklog = 40 * time.Millisecond
	// After a time without requests, a machine has twice as long to catch up, up to longestWake. It or its clients may have stalled.
	longestWake = 300 * time.Millisecond
	// An ignored handshake comes again after a second, so connections are throttled for echoTime after a backlog.
	echoTime = 1500 * time.Millisecond
	// A tight gateway aims for tightQueue, and gives out tightShareTime by demand. That keeps each
	// packet's wait below 40 ms, beyond which every exchange costs an acknowledgement more.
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
// The sign is that handshakes come late. A client's kernel answers one at once, so its time is that of the machine's queue of packets,
// and there are handshakes to time exactly when clients are opening connections. A Backlog is the sign for clients that need not dial.
//
// A refusal pays only if its client then stays away, and only a wait slows one that comes straight back. So a gateway in a hurry
// holds a few of the requests that it refuses. If their clients stay, and refusals have crowded out the work, it makes requests wait again.
type Gate struct {
	inFlight, waiting, ended int
	served, refused          meter

	responses responses
	flood     flood
	port      port

	// jitter is the lateness that the clients' own networks explain, as of handshakeAt.
	jitter      time.Duration
	handshakeAt clock.Time
	// lastLate is how late that handshake was, and lastFall how much less than the one before.
	lastLate, lastFall time.Duration

	lateInARow               int
	behindUntil, echoesUntil clock.Time
	heardAt, wakeUntil       clock.Time
	excused                  time.Duration // the lateness that the last silence explains, until wakeUntil
	// standing is how much longer the machine has lately been behind than not, as of reviewedAt.
	standing   time.Duration
	reviewedAt clock.Time
	// tight says that the machine has been behind in this overload, and that its cores have been saturated since.
	// A limit that is too low leaves them idle, and so ends itself.
	tight bool

	hurriedUntil, lastArrival clock.Time

	patientUntil, impatientUntil, nextTest clock.Time
	leftAfter                              time.Duration // how long the last impatient client stayed
	stayed                                 int           // tested clients, in this hurry
}

// NoteHandshake is told how much longer than usual a new connection took to open.
func (g *Gate) NoteHandshake(now clock.Time, late time.Duration) {
	g.hear(now)
	g.port.finished(now, late-2*g.jitter)
	if late == Hopeless {
		g.lateInARow, g.behindUntil = lateRun, now.Add(2*standingBacklog)
		g.flood.stormUntil = now.Add(stormLate)
		return
	}
	if now < g.wakeUntil && late < g.excused {
		late = 0
	}
	g.learnJitter(now, late)
	if late <= lateHandshake+2*g.jitter {
		g.lateInARow = 0
		return
	}
	g.noteLateness(now, late-2*g.jitter)
	if now >= g.behindUntil {
		g.lateInARow = 0
	}
	quiet := leastQuiet
	switch {
	case g.tight: // Few are let in.
		quiet = 2 * late
	case g.lateInARow >= longRun: // A long queue delivers them in batches.
		quiet = late / 2
	}
	g.lateInARow++
	g.behindUntil = now.Add(min(max(quiet, leastQuiet), mostQuiet))
}

// learnJitter has two sources. The slow one is how late handshakes usually are. The quick one is a handshake
// that the one before it has overtaken, which cannot happen in the machine's own queue.
func (g *Gate) learnJitter(now clock.Time, late time.Duration) {
	gap := now.Sub(g.handshakeAt)
	// A queue that grows suddenly can look the same, so the lateness must have fallen just before.
	overtaken, fell := late-g.lastLate-gap, g.lastFall > lateHandshake
	g.handshakeAt, g.lastLate, g.lastFall = now, late, g.lastLate-late
	if gap < acceptedApart {
		fell, g.lastFall = false, 0
	}
	if g.tight {
		return
	}
	g.jitter = max(g.jitter-gap/(time.Second/jitterFall), 0)
	if late > lateHandshake+g.jitter {
		g.jitter += min(gap, leastQuiet) / (time.Second / jitterRise)
	}
	if fell && overtaken > lateHandshake+g.jitter {
		g.jitter, g.lateInARow = min(overtaken, g.jitter+jitterStep), 0
	}
}

// hear is told of every request and handshake.
func (g *Gate) hear(now clock.Time) {
	if gap := now.Sub(g.heardAt); gap > leastQuiet && g.standing == 0 && !g.Hurried(now) {
		if until := now.Add(min(2*gap, longestWake)); until > g.wakeUntil {
			g.wakeUntil, g.excused = until, 2*gap
		}
	}
	g.heardAt = now
}

func (g *Gate) handshakesLate(now clock.Time) bool {
	return g.lateInARow >= lateRun && now < g.behindUntil
}

func (g *Gate) behind(now clock.Time) bool {
	return (g.handshakesLate(now) || g.responses.late(now)) && !g.onlyEchoes(now)
}

// Watchful reports whether the gate needs a Review every few milliseconds.
func (g *Gate) Watchful(now clock.Time) bool {
	return g.handshakesLate(now) || g.responses.late(now) || g.standing > 0 || g.tight || now < g.patientUntil ||
		g.Flooded(now) && g.port.answers() < 1
}

// Verdict is what a gateway should do until the next Review.
type Verdict struct {
	// Pause says to hold new requests, so that the CPU goes to the packets.
	Pause bool
	// Throttle says to ignore some new connections, and Ignored is their share. Their clients then use those that they have.
	Throttle bool
	Ignored  float64
}

// Review is told whether the machine's cores are busy enough to be the cause of late handshakes.
func (g *Gate) Review(now clock.Time, saturated bool) Verdict {
	behind, patient := g.behind(now), now < g.patientUntil
	dialling := behind && g.handshakesLate(now)
	stands := g.stands(now, dialling)
	saturated = saturated || g.responses.late(now) // A Backlog has its own reading of the cores.
	switch {
	case patient && (behind || g.waiting > 0):
		g.patientUntil = now.Add(hurryTime)
	case !patient && stands && saturated:
		g.hurry(now)
	}
	overloaded := g.Hurried(now) || patient
	g.tight = overloaded && saturated && (behind || g.tight)
	if behind {
		g.echoesUntil = now.Add(echoTime)
	}
	// Each waiter costs packets, so there is no use in connections for more than can soon be served.
	crowded := patient && float64(g.waiting) > firstFlight+g.served.recent()
	answers := 1.0
	switch {
	case g.Flooded(now) && !crowded && g.port.inWave(now, g.flood.spare):
	case g.tight && now < g.echoesUntil || crowded:
		g.port.earned = 0
		answers = min(g.port.answers(), tightAnswers)
	case g.Flooded(now): // A little idle time does not show that the dials have ended, since ignoring one costs little.
		if answers = g.port.answers(); answers < 1 {
			g.flood.echoesUntil = max(g.flood.echoesUntil, now.Add(echoTime))
		}
	}
	return Verdict{Pause: dialling && !stands && !overloaded, Throttle: answers < 1, Ignored: 1 - answers}
}

// stands brings standing up to date, and reports whether the machine's backlog is more than a passing one.
func (g *Gate) stands(now clock.Time, behind bool) bool {
	elapsed := min(now.Sub(g.reviewedAt), leastQuiet) // A longer gap is a stall.
	g.reviewedAt = now
	switch {
	case !behind:
		g.standing = max(g.standing-elapsed, 0)
	case g.standing == 0:
		g.standing = time.Nanosecond
	default:
		g.standing = min(g.standing+elapsed, standingBacklog)
	}
	return behind && g.standing == standingBacklog
}

// Hurried reports whether the gateway makes no request wait.
func (g *Gate) Hurried(now clock.Time) bool { return now < g.hurriedUntil }

// Tight reports whether the gateway keeps its queues very short, because its machine is short of CPU for packets.
func (g *Gate) Tight() bool { return g.tight }

func (g *Gate) hurry(now clock.Time) {
	if !g.Hurried(now) {
		g.stayed = 0
		g.flood.resume(now)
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
