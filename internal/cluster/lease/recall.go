package lease

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A recall takes a notice and two round trips. Holders have leastToConfirm for that,
	// and more in a large fleet, since one leader answers them all.
	leastToConfirm   = 150 * time.Millisecond
	confirmPerHolder = 500 * time.Microsecond
)

// ToConfirm returns how long a healthy fleet needs to confirm a recall.
func (g *Grantor) ToConfirm() time.Duration {
	return leastToConfirm + time.Duration(len(g.holders))*confirmPerHolder
}

// Advance moves the scheduled cut to an earlier instant, and begins a recall of the rights
// that outlast it. The cut may then be logged only once Confirmed says so. Advance does
// nothing, and returns false, if some holder of such a right is not expected to answer.
func (g *Grantor) Advance(instant clock.Time) bool {
	if instant >= g.limit || instant < g.opens {
		return false
	}
	for _, r := range g.holders {
		if r.admit > instant && !r.yields {
			return false
		}
	}
	g.lastRecall++
	g.limit, g.recall = instant, g.lastRecall
	return true
}

// Recalling returns the recall under way, of which every holder should be given notice, or 0.
func (g *Grantor) Recalling() Recall { return g.recall }

// Confirmed reports whether every right ends by the scheduled instant. A holder whose right
// does not is taken to be silent, and no recall begins until it asks again or the right ends.
func (g *Grantor) Confirmed() bool {
	confirmed := true
	for _, r := range g.holders {
		if r.admit > g.limit {
			confirmed, r.yields = false, false
		}
	}
	return confirmed
}
