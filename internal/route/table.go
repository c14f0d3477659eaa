package route

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// table is a fixed view of routes and peers, arranged for picking.
type table struct {
	routes *control.Routes
	peers  *control.Peers
	// These two are never nil.
	ownerWeights atomic.Pointer[ownerWeights]
	steering     atomic.Pointer[control.Steering]
	byShape      []pool
	// holders lists, for each module, the peers that run it.
	holders []pool
	// entries is by route, and calls by route and then method.
	entries [][]control.Share
	calls   [][][]control.Share
	// keyedEntries is by route.
	keyedEntries []*keyedEntry
	// delays is by route, and is 0 for a critical one.
	delays []time.Duration
}

func (r *Router) newTable(routes *control.Routes, peers *control.Peers, byShape []pool) *table {
	program := r.config.Program
	t := &table{
		routes: routes, peers: peers, byShape: byShape,
		holders: make([]pool, len(program.Modules)),
		calls:   make([][][]control.Share, len(program.Routes)),
	}
	t.keyedEntries = keyedEntries(program, routes)
	t.delays = make([]time.Duration, len(program.Routes))
	for i, route := range program.Routes {
		if i < len(routes.Delays) && route.Priority <= 0 {
			t.delays[i] = routes.Delays[i]
		}
	}
	for shape := range byShape {
		for _, module := range routes.Shapes[shape].Modules {
			t.holders[module].links = append(t.holders[module].links, byShape[shape].links...)
		}
	}
	if len(routes.Shapes) > 0 {
		// A machine with no home yet borrows the first shape's, which beats picking blindly.
		t.entries = routes.Shapes[max(peers.Home, 0)].Entries
	}
	for _, call := range routes.Calls {
		if call.Route == control.NoRoute {
			continue
		}
		if t.calls[call.Route] == nil {
			t.calls[call.Route] = make([][]control.Share, len(program.Methods))
		}
		t.calls[call.Route][call.Method] = call.Shares
	}
	return t
}

func (t *table) shares(target Target) []control.Share {
	switch {
	case target.Route == control.NoRoute:
	case target.Method == control.Handler:
		if target.Route < len(t.entries) {
			return t.entries[target.Route]
		}
	case t.calls[target.Route] != nil:
		return t.calls[target.Route][target.Method]
	}
	return nil
}

// gained reports whether a module has a peer that it lacked in an earlier table.
func (t *table) gained(earlier *table, module int) bool {
	return t != earlier && slices.ContainsFunc(t.holders[module].links, func(l *link) bool {
		return !slices.Contains(earlier.holders[module].links, l)
	})
}

func (t *table) delay(route int) time.Duration {
	if route == control.NoRoute {
		return 0
	}
	return t.delays[route]
}

// pick returns a usable peer for the target that is not in tried, or nil.
func (r *Router) pick(target Target, tried []*link) *link {
	t := r.table.Load()
	if r.hasKeyModule(target) {
		if l := r.entrance(t, target, tried); l != nil {
			return t.calmer(l, &t.holders[t.keyedEntries[target.Route].module], target, tried)
		}
	} else if target.Keyed {
		var buffer [maxOwners]*link
		hash := r.keyHash(target.Module, target.Key)
		if len(tried) == 0 {
			r.keyFrequency[target.Module].count(hash)
		}
		return leastLoaded(r.owners(t, target.Module, hash, tried, buffer[:0]), target.Route, nil)
	}
	if shares := t.shares(target); len(shares) > 0 {
		first := draw(shares, -1)
		shed := target.Method == control.Handler && rand.Float32() < t.steering.Load().Shed
		for i := range shares {
			at := (first + i) % len(shares)
			pool := &t.byShape[shares[at].Shape]
			if shed || !pool.local {
				if l := pool.partner(target.Route, tried); l != nil {
					return t.calmer(l, pool, target, tried)
				}
			}
			if l := pool.pick(target.Route, tried); l != nil {
				return t.relieve(t.calmer(l, pool, target, tried), shares, at, target.Route, tried)
			}
		}
	}
	return t.holders[target.Module].pick(target.Route, tried)
}

// relieve returns l, which was drawn for shares[at], unless it is backed up and a peer
// of another share has fewer calls under way for its weight. On a small fleet most
// shapes have one process, so this is the only choice that sees their load.
func (t *table) relieve(l *link, shares []control.Share, at, route int, tried []*link) *link {
	queue := l.calls(route).Load() - 1
	if len(shares) == 1 || !l.load(route).backedUp() {
		return l
	}
	load := func(calls int32, share control.Share) float32 {
		return float32(calls) * float32(len(t.byShape[share.Shape].links)) / share.Weight
	}
	share := shares[draw(shares, at)]
	other := t.byShape[share.Shape].pick(route, tried)
	if other != nil && !other.lagging() && load(other.calls(route).Load()+1, share) < load(queue, shares[at]) {
		return other
	}
	return l
}

// draw returns the index of a share other than not, chosen by weight.
func draw(shares []control.Share, not int) int {
	var total float32
	for i, share := range shares {
		if i != not {
			total += share.Weight
		}
	}
	left := rand.Float32() * total
	for i, share := range shares {
		if i == not {
			continue
		}
		if left -= share.Weight; left < 0 {
			return i
		}
	}
	return 0
}

// leastLoaded returns the usable link on this machine if there is one, and
// otherwise the better of two: the one that does not lag, or has fewer of the route's
// calls under way. It skips those in tried.
func leastLoaded(links []*link, route int, tried []*link) *link {
	for _, l := range links {
		if l.sameMachine && l.usable() != nil && !slices.Contains(tried, l) {
			return l
		}
	}
	if len(links) == 0 {
		return nil
	}
	var first *link
	start := rand.IntN(len(links))
	for i := range links {
		l := links[(start+i)%len(links)]
		conn := l.usable()
		switch {
		case conn == nil || slices.Contains(tried, l):
		case first == nil:
			first = l
		case first.lagging() != conn.Lagging():
			if conn.Lagging() {
				return first
			}
			return l
		case l.calls(route).Load() < first.calls(route).Load():
			return l
		default:
			return first
		}
	}
	return first
}
