package gateway

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/gateway/express"
)

const (
	// reviewEvery is how often the gate is reviewed while it is watchful.
	reviewEvery = 5 * time.Millisecond
	// reviewsPerCount spaces the counts of idle connections, each of which looks at them all.
	reviewsPerCount = 20
	// The cores are saturated if they have been idle for under mostIdle of about the last meanOf readings, each of at least coresSpan.
	mostIdle, meanOf, coresSpan = 0.2, 8, 30 * time.Millisecond
	// A flood that is being ignored leaves them idle for under ampleIdle.
	ampleIdle = 0.45
)

// NoteHandshake is told how much longer than usual a new connection took to open.
func (g *Gateway) NoteHandshake(late time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.config.Now()
	g.gate.NoteHandshake(now, late)
	g.startReviews(now)
}

// startReviews is called with mu held.
func (g *Gateway) startReviews(now clock.Time) {
	if !g.reviewing && g.gate.Watchful(now) {
		g.reviewing = true
		go g.reviewGate()
	}
}

// Tight reports whether the gateway is turning requests away because its own machine is short of CPU.
func (g *Gateway) Tight() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.gate.Tight()
}

// reviewGate carries out the gate's verdicts for as long as it is watchful. Otherwise the gate costs a gateway nothing.
func (g *Gateway) reviewGate() {
	ticks, readAt := g.readCores(), time.Now()
	idle, readings := 1.0, 0.0
	g.countIdleConnections()
	for reviews := 1; g.obeyGate(idle < mostIdle, readings > 0 && idle > ampleIdle); reviews++ {
		time.Sleep(reviewEvery)
		if reviews%reviewsPerCount == 0 {
			g.countIdleConnections()
		}
		if time.Since(readAt) < coresSpan {
			continue
		}
		if next := g.readCores(); next.All != ticks.All {
			readings++
			idle += (next.IdleSince(ticks) - idle) / min(readings, meanOf)
			ticks, readAt = next, time.Now()
		}
	}
}

// WatchConnections implements express.Watcher.
func (g *Gateway) WatchConnections(c express.Connections) { g.connections = c }

func (g *Gateway) countIdleConnections() {
	g.mu.Lock()
	wanted := g.connections != nil && g.gate.Flooded(g.config.Now())
	g.mu.Unlock()
	idle := 0
	if wanted {
		idle = g.connections.Idle()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gate.NoteIdleConnections(idle)
}

func (g *Gateway) obeyGate(saturated, ample bool) (watchful bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.config.Now()
	verdict := g.gate.Review(now, saturated)
	if g.paused && !verdict.Pause {
		g.news.Ring()
	}
	g.paused, g.reviewing = verdict.Pause, g.gate.Watchful(now)
	// A proxy would take a gateway that turns its connections away for dead, and add its load to the others'.
	if len(g.config.Proxies) == 0 {
		g.gate.NotePort(now, g.config.Throttle(verdict.Ignored), ample)
	}
	return g.reviewing
}
