package pace

import (
	"cmp"
	"sync"
	"time"
)

const (
	// tail is the share of requests that may be slow, so a Governor holds their 99th percentile.
	tail = 0.01
	// slack is by how much background work may raise that.
	slack = 1.4
	// step is by how much one slow request moves an estimate. A quick one moves it back by tail times that.
	step = 0.04
	// longestStretch keeps the work going, since it may be what relieves the requests.
	longestStretch = 8
	// aftermath is how long background work is still felt, through the flushes and compactions that it causes.
	aftermath = 5 * time.Second
)

// A Governor slows background work for as long as requests feel it. It learns their usual 99th
// percentile while no such work runs, or once slowing it has failed to help.
// The zero value is ready, and is safe for concurrent use.
type Governor struct {
	mu      sync.Mutex
	usual   float64 // in nanoseconds
	stretch float64
	// worked is the time of the last step, and helped that at which slowing the work down last sufficed.
	worked, helped time.Time
	// felt is the time of the last slow request.
	felt time.Time
}

// Note takes the latency of a request. Zero stands for a step of the work that no request waited for.
func (g *Governor) Note(now time.Time, latency time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	took := float64(latency)
	if g.stretch < longestStretch*3/4 {
		g.helped = now
	}
	switch {
	case g.usual == 0:
		g.usual = took
	case took > 0 && (now.Sub(g.worked) > aftermath || now.Sub(g.helped) > aftermath):
		g.usual = follow(g.usual, took > g.usual)
	}
	slow := took > slack*g.usual
	if slow {
		g.felt = now.Add(latency)
	}
	g.stretch = min(max(follow(g.stretch, slow), 1), longestStretch)
}

// Usual returns the percentile that it has learnt, or 0.
func (g *Governor) Usual() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Duration(g.usual)
}

// Assume gives a Governor that has seen no request another's percentile.
func (g *Governor) Assume(usual time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.usual = cmp.Or(g.usual, float64(usual))
}

// follow moves an estimate so that it stays level if a tail of the requests is slow.
func follow(estimate float64, slow bool) float64 {
	if slow {
		return estimate * (1 + step)
	}
	return estimate * (1 - step*tail)
}

// Stretch returns how long a step of the work must rest, given the rest that it takes at full speed.
func (g *Governor) Stretch(now time.Time, rest time.Duration) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	// It takes thousands of quick requests to undo a stretch, and those may never come.
	if now.Sub(g.worked) > aftermath || now.Sub(g.felt) > aftermath {
		g.stretch = 1
	}
	g.worked = now
	return time.Duration(g.stretch * float64(rest))
}
