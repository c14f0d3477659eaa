package manager

import (
	"context"
	"fmt"
	"math/bits"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	// A leader times a round with its followers in each roundEvery. One is slow if it takes slowRound.
	roundEvery, slowRound = 400 * time.Millisecond, 100 * time.Millisecond
	// leastSlowRounds of the last eight must be slow, so that a pause of the leader's host is not enough.
	leastSlowRounds = 4
	// One machine in overdueParts must have missed a renewal. Any one is enough once lastingSlowRounds
	// of the last sixteen are slow, which is 4 s into a congestion and so before a lease has ended.
	overdueParts, lastingSlowRounds = 4, 10
	// deafResignEvery is resignEvery for a leader that hears badly. It is shorter, since leases are at stake.
	deafResignEvery = time.Minute
)

// hearing is what a leader knows of its own inbound link.
//
// A congested link lets the followers' small answers through, late, and so keeps its leader in office. The nodes'
// renewals wait behind their reports while TCP backs off, until their leases end. Silent machines alone may be dead,
// and slow rounds alone do no harm. Both together point at the leader.
type hearing struct {
	// slow has a bit for each of the last rounds.
	slow uint16
	// lastResigned is when any manager last gave up the lead. If rounds are slow for its successor too, no link is to blame.
	// So a few silent machines, which may be sick, cause no second hand-over within resignEvery.
	lastResigned time.Time
}

func (h *hearing) noteRound(took time.Duration) {
	h.slow <<= 1
	if took >= slowRound {
		h.slow |= 1
	}
}

func (h *hearing) deaf(overdue, leased int) bool {
	lately := bits.OnesCount8(uint8(h.slow)) >= leastSlowRounds
	lasting := bits.OnesCount16(h.slow) >= lastingSlowRounds && time.Since(h.lastResigned) >= resignEvery
	return lately && overdue > 0 && (lasting || overdue*overdueParts >= leased)
}

// watchHearing hands over the lead if this manager's link is about to cost the machines their leases.
func (r *leaderState) watchHearing() {
	if status, _ := r.group.Status(); len(status.Members) == 1 {
		return
	}
	var h hearing
	if resigned, err := resignedKey.Get(r.group.State()); err == nil && len(resigned) > 0 {
		h.lastResigned = resigned[0].Since
	}
	// A new leader is busy with a whole fleet's sessions, and its successor would be too.
	for r.fleet.Snapshot().Partial && sleep.For(r.ctx, roundEvery) {
		continue
	}
	for began := time.Now(); sleep.For(r.ctx, roundEvery-time.Since(began)); {
		began = time.Now()
		ctx, cancel := context.WithTimeout(r.ctx, roundEvery)
		_ = r.confirm(ctx) // A round that is given up is slow, and any other failure ends the term.
		cancel()
		h.noteRound(time.Since(began))
		if overdue, leased := r.fleet.Overdue(time.Now()); h.deaf(overdue, leased) {
			r.resign(deafResignEvery, fmt.Sprintf("it heard the other managers late, and %d of %d machines not at all. Check its network", overdue, leased))
		}
	}
}
