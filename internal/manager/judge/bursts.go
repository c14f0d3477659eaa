package judge

import (
	"math"
	"slices"
)

// This file finds how the old version's losses were spread over time. A stalled host or a flaky dependency fails many requests
// together, and for several slots in a row, so the number of lost requests overstates the evidence.

const (
	// latelySlots is how many of the old version's last slots show a steady loss that began before the cut.
	latelySlots = 6
	// longestSpell bounds Spells.Lasting, so that proof takes no more than about 25 s.
	longestSpell = 0.8
)

// bursts counts the requests that were lost in slots far worse than the rest. The new version's bursts prove little, since no slot
// counts for much, so the old one's must not raise its limit. That holds only if the test would have passed over them too.
func bursts(slots timeline[Requests]) (all, recent float64) {
	typical := quantile(sharesLost(slots), 0.8)
	limit := lost.limit(DefaultMargins, typical, float64(sum(slots).arrived()))
	var test shareTest
	for i, each := range slots {
		seen := failures(each.value)
		if test.add(seen, limit, math.Log(mostOfOneSlot)); lost.above(seen, limit) >= implausible {
			continue
		}
		if all += seen.sum - typical*seen.n; i >= len(slots)-recentSlots {
			recent += seen.sum - typical*seen.n
		}
	}
	if slices.Max(test[:]) > 0 {
		return 0, 0
	}
	return all, recent
}

// lately returns a share of lost requests that most of the last slots had. A stall does not raise it.
func lately(slots timeline[Requests]) float64 {
	return quantile(sharesLost(slots.last(latelySlots)), 1.0/3)
}

// Spells describes the times in which the old version lost far more requests than it usually did.
type Spells struct {
	// Lasting is the chance that the slot after one of them is another, and Worst the largest share that one lost.
	Lasting, Worst float64
}

func spellsOf(slots timeline[Requests]) (s Spells) {
	limit := lost.limit(DefaultMargins, quantile(sharesLost(slots), 0.5), float64(sum(slots).arrived()))
	var struck, followed float64
	var was bool
	for _, each := range slots {
		seen := failures(each.value)
		is := lost.above(seen, limit) < unlikely
		if is {
			struck, s.Worst = struck+1, max(s.Worst, seen.mean())
		}
		if is && was {
			followed++
		}
		was = is
	}
	s.Lasting = min(max(followed/(struck+1), ratio(struck, float64(len(slots)))), longestSpell)
	return s
}

// mostEvidence returns the logarithm of the highest likelihood ratio that a slot may have. It is the reciprocal of the chance
// that a spell explains the slot. No spell explains one that is far worse than any of the old version's.
func (s Spells) mostEvidence(seen sample) float64 {
	if seen.mean() > 2*s.Worst {
		return math.Log(mostOfOneSlot)
	}
	return -math.Log(max(s.Lasting, 1.0/mostOfOneSlot))
}

func sharesLost(slots timeline[Requests]) (shares []float64) {
	for _, each := range slots {
		shares = append(shares, failures(each.value).mean())
	}
	return shares
}
