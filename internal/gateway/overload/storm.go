package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// Once the cores have had ample time through doubtAfter of late handshakes, only saturated ones count as behind for doubtLasts.
const doubtAfter, doubtLasts = 100 * time.Millisecond, 10 * time.Second

// Load is how busy a machine's cores have lately been.
type Load uint8

const (
	// Unread is the load until the cores have been watched for long enough.
	Unread Load = iota
	// Ample cores have so much time to spare that late handshakes are the network's doing.
	Ample
	// Busy is between the two.
	Busy
	// Saturated cores are a bottleneck that all lines share.
	Saturated
)

// LoadAt is the load of cores that are idle for that share of their time.
func LoadAt(idle float64) Load {
	switch {
	case idle < 0.2:
		return Saturated
	case idle > 0.35:
		return Ample
	}
	return Busy
}

// NoteHandshake is told how much longer than usual a new connection took to open.
//
// An HTTP/1 client whose pool is empty dials for every request, and a dial costs twice as much as a refusal. So a crowd that the machine
// could refuse can be too much for it once the pools are dry, and each moment then adds to a backlog in the clients that it may never clear.
// The gate therefore starts no work from the first late handshakes, which harms nobody. If that is not enough, it refuses at once and shuts the port.
func (g *Gate) NoteHandshake(now clock.Time, late time.Duration) {
	g.dials.noteHandshake(now, late, g.cores(), g.port.isShut())
	g.port.note(now)
	g.flood.noteHandshake(late, g.load == Ample)
	if g.port.opened++; !g.hurry.lasts(now) {
		g.port.opened = 0
	}
	switch {
	case g.load == Ample && g.dials.late(now) && now.Sub(g.dials.runFrom) > doubtAfter:
		g.dials.excessUntil, g.doubtsUntil = now, now.Add(doubtLasts)
	case g.load < Busy:
	case g.behind(now) && (g.dials.storm(now) || g.hurry.lasts(now) && (g.dials.rush(now) || g.port.isShut())):
		g.meetStorm(now, late)
	case late <= lateHandshake && g.port.isShut():
		g.port.stepAt = now
	}
	// Each waiter costs packets, so there is no use in connections for more than can soon be served.
	if now < g.patientUntil && g.load >= Busy && float64(g.waitersFrom(Sheddable)) > firstFlight+g.served.recent(now) {
		if g.patientUntil = now.Add(patienceLasts); g.worthShutting() {
			g.port.shut(now, shortQueue)
		}
	}
}

func (g *Gate) meetStorm(now clock.Time, late time.Duration) {
	// The dials that were ignored come back in clumps. Without more requests, they are no new overload.
	echo := now < g.port.echoesUntil && !g.dials.surge(now) && late < floodHandshake
	if now >= g.patientUntil && !echo {
		g.hurry.begin(now)
		g.shedUntil[Normal+1], g.shared.until = max(g.shedUntil[Normal+1], g.hurry.until), g.hurry.until
	}
	if g.worthShutting() && (late > floodHandshake || g.hurry.lasts(now) && late > g.port.covered(g.cores())) {
		if !g.port.isShut() {
			g.shared.limit *= 0.75
		}
		if g.port.shut(now, late); late > floodHandshake {
			g.flood.begin(now)
		}
	}
}

// HandshakesLate reports whether a Tick needs a fresh reading of the cores.
func (g *Gate) HandshakesLate(now clock.Time) bool { return g.dials.late(now) }

// behind reports whether the machine needs its CPU for packets. That does not wait for a reading of the cores.
func (g *Gate) behind(now clock.Time) bool {
	d := &g.dials
	if g.load == Ample || g.load != Saturated && now < g.doubtsUntil || g.onlyEchoes(now) {
		return false
	}
	// After a prompt handshake, only the shared limit keeps all that has been held back from starting at once.
	return d.rush(now) && (d.run > 0 || !g.shared.lasts(now)) || d.late(now) && (now < d.trialUntil || g.port.isShut())
}

// noteRequest meets a crowd whose pools are not yet dry, at a gateway that was busy already. Its work would otherwise have filled the machine by its first dial.
func (g *Gate) noteRequest(now clock.Time) {
	g.shared.came++
	g.dials.noteRequest(now, g.cores(), g.Shedding(now) || g.flood.lasts(now))
	if g.dials.surge(now) && g.dials.usual > float64(leastDials/2*g.cores()) && g.load != Ample && g.shared.swollen(now, g.cores()) {
		g.shared.until = max(g.shared.until, g.dials.surgeUntil)
	}
}
