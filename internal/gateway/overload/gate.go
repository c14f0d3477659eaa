package overload

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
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
// if clients give up before their turn, or if the machine cannot keep up with their handshakes although it starts no work (storm.go).
type Gate struct {
	// Cores is how many the machine has. The default is one.
	Cores int

	lines     []*line // those that may have waiters
	shedUntil [len(classes)]clock.Time

	inFlight, ended int
	highest         Priority // of any request so far

	// These are as of the last Tick. Beat is as in window.excuse.
	load Load
	beat time.Duration

	dials       dials
	doubtsUntil clock.Time
	port        port
	flood       flood
	shared      shared

	hurry           spell
	served, refused meter
	stayed          int // probes in a row whose clients did

	nextProbe, patientUntil, impatientUntil clock.Time
	// Until leavingUntil, clients leave in numbers.
	leavingUntil clock.Time
}

func (g *Gate) cores() int { return max(g.Cores, 1) }

// Shedding reports whether requests are being refused.
func (g *Gate) Shedding(now clock.Time) bool { return now < slices.Max(g.shedUntil[:]) }

// Tight reports whether the gateway is refusing requests while its own machine is short of CPU.
func (g *Gate) Tight(now clock.Time) bool { return g.load == Saturated && g.Shedding(now) }

func (g *Gate) troubled(now clock.Time) bool {
	return g.dials.late(now) || g.dials.rush(now) || g.shared.lasts(now) || g.Shedding(now)
}

// Watchful reports whether the gate needs a Tick every few milliseconds.
func (g *Gate) Watchful(now clock.Time) bool {
	return len(g.lines) > 0 || g.port.halvings > 0 || g.flood.lasts(now) || g.troubled(now)
}

// Tick ends the waits that are over. The load holds until the next.
func (g *Gate) Tick(now clock.Time, wall time.Time, load Load) {
	g.load, g.beat = load, wall.Sub(wall.Truncate(beatEvery))
	g.port.tick(now, load == Ample)
	g.flood.tick(now, g.cores())
	if g.hurry.lasts(now) && g.onlyEchoes(now) {
		g.hurry.until, g.shedUntil, g.shared.until = 0, [len(classes)]clock.Time{}, 0
	}
	if g.Tight(now) {
		g.shared.until = now.Add(limitLasts)
	} else if load == Ample && !g.Shedding(now) {
		g.shared.until = 0
	}
	if g.shared.lasts(now) {
		g.passOn(now)
	}
	for _, l := range g.lines {
		l.advance(now)
	}
	g.lines = slices.DeleteFunc(g.lines, func(l *line) bool { return l.waiters == 0 })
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
	return g.yields(now, p) || (g.load == Saturated || g.hurry.lasts(now)) && now < g.shedUntil[p+1]
}

// guesses reports whether the gateway has many in flight, and has seen too few end to judge that. Clients turn
// to a gateway that starts in an overload, and the more it lets in, the later it hears of the queue.
func (g *Gate) guesses() bool { return g.inFlight >= firstFlight+3*g.ended }

func (g *Gate) noteEnd(now clock.Time, queue time.Duration) {
	g.shared.observe(now, queue, g.cores(), g.load == Saturated)
	if g.troubled(now) {
		g.served.add(now)
	}
}

func (g *Gate) noteRefusal(now clock.Time) {
	g.refused.add(now)
	if g.hurry.lasts(now) && (g.load >= Busy || now < g.impatientUntil) {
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
