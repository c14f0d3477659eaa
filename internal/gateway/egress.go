package gateway

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/gateway/overload"
)

const (
	// At most one response is sampled in sampleEvery, and the samples are checked at most once in checkEvery.
	sampleEvery, checkEvery = 10 * time.Millisecond, 5 * time.Millisecond
	// leastLate is how many connections must be late at once, since any one may have lost a packet.
	leastLate, maxSamples = 2, 64
	// A time without requests counts for at most longestGap. It may be a stall of this machine or of its clients.
	longestGap = 50 * time.Millisecond
	// Late acknowledgements count only while the cores have been idle for under mostIdle of at least idleSpan.
	idleSpan = 50 * time.Millisecond
	// A sample that was over hungUpAfter late when its connection closed still counts, up to an age of sampleLife.
	hungUpAfter, sampleLife = 400 * time.Millisecond, 2 * time.Second
)

// egress measures how far the machine is behind with its packets, by how long responses to HTTP/1 clients
// go unacknowledged. That queue is in the kernel, where no request's own times show it. Between
// samples and checks it costs a request two atomic loads.
type egress struct {
	nextCheck, nextSample atomic.Int64 // clock.Times

	mu sync.Mutex // it is taken before Gateway.mu
	// pending holds the samples since the last that was acknowledged, oldest first, each of another connection.
	pending     []sampledResponse
	busy        time.Duration // see overload.Backlog
	lastArrival clock.Time
	hurried     bool
	// saturated is what the cores' ticks said at coresAt.
	saturated bool
	ticks     cores.Ticks
	coresAt   clock.Time
}

type sampledResponse struct {
	socket *net.TCPConn
	before socketState
	at     clock.Time
	busy   time.Duration
	late   time.Duration // at the last check that found its connection open
}

// socketState is what the kernel knows of a connection.
type socketState struct {
	acknowledged uint64        // bytes
	roundTrip    time.Duration // the shortest so far
}

// sampleEgress follows the response to a request that has ended, if a sample is due.
func (g *Gateway) sampleEgress(now clock.Time, q *request) {
	e := &g.egress
	if int64(now) < e.nextSample.Load() || q.r.ProtoMajor != 1 || q.stream != nil {
		return
	}
	e.nextSample.Store(int64(now.Add(sampleEvery)))
	e.mu.Lock()
	defer e.mu.Unlock()
	socket := socketOf(q.r)
	state, open := g.stateOf(socket)
	if open && len(e.pending) < maxSamples && !slices.ContainsFunc(e.pending, func(s sampledResponse) bool { return s.socket == socket }) {
		e.pending = append(e.pending, sampledResponse{socket: socket, before: state, at: now, busy: e.busy + min(now.Sub(e.lastArrival), longestGap)})
	}
}

// watchEgress is called as a request arrives. It gives the gate a new reading if one is due.
func (g *Gateway) watchEgress(now clock.Time) {
	e := &g.egress
	if int64(now) < e.nextCheck.Load() {
		return
	}
	e.nextCheck.Store(int64(now.Add(checkEvery)))
	e.mu.Lock()
	defer e.mu.Unlock()
	e.busy += min(max(now.Sub(e.lastArrival), 0), longestGap)
	e.lastArrival = now
	backlog := overload.Backlog{Late: g.lateness(now), Busy: e.busy}
	backlog.Saturated = backlog.Late > overload.ShortBacklog/4 && g.saturated(now)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gate.NoteBacklog(now, backlog)
	e.hurried = g.gate.Hurried(now)
	g.startReviews(now)
}

// saturated reports whether the machine can be the cause of late acknowledgements. Some clients always delay
// theirs by up to 200 ms, and the network may be at fault. It is called with egress.mu held.
func (g *Gateway) saturated(now clock.Time) bool {
	e := &g.egress
	if now.Sub(e.coresAt) >= idleSpan {
		ticks := g.readCores()
		e.saturated, e.ticks, e.coresAt = ticks.IdleSince(e.ticks) < mostIdle, ticks, now
	}
	return e.saturated
}

// lateness drops the samples up to the last that has been acknowledged, and returns how late the rest are.
// Each is allowed its own connection's round trip, so distant clients are not late.
func (g *Gateway) lateness(now clock.Time) (late time.Duration) {
	e := &g.egress
	for i := len(e.pending) - 1; i >= 0; i-- {
		s := &e.pending[i]
		state, open := g.stateOf(s.socket)
		if state.acknowledged > s.before.acknowledged {
			e.pending = slices.Delete(e.pending, 0, i+1)
			break
		}
		age := e.busy - s.busy
		if e.hurried {
			age = now.Sub(s.at) // requests may have stopped because of the backlog itself
		}
		if open {
			s.late = age - s.before.roundTrip
		}
		if now.Sub(s.at) > sampleLife || !open && s.late < hungUpAfter {
			e.pending = slices.Delete(e.pending, i, i+1)
		} else {
			late = max(late, s.late)
		}
	}
	if len(e.pending) < leastLate {
		return 0
	}
	return late
}
