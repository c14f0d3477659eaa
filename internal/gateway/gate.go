package gateway

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/gateway/overload"
)

const (
	// tickEvery is how often the gate is given the time while it is watchful.
	tickEvery = 5 * time.Millisecond
	// The cores' load is the mean of about the last meanOf readings, each of at least coresSpan and of leastTicks for each core.
	meanOf, coresSpan, leastTicks = 8, 30 * time.Millisecond, 4
)

// NoteHandshake is told how much longer than usual a new connection took to open.
func (g *Gateway) NoteHandshake(late time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.config.Now()
	g.gate.NoteHandshake(now, late)
	g.startTicks(now)
}

// Tight reports whether the gateway is turning requests away while its own machine is short of CPU.
func (g *Gateway) Tight() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.gate.Tight(g.config.Now())
}

// TakeQueueing returns the queueing that the gateway's requests have shown since the last call.
func (g *Gateway) TakeQueueing() overload.Reading {
	reading := overload.Reading{Waiting: int(g.waiting.Load())}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.gate.Shedding(g.config.Now()) {
		reading.Waiting++
	}
	for _, v := range g.versions {
		for _, e := range v.entries {
			e.limiter.AddReading(&reading)
		}
	}
	return reading
}

// startTicks is called with mu held.
func (g *Gateway) startTicks(now clock.Time) {
	if !g.ticking && g.gate.Watchful(now) {
		g.ticking = true
		go g.tickGate()
	}
}

// tickGate runs for as long as the gate is watchful. Otherwise the gate costs a gateway nothing.
func (g *Gateway) tickGate() {
	ticks, readAt := g.readCores(), time.Now()
	load, idle, readings := overload.Unread, 0.0, 0.0
	for {
		watchful, late := g.tick(load)
		if !watchful {
			return
		}
		if late && load == overload.Ample { // A storm cannot wait for the mean to follow.
			readings = 0
		}
		if time.Sleep(tickEvery); time.Since(readAt) < coresSpan {
			continue
		}
		if next := g.readCores(); next.All == 0 || next.All-ticks.All >= uint64(leastTicks*next.Cores) {
			readings++
			idle += (next.IdleSince(ticks) - idle) / min(readings, meanOf)
			ticks, readAt, load = next, time.Now(), overload.LoadAt(idle)
		}
	}
}

func (g *Gateway) tick(load overload.Load) (watchful, late bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.config.Now()
	g.gate.Tick(now, time.Now(), load)
	// A proxy would take a gateway that ignores its connections for dead, and add its load to the others'.
	if len(g.config.Proxies) == 0 {
		g.config.Throttle(1 - g.gate.Answers())
		g.gate.NoteIgnored(g.config.Ignored())
	}
	if g.ticking = g.gate.Watchful(now); !g.ticking {
		g.gate.Tick(now, time.Now(), overload.Unread) // No later reading will come.
	}
	return g.ticking, g.gate.HandshakesLate(now)
}
