package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// floodEchoes is for how long a stock client repeats a handshake that was ignored.
	floodEchoes = 30 * time.Second
	// Those repeats do not explain a lateness of stormLate, or half that once a hurry has ended, nor stormDemand times the requests that are being served.
	stormLate, stormDemand = 400 * time.Millisecond, 2
	// Clients with spareConnections that are idle have no requests that wait for one.
	spareConnections = 128
	// The load has fallen if the demand over demandSpan is within fallenDemand times what the gateway admits, or has carried.
	demandSpan, fallenDemand, carriedSpans = 200 * time.Millisecond, 1.25, 8
)

// flood is what a gate keeps of a time when its machine was far behind with its packets.
//
// A flood leaves two things that would keep it going after the load has fallen. A tight limit refuses part of a load that
// the machine can carry, and those refusals prolong the hurry. And the handshakes that were ignored come back in clumps, which
// look like the start of the next storm. But clients dial for a request only when they have no idle connection. So while
// they have many, the requests that arrive are the whole demand, and the gate goes by those.
type flood struct {
	echoesUntil, stormUntil clock.Time
	spare                   bool
	fellAt                  clock.Time // when the load last fell, which ends the limits from before

	// These count the requests since countedFrom.
	came, admitted int
	countedFrom    clock.Time
	// carried is the requests a second that were admitted outside a hurry, over about carriedSpans.
	carried float64
}

// NoteIdleConnections is told how many connections have had no request for a good while.
func (g *Gate) NoteIdleConnections(n int) { g.flood.spare = n >= spareConnections }

// Flooded reports whether the gate wants NoteIdleConnections.
func (g *Gate) Flooded(now clock.Time) bool { return now < g.flood.echoesUntil }

// noteLateness is told how late a handshake or the responses were.
func (g *Gate) noteLateness(now clock.Time, late time.Duration) {
	if g.tight && late > longBacklog {
		if !g.Flooded(now) {
			g.flood.carried = g.served.rate
		}
		g.flood.echoesUntil = now.Add(floodEchoes)
	}
	if late > stormLate || late > stormLate/2 && !g.Hurried(now) {
		g.flood.stormUntil = now.Add(stormLate)
	}
}

// onlyEchoes reports whether late packets are no sign of an overload.
func (g *Gate) onlyEchoes(now clock.Time) bool { return g.stormPassed(now) && !g.Hurried(now) }

func (g *Gate) stormPassed(now clock.Time) bool {
	return g.Flooded(now) && g.flood.spare && now >= max(g.flood.stormUntil, g.patientUntil)
}

// countDemand is told of each request while the gate is Flooded.
func (g *Gate) countDemand(now clock.Time) {
	f := &g.flood
	f.came++
	g.port.requests++
	span := now.Sub(f.countedFrom)
	carried := max(f.carried, g.served.rate) * max(span, demandSpan).Seconds()
	if float64(f.came) > leastSurge+stormDemand*carried {
		f.stormUntil = now.Add(stormLate)
	}
	if span < demandSpan {
		return
	}
	came, admitted := float64(f.came), float64(min(f.admitted, f.came))
	switch {
	case !g.Hurried(now):
		f.carried += (admitted/span.Seconds() - f.carried) / carriedSpans
	case g.stormPassed(now) && came > leastSurge && came <= fallenDemand*max(admitted, carried):
		g.hurriedUntil, g.tight, f.fellAt = now, false, now
		f.carried = max(f.carried, came/span.Seconds())
	}
	f.came, f.admitted, f.countedFrom = 0, 0, now
}

// resume is told of each new hurry. One that follows a fall so soon shows that the machine no longer carries what it did.
func (f *flood) resume(now clock.Time) {
	if now.Sub(f.fellAt) < baseQueueTimeout {
		f.carried = 0
	}
}
