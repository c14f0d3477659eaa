package route

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A key is busy if it comes again within repeatsPerOwner requests for each owner. However
// hot it is, its other requests then come to under a fifth of one owner's share.
const repeatsPerOwner = 2

// A keyedEntry sends a route's requests to the owners in its KeyModule, so that the hop and the keyed call are one round trip.
type keyedEntry struct {
	module   int
	requests atomic.Uint32
	// seen holds, by a key's hash, the upper half of that hash and the number of its last request.
	seen [2048]atomic.Uint64
}

// keyedEntries returns the entries by route, with nil for a route that does not enter at its KeyModule.
func keyedEntries(program *control.Program, routes *control.Routes) []*keyedEntry {
	entries := make([]*keyedEntry, len(program.Routes))
	for i, route := range program.Routes {
		if module, ok := EntersAt(program, routes, i); ok && route.KeyModule != "" {
			entries[i] = &keyedEntry{module: module}
		}
	}
	return entries
}

// EntersAt returns the module at whose owners a route's requests should enter. There is none unless the
// route names a key, and every owner runs the route's module too. The planner's model has the same rule.
func EntersAt(program *control.Program, routes *control.Routes, route int) (module int, ok bool) {
	r := program.Routes[route]
	if r.KeyModule == "" {
		return r.Module, r.KeyParam != ""
	}
	module = program.KeyModule(route)
	lacksRoute := func(s control.Shape) bool {
		return slices.Contains(s.Modules, module) && !slices.Contains(s.Modules, r.Module)
	}
	return module, module >= 0 && !slices.ContainsFunc(routes.Shapes, lacksRoute)
}

// hasKeyModule reports whether the target is a request whose key is another module's.
func (r *Router) hasKeyModule(target Target) bool {
	return target.Keyed && target.Method == control.Handler && r.config.Program.Routes[target.Route].KeyModule != ""
}

// entrance returns the owner at which such a request should enter, or nil if it must go as one without a key.
//
// The hop costs no more than the call that it saves, and a request with an idempotency key waits for its claim meanwhile.
// A busy key's requests are spread, because an owner that can carry all of its calls may not carry all of its handlers.
func (r *Router) entrance(t *table, target Target, tried []*link) *link {
	e := t.keyedEntries[target.Route]
	if e == nil {
		return nil
	}
	holders, hash := t.holders[e.module].links, r.keyHash(e.module, target.Key)
	if !e.busy(hash, len(holders)) {
		var buffer [maxOwners]*link
		return leastLoaded(r.owners(t, e.module, hash, tried, buffer[:0]), target.Route, nil)
	}
	if nearest := leastLoaded(holders, target.Route, tried); nearest != nil && nearest.sameMachine && rand.Float32() >= t.steering.Load().Shed {
		return nearest
	}
	return nil
}

// busy counts a request, and reports whether its key has come lately.
func (e *keyedEntry) busy(hash uint64, owners int) bool {
	number := e.requests.Add(1)
	last := e.seen[hash%uint64(len(e.seen))].Swap(hash>>32<<32 | uint64(number))
	return last>>32 == hash>>32 && number-uint32(last) <= uint32(repeatsPerOwner*owners)
}
