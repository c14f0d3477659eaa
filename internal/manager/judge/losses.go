package judge

import (
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// largeShare is the share of a route's requests that no version may lose and be called good.
const largeShare = 0.2

// largeLoss keeps a version that loses much of a route from being called good, however the old version did and
// however busy the host is. Either can clear it of blame, but neither shows that it would serve those requests.
func (c *comparison) largeLoss(key string) finding {
	s := c.series(lost, key)
	if _, cleared := c.confined(s); cleared {
		return finding{}
	}
	f, pattern := finding{}, c.ledgers[key].pattern
	for _, points := range []timeline[point]{s.points, s.points.last(recentSlots)} {
		p := s.pool(points)
		limit := min(largeShare+c.withoutStore(s, points), 0.5)
		if c.before(key).LongPolls {
			// The old share is only an estimate, so the benefit of the doubt goes to the version once time is up.
			polls := givenUp(s.before)
			limit += (1 - largeShare) * polls.mean()
			if !c.patient(c.now) {
				if limit += 2 * polls.uncertainty(); s.above(p.sample, min(limit, 1)) >= unlikely {
					continue
				}
			}
		}
		if p.sum < leastEvents || p.mean() < limit || s.recovered(points) != "" && s.pool(points[len(points)*2/3:]).mean() < limit {
			continue
		}
		f.weight, f.subject = suspected, pattern
		f.text = fmt.Sprintf("%.100s: %s under version %d, and that is too many to call it good", pattern, lost.describe(p.requests, s.before), c.watch.Blue)
		if s.above(p.sample, limit) < unlikely {
			f.weight = unexplained
			break
		}
	}
	return f
}

// givenUp is the share of requests that were abandoned or are overdue, as is usual for a long poll.
func givenUp(r Requests) sample { return count(r, r.Ended.Count[control.Abandoned]+r.Overdue) }

// withoutStore returns the share of some requests that may have been lost by machines that cannot reach the store.
// If half of them say so, as starved ones also do, too few are left to clear a version.
func (c *comparison) withoutStore(s series, points timeline[point]) float64 {
	var struck, all float64
	for _, each := range points {
		n := s.measure(each.value.requests).n
		all += n
		if share := c.conditionsAt(each.slot).noStore; share < 0.5 {
			struck += n * share
		}
	}
	return 1.25 * ratio(struck, all)
}

// worseWithStore reports whether too many requests were lost while every machine had the store.
// The store then explains nothing, however much it might have cost in the rest of the time.
func (c *comparison) worseWithStore(s series, points timeline[point]) bool {
	p := s.pool(slices.DeleteFunc(slices.Clone(points), func(each timed[point]) bool { return c.troubles.lostStore(each.slot) }))
	return p.sum >= leastEvents && s.above(p.sample, p.allowed) < unlikely
}
