package route

import (
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// partners are the links that get a pool's calls while they are well. Calls on a few
// busy links share packets and acknowledgements, which calls that are spread thin cannot.
type partners struct {
	links []*link
	// upTo holds the running sum of their weights.
	upTo []float32
}

// Steer replaces the steering, which may be nil.
func (r *Router) Steer(steering *control.Steering) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.steering == steering || r.closed {
		return
	}
	r.steering = steering
	if t := r.table.Load(); r.follow(t) {
		r.meet(t)
	} else {
		r.rebuild(t.routes, t.peers)
	}
}

// follow applies the steering to t, and reports whether t has every partner that
// narrowed may have left out. The caller holds mu.
func (r *Router) follow(t *table) (whole bool) {
	s := r.steering
	if s == nil || len(s.Partners) != len(t.byShape) {
		s = &control.Steering{Partners: make([][]control.Partner, len(t.byShape))}
	}
	whole = true
	for shape, wanted := range s.Partners {
		pool, found := &t.byShape[shape], new(partners)
		var sum float32
		for _, partner := range wanted {
			if at := slices.IndexFunc(pool.links, func(l *link) bool { return l.peer.Incarnation == partner.Incarnation }); at >= 0 {
				sum += partner.Weight
				found.links, found.upTo = append(found.links, pool.links[at]), append(found.upTo, sum)
			} else if len(pool.links) > 0 && len(pool.links) < len(t.peers.ByShape[shape]) {
				whole = false
			}
		}
		if sum == 0 {
			found = nil
		}
		pool.partners.Store(found)
	}
	t.steering.Store(s)
	t.ownerWeights.Store(newOwnerWeights(s.Owners))
	return whole
}

// isPartner reports whether the steering names a peer. The caller holds mu.
func (r *Router) isPartner(peer control.Peer) bool {
	return r.steering != nil && slices.ContainsFunc(r.steering.Partners, func(partners []control.Partner) bool {
		return slices.ContainsFunc(partners, func(p control.Partner) bool { return p.Incarnation == peer.Incarnation })
	})
}

// partner draws a partner by weight. If that one is in trouble it returns a replica that is not,
// or else the partner after all: when every replica lags, the weights still know best.
func (p *pool) partner(route int, tried []*link) *link {
	partners := p.partners.Load()
	if partners == nil {
		return nil
	}
	at, _ := slices.BinarySearch(partners.upTo, rand.Float32()*partners.upTo[len(partners.upTo)-1])
	l := partners.links[at]
	if l.openInTurn() || l.usable() == nil || slices.Contains(tried, l) {
		return nil
	}
	if l.troubled(route) {
		if other := p.pick(route, append(slices.Clip(tried), l)); other != nil && !other.troubled(route) {
			return other
		}
	}
	return l
}

// troubled reports whether a call would probably wait at the peer.
func (l *link) troubled(route int) bool { return l.lagging() || l.load(route).backedUp() }
