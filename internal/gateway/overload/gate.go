package overload

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A machine is behind while at least lateRun handshakes in a row have been over lateHandshake late.
	lateHandshake, lateRun = 10 * time.Millisecond, 4
	// It is no burst or stall once they have all been over stormHandshake late for stormTime.
	stormHandshake, stormTime = 40 * time.Millisecond, 50 * time.Millisecond
	// Nor is it once stormDials have been late within stormTime, for which no usual load leaves the clients a reason.
	stormDials = 32
	// Beyond floodHandshake, refusing alone does not let the machine catch up.
	floodHandshake = 150 * time.Millisecond

	// A gateway that has just started may have firstFlight in flight.
	firstFlight = 128
	// A probe lasts longer than the commonest short timeout. One begins in each probeEvery.
	probeTime, probeEvery = 1500 * time.Millisecond, 100 * time.Millisecond
	// Refusing at once is futile if it takes futileRefusals for each request that is served.
	futileRefusals = 7
	// What has been learned of the clients' patience lasts for patienceLasts.
	patienceLasts = 5 * time.Second
)

// Gate is what the lines of one gateway share. The zero value is ready.
//
// It knows which priorities are being shed, and whether waiting does more harm than refusing. A wait is the default: it refuses no burst,
// moves no client to another gateway, and is all that slows a client which retries at once. But an HTTP/1 client opens a connection for each
// request that is held, which costs several times as many packets as a refusal. So the gate is in a hurry, in which lines that shed are kept short,
// if clients give up before their turn, or if the machine cannot keep up with their handshakes although it starts no work.
type Gate struct {
	lines     []*line // those that may have waiters
	shedUntil [len(classes)]clock.Time

	inFlight, ended int

	// These are as of the last Tick. Saturated says that the cores have no time to spare, so that
	// all lines share one bottleneck, and beat is as in window.excuse.
	saturated bool
	beat      time.Duration
	worst     *line // has the longest queue

	// These are of the current run of late handshakes, and of its stormy end.
	late, stormy                   int
	lastLate                       time.Duration
	rushed                         bool
	rushFrom, stormFrom, lateUntil clock.Time
	port                           port

	hurry           spell
	served, refused meter
	stayed          int // probes in a row whose clients did

	nextProbe, patientUntil, impatientUntil clock.Time
}

// NoteHandshake is told how much longer than usual a new connection took to open. A client's kernel answers a handshake
// at once, so that is the machine's queue of packets. Every handshake meets that queue, so one that is prompt shows that there
// is none. Nor does a queue jump in length from one to the next, as the delay of a poor network does.
func (g *Gate) NoteHandshake(now clock.Time, late time.Duration) {
	jumps := (late - g.lastLate).Abs() > max(2*lateHandshake, late/3, g.lastLate/3)
	g.port.dials++
	if g.lastLate = late; late <= lateHandshake || jumps || now >= g.lateUntil {
		g.late, g.stormy = 0, 0
	}
	if late <= lateHandshake {
		return
	}
	if g.late++; g.late%stormDials == 1 {
		g.rushFrom, g.rushed = now, g.late > 1 && now.Sub(g.rushFrom) < stormTime
	}
	if g.lateUntil = now.Add(min(max(late/2, 2*lateHandshake), shortQueue)); g.port.halvings > 0 { // Few are let in.
		g.lateUntil = now.Add(min(late+2*lateHandshake, longQueue/2))
	}
	if late <= stormHandshake || g.stormy == 0 {
		g.stormy, g.stormFrom = 0, now
	}
	if g.stormy++; !g.behind(now) || now.Sub(g.stormFrom) < stormTime && !g.rushed {
		return
	}
	// The handshakes that were ignored come back in clumps, which are no new overload.
	echo := now < g.port.floodedUntil && !g.hurry.lasts(now) && late < floodHandshake && g.sharedQueue(now) < stormHandshake/2
	if late > floodHandshake {
		g.port.flood(now, late)
	}
	if now >= g.patientUntil && !echo {
		g.hurry.begin(now)
		g.shedUntil[Normal+1] = max(g.shedUntil[Normal+1], g.hurry.until)
	}
}

// HandshakesLate reports whether a Tick needs a fresh reading of the cores.
func (g *Gate) HandshakesLate(now clock.Time) bool { return g.late >= lateRun && now < g.lateUntil }

