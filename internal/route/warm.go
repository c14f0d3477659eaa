package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/control"
)

// Handshakes are the largest cost of a move or a rollout, during which peers change
// many times a second. So a router dials at once only enough to reach every module, its partners
// and the owners of keys. Calls open more, and the rest of what the plan may use waits until it has settled.
const (
	// settleTime is how long routes and peers must stay the same to have settled.
	settleTime = time.Second
	// lingerTime is how long a dropped peer's connection is kept, in case it comes back.
	lingerTime = 10 * time.Second
	// droppedPeerTimeout is how long a silent peer's calls are waited for once the manager has dropped it too.
	// Clients time out soon after, and would blame the healthy gateways through which those calls came.
	droppedPeerTimeout = 3 * time.Second
	// dialGap spaces out dials, since a burst of them delays a small machine's requests.
	dialGap = 15 * time.Millisecond
	// spareGap spaces out the dials for a pool that has partners. A version's first calls would otherwise
	// start all that are left, on every machine at once, and at dialGap they take a quarter of a core.
	spareGap = 250 * time.Millisecond
	// warmTime is how long the dials that no call waits for are spread over.
	warmTime = 3 * time.Second
	// Every machine hears of a key's new owner at once. So each waits for a random part
	// of crowdGap for each machine, but of no more than crowdTime.
	crowdGap, crowdTime = 20 * time.Millisecond, 10 * time.Second
	// Before its version's cut an owner has no calls to delay, and gives way to the other version's. It takes its crowd this many times as fast.
	startingHaste = 2
	// But the handshakes' packets give way to nothing, and every machine hears of a new version's peers at once.
	// So the first dials are spread over at least startingGap for each machine, up to startingTime.
	startingGap, startingTime = 60 * time.Millisecond, time.Second
)

// A pool is a set of peers that can take the same call.
type pool struct {
	// local is set if one of the links stays on this machine.
	local    bool
	links    []*link
	whole    atomic.Bool // all have been opened
	partners atomic.Pointer[partners]
}

// pick is leastLoaded. Each call that leaves this machine also opens one more link, unless the pool has partners and one was opened lately.
func (p *pool) pick(route int, tried []*link) *link {
	l := leastLoaded(p.links, route, tried)
	if p.whole.Load() || l != nil && (l.sameMachine || p.partners.Load() != nil && l.router.dialledLately()) {
		return l
	}
	if !slices.ContainsFunc(p.links, (*link).openInTurn) {
		p.whole.Store(true)
	}
	return l
}

func (p *pool) warm() {
	for _, l := range p.links {
		if !l.opened.Load() {
			time.AfterFunc(rand.N(warmTime), func() { l.open(0) })
		}
	}
}

// turn returns how long the next dial must wait.
func (r *Router) turn() time.Duration {
	r.turns.Lock()
	defer r.turns.Unlock()
	now := time.Now()
	wait := max(r.nextTurn.Sub(now), 0)
	r.nextTurn = now.Add(wait + dialGap)
	return wait
}

func (r *Router) dialledLately() bool {
	r.turns.Lock()
	defer r.turns.Unlock()
	return time.Since(r.nextTurn) < spareGap
}

// meet opens the links that the first calls will use: to the partners that the plan expects
// it to call, and to every owner of keys, since callers agree on a key's owner only if each
// can reach them all. Until then its keys go to the next in rank. The caller holds mu.
func (r *Router) meet(t *table) {
	r.awaited = r.awaited[:0]
	for shape, expected := range r.expected(t, t.routes) {
		if partners := t.byShape[shape].partners.Load(); expected && partners != nil {
			for _, l := range partners.links {
				l.openInTurn()
				r.awaited = append(r.awaited, l)
			}
		}
	}
	for module := range t.holders {
		if !r.picksOwners(module) {
			continue
		}
		for _, l := range t.holders[module].links {
			if !l.sameMachine {
				l.open(rand.N(crowding(t.peers)))
				r.awaited = append(r.awaited, l)
			}
		}
	}
}

// crowding returns over how long the fleet's dials to a new owner of keys are spread.
func crowding(peers *control.Peers) time.Duration {
	usual := min(crowdGap*time.Duration(peers.Fleet+1), crowdTime)
	if !peers.Starting {
		return usual
	}
	return max(usual/startingHaste, leisure(peers))
}

// leisure returns over how long a version's first dials are spread. A call that waits for one hurries it.
func leisure(peers *control.Peers) time.Duration {
	if !peers.Starting {
		return 0
	}
	return min(startingGap*time.Duration(peers.Fleet+1), startingTime)
}

