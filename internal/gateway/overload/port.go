package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A flooded port answers about portDials new connections in each portSpan. It begins with one in 1<<firstHalvings.
	portDials, portSpan        = 48, 300 * time.Millisecond
	firstHalvings, maxHalvings = 4, 6
	// A client's kernel repeats a handshake that was ignored within firstEcho, and goes on for floodEchoes.
	firstEcho, floodEchoes = 1200 * time.Millisecond, 20 * time.Second
)

// port protects a machine that cannot catch up by refusing, since its clients go on dialling. Each handshake that
// it answers joins the queue in which the renewal of its lease waits, and one that it ignores costs a fifth as much.
type port struct {
	halvings                int // of the share that is answered
	heldUntil, floodedUntil clock.Time
	dials                   int // since countedFrom
	countedFrom             clock.Time
}

// flood is told how late a handshake was. News of what the port does now comes that much later, and the first of the ignored return after a second.
func (p *port) flood(now clock.Time, late time.Duration) {
	if !p.watchful(now) {
		p.dials, p.countedFrom = 0, now
	}
	p.halvings = max(p.halvings, firstHalvings)
	p.heldUntil, p.floodedUntil = now.Add(late+firstEcho), now.Add(floodEchoes)
}

// tick keeps to portDials for as long as the ignored may return, unless the cores have time for more.
func (p *port) tick(now clock.Time, saturated bool) {
	if now.Sub(p.countedFrom) < portSpan {
		return
	}
	switch scarce := saturated && now < p.floodedUntil; {
	case scarce && p.dials > portDials && p.halvings > 0:
		p.halvings = min(p.halvings+1, maxHalvings)
	case now >= p.heldUntil && (!scarce || p.dials < portDials/2):
		p.halvings = max(p.halvings-1, 0)
	}
	p.dials, p.countedFrom = 0, now
}

func (p *port) watchful(now clock.Time) bool { return p.halvings > 0 || now < p.floodedUntil }

// Answers is the share of new connections that the gateway's port should answer. TCP tries the others again after a second.
func (g *Gate) Answers() float64 { return 1 / float64(int(1)<<g.port.halvings) }