// behind reports whether the machine needs its CPU for packets. With idle cores, late handshakes are the network's doing.
func (g *Gate) behind(now clock.Time) bool { return g.saturated && g.HandshakesLate(now) }

// Shedding reports whether requests are being refused.
func (g *Gate) Shedding(now clock.Time) bool { return now < slices.Max(g.shedUntil[:]) }

// Tight reports whether the gateway is refusing requests while its own machine is short of CPU.
func (g *Gate) Tight(now clock.Time) bool { return g.saturated && g.Shedding(now) }

func (g *Gate) troubled(now clock.Time) bool { return g.HandshakesLate(now) || g.Shedding(now) }

// Watchful reports whether the gate needs a Tick every few milliseconds.
func (g *Gate) Watchful(now clock.Time) bool {
	return len(g.lines) > 0 || g.port.watchful(now) || g.troubled(now)
}

// Tick ends the waits that are over. Saturated says whether the machine's cores are busy.
func (g *Gate) Tick(now clock.Time, wall time.Time, saturated bool) {
	g.saturated, g.beat = saturated, wall.Sub(wall.Truncate(beatEvery))
	g.port.tick(now, saturated)
	for _, l := range g.lines {
		l.advance(now)
	}
	g.lines = slices.DeleteFunc(g.lines, func(l *line) bool { return l.waiters == 0 })
	g.saturated = saturated && g.Watchful(now) // No later reading will come.
}

func (g *Gate) addLine(l *line) {
	if !slices.Contains(g.lines, l) {
		g.lines = append(g.lines, l)
	}
}

// yields reports whether a higher priority than p is being shed.
func (g *Gate) yields(now clock.Time, p Priority) bool {
	return p < Critical && now < g.shedUntil[Critical+1] || p < Normal && now < g.shedUntil[Normal+1]
}

// pressed reports whether requests of a higher priority than p are waiting or being refused.
func (g *Gate) pressed(now clock.Time, p Priority) bool {
	return g.yields(now, p) || slices.ContainsFunc(g.lines, func(l *line) bool { return l.priority > p && now >= l.greedyUntil })
}

// sheds reports whether a line must shed for the sake of another.
func (g *Gate) sheds(now clock.Time, p Priority) bool {
	return g.yields(now, p) || g.saturated && now < g.shedUntil[p+1]
}

// guesses reports whether the gateway has many in flight, and has seen too few end to judge that. Clients turn
// to a gateway that starts in an overload, and the more it lets in, the later it hears of the queue.
func (g *Gate) guesses() bool { return g.inFlight >= firstFlight+3*g.ended }

// sharedQueue is the queue that any request lengthens while the cores are saturated.
// One that stays on its machine never meets the queue of packets, but takes the CPU from it.
func (g *Gate) sharedQueue(now clock.Time) time.Duration {
	if !g.saturated || g.worst == nil || now.Sub(g.worst.window.heardAt) > shortQueue+g.worst.window.queued {
		return 0
	}
	return g.worst.window.queue() / 2 // That line's requests meet it both ways.
}

func (g *Gate) noteEnd(now clock.Time, l *line) {
	if !g.troubled(now) {
		return
	}
	// A slow route's news is too old.
	if g.served.add(now); !l.hotspot && l.window.work < shortQueue && l.window.queue() >= g.sharedQueue(now) {
		g.worst = l
	}
}

func (g *Gate) noteRefusal(now clock.Time) {
	g.refused.add(now)
	if g.hurry.lasts(now) && (g.saturated || now < g.impatientUntil) {
		g.hurry.prolong(now)
	} else if now < g.patientUntil {
		g.patientUntil = now.Add(patienceLasts)
	}
}

// startProbe reports whether to hold a request that is refused. Refusing at once pays only if clients then stay away.
func (g *Gate) startProbe(now clock.Time) bool {
	if now < max(g.nextProbe, g.impatientUntil) {
		return false
	}
	g.nextProbe = now.Add(probeEvery)
	return true
}

// noteStayed takes a client that has sat out a probe.
func (g *Gate) noteStayed(now clock.Time) {
	if g.stayed++; g.stayed >= noiseCount && g.refused.recent(now) > futileRefusals*g.served.recent(now) {
		g.patientUntil, g.hurry.until, g.stayed = now.Add(patienceLasts), 0, 0
	}
}

func (g *Gate) noteImpatient(now clock.Time) {
	g.impatientUntil, g.patientUntil, g.stayed = now.Add(patienceLasts), 0, 0
}