// met reports whether nearly all the links that meet opened have been dialled, with or without success.
// A few may be left, so that an owner that keeps restarting holds up no large fleet.
func (r *Router) met() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	pending := 0
	for _, l := range r.awaited {
		if !l.dialled.Load() {
			pending++
		}
	}
	return pending <= len(r.awaited)/10
}

// narrowed returns the peers of a shape that the router may use. A shape with a keyed
// module is listed whole, but a gateway that picks none of its owners needs only some.
func (r *Router) narrowed(peers []control.Peer, shape control.Shape) []control.Peer {
	const most = widestWindow + 1 // with the machine's own
	if r.config.Self != 0 || len(peers) <= most || slices.ContainsFunc(shape.Modules, r.picksOwners) {
		return peers
	}
	self := xxhash.Sum64String(r.config.Machine)
	// Its own comes first, since mix leaves 0 as it is, and then its partners.
	distance := func(p control.Peer) uint64 {
		if r.isPartner(p) {
			return 1
		}
		return mix(self ^ xxhash.Sum64String(p.Machine))
	}
	return slices.SortedFunc(slices.Values(peers), func(a, b control.Peer) int { return cmp.Compare(distance(a), distance(b)) })[:2*window]
}

// cover opens the links on this machine, and one to each module that has no other, within spread.
func (r *Router) cover(t *table, spread time.Duration) {
	for _, l := range r.links {
		if l.sameMachine {
			l.open(0)
		}
	}
	self := xxhash.Sum64String(r.config.Machine)
	for module := range t.holders {
		links := t.holders[module].links
		if !r.needs(module) || slices.ContainsFunc(links, func(l *link) bool { return l.opened.Load() && !l.silent.Load() }) {
			continue
		}
		var best *link
		for _, l := range links {
			if !l.opened.Load() && (best == nil || mix(self^l.rank) > mix(self^best.rank)) {
				best = l
			}
		}
		if best != nil {
			best.open(rand.N(spread + 1))
		}
	}
}

// standIn covers the modules of a peer that has been found silent.
func (r *Router) standIn() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cover(r.table.Load(), 0)
}

// settle opens every link that the plan will use, unless t has been replaced.
func (r *Router) settle(t *table, routes *control.Routes) {
	if r.table.Load() != t {
		return
	}
	for shape, expected := range r.expected(t, routes) {
		if expected {
			t.byShape[shape].warm()
		}
	}
}

// drop retires a link that has left the peers, unless it returns soon. The caller holds mu.
func (r *Router) drop(l *link) {
	conn := l.conn.Load()
	if conn != nil {
		conn.GiveUpAfter(droppedPeerTimeout) // Its silence may be too young to have made it unresponsive.
	}
	if conn == nil || !conn.Responsive() {
		l.retire()
		return
	}
	until := time.Now().Add(lingerTime)
	r.dropped[l.peer.Incarnation], l.lingers = l, until
	time.AfterFunc(lingerTime, func() { r.forget(l, until) })
}

// forget retires l if it is dropped, and was to linger no later than by.
func (r *Router) forget(l *link, by time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dropped[l.peer.Incarnation] == l && !l.lingers.After(by) {
		delete(r.dropped, l.peer.Incarnation)
		l.retire()
	}
}

// expected reports, for each shape, whether the plan sends this router's calls to
// its replicas on other machines.
func (r *Router) expected(t *table, routes *control.Routes) []bool {
	program, expected := r.config.Program, make([]bool, len(routes.Shapes))
	expect := func(shares []control.Share) {
		for _, share := range shares {
			if !t.byShape[share.Shape].local {
				expected[share.Shape] = true
			}
		}
	}
	for shape, s := range routes.Shapes {
		expected[shape] = r.config.Self != 0 && slices.ContainsFunc(s.Modules, func(m int) bool { return program.Modules[m].Isolated })
	}
	if r.config.Self == 0 {
		for _, shares := range t.entries {
			expect(shares)
		}
		return expected
	}
	for shape, s := range routes.Shapes {
		if !slices.ContainsFunc(t.byShape[shape].links, func(l *link) bool { return l.peer.Incarnation == r.config.Self }) {
			continue
		}
		for _, call := range routes.Calls {
			if !slices.Contains(s.Modules, program.Methods[call.Method].Module) {
				expect(call.Shares)
			}
		}
	}
	return expected
}

// picksOwners reports whether the router sends calls to a module by their keys.
func (r *Router) picksOwners(module int) bool {
	program := r.config.Program
	if r.config.Self != 0 {
		return program.Modules[module].Keyed
	}
	return slices.ContainsFunc(program.Routes, func(route control.Route) bool {
		if route.KeyModule != "" {
			return route.KeyModule == program.Modules[module].Name
		}
		return route.Module == module && route.KeyParam != ""
	})
}
