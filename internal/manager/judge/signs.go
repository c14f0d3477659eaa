package judge

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// leastRejected is the smallest rise in the share of rejections or redirects that matters.
	leastRejected = 0.25
	// wholeLatency is how many seconds a route's whole latency may exceed its margin, since that has the placement's and the store's parts.
	wholeLatency = 0.1
	// queueReach is how many times its wait in queues a request may be slower in all, since a handler
	// that has to share a processor also runs slowly.
	queueReach = 10
)

// sign is one way in which a route can be worse than before. It gives each request a number, of
// which more is worse.
type sign struct {
	measure func(Requests) sample
	// limit returns the highest mean that is accepted beside a usual one, which was taken of n requests.
	limit func(m Margins, usual, n float64) float64
	// allow returns what some requests' mean may be under the conditions of their time.
	allow func(limit float64, r Requests, c conditions) float64
	// chance bounds the chance of a sample, if the true mean is the given one.
	chance   func(s sample, mean float64) float64
	describe func(now, before Requests) string
}

// above returns the chance that a sample is as bad as it is, if the true mean is limit.
func (s *sign) above(seen sample, limit float64) float64 {
	if seen.mean() <= limit {
		return 1
	}
	return s.chance(seen, limit)
}

// limits are a route's. A mean above doubt keeps a version from being called good, and only one above blame
// can roll it back. They differ if the old version had few requests, which may have hidden some losses.
type limits struct {
	doubt, blame float64
	// rising says that trouble began just before the cut.
	rising bool
}

// limits allows for rising trouble, which shows in only a part of the old version's last requests.
func (s *sign) limits(m Margins, u Usual) (l limits) {
	all, last := s.measure(u.All), s.measure(u.Last)
	recent, earlier := s.measure(u.Recent), all.minus(last)
	var usual float64
	if s == lost {
		all, recent, usual = all.minus(sample{sum: u.Bursts}), recent.minus(sample{sum: u.RecentBursts}), u.Lately
	}
	usual = max(usual, all.mean(), recent.mean())
	chance := s.above(last, s.limit(m, earlier.mean(), earlier.n))
	if chance < 0.1 {
		usual, l.rising = max(usual, 5*last.mean()), last.n >= leastEvents
	}
	// Failures that are too many for chance may all have come in the last tenth of those requests.
	if s == lost && chance < implausible {
		usual = max(usual, 10*outright(u.Last).mean())
	}
	l.doubt, l.blame = s.limit(m, usual, all.n), s.limit(m, usual, all.n)
	if s == lost {
		l.doubt = s.limit(m, usual, 3*all.n+30)
	}
	return l
}

func failures(r Requests) sample {
	c := &r.Ended.Count
	return count(r, c[control.Failed]+c[control.Abandoned]+c[control.Shed]+c[control.Unrouted]+r.Overdue)
}

// outright is the share of requests that failed without having been left to wait.
func outright(r Requests) sample {
	return count(r, r.Ended.Count[control.Failed]+r.Ended.Count[control.Unrouted])
}

func latencies(r Requests) sample {
	return sample{float64(r.Ended.Count[control.Answered]), r.Ended.Took, r.Ended.Squares}
}

func meanLatency(r Requests) time.Duration {
	return time.Duration(latencies(r).mean() * float64(time.Second)).Round(100 * time.Microsecond)
}

// lost is the share of requests that got no proper answer. The usual share may vary by half, apart from
// the error of its estimate, and a few requests may have hidden one of up to 3/n. With none to compare, a version is blamed only for failing most of a route.
var lost = &sign{
	measure: failures, chance: binomial,
	limit: func(m Margins, usual, n float64) float64 {
		usual = min(usual, 1)
		varies := min(usual/2+2*math.Sqrt(ratio(usual*(1-usual), n)), 1.0/3)
		return min(usual+varies+min(3/n, 0.5)*(1-usual)+m.Failures, 1)
	},
	allow: func(limit float64, r Requests, c conditions) float64 {
		// A gateway sheds only when it meets congestion, even if no reply has shown that to the judge.
		if !c.costly {
			limit = min(limit+count(r, r.Ended.Count[control.Shed]).mean(), 1)
		}
		return limit + (1-limit)*max(c.faults, c.timeouts)
	},
	describe: func(now, before Requests) string {
		var ways []string
		way := func(n uint64, what string) {
			if n > 0 {
				ways = append(ways, fmt.Sprint(n, " ", what))
			}
		}
		way(now.Ended.Count[control.Failed], "failed or had a 5xx answer")
		way(now.Ended.Count[control.Abandoned], "were abandoned by their clients")
		way(now.Overdue, "are still waiting")
		way(now.Ended.Count[control.Shed], "did not get their turn")
		way(now.Ended.Count[control.Unrouted], "are no longer routed")
		return fmt.Sprintf("of %d requests, %s (%.3g%%), against %.0f of %d",
			now.arrived(), strings.Join(ways, " and "), 100*failures(now).mean(), failures(before).sum, before.arrived())
	},
}

// Clients cause most rejections and redirects, so only a large rise in either counts.
var rejected, redirected = shareOf(control.Rejected, "had a 4xx answer"), shareOf(control.Redirected, "were redirected")

func shareOf(fate control.Fate, what string) *sign {
	return &sign{
		measure: func(r Requests) sample { return count(r, r.Ended.Count[fate]) }, chance: binomial,
		limit: func(_ Margins, usual, n float64) float64 {
			return min(usual+min(leastRejected, max(1-usual, 0)/2)+3/n, 1)
		},
		allow: func(limit float64, _ Requests, c conditions) float64 { return limit + (1-limit)*c.faults },
		describe: func(now, before Requests) string {
			return fmt.Sprintf("%d of %d requests %s, against %d of %d",
				now.Ended.Count[fate], now.arrived(), what, before.Ended.Count[fate], before.arrived())
		},
	}
}

// slow is the mean time to an answer.
var slow = &sign{
	measure: latencies, chance: normal,
	limit: func(m Margins, usual, n float64) float64 {
		if n == 0 {
			return never.Seconds()
		}
		return (1+m.Slowdown)*usual + wholeLatency
	},
	allow: func(limit float64, r Requests, c conditions) float64 {
		switch {
		case c.faults >= 0.5:
			return max(limit, latencies(r).mean())
		case c.congested:
			return limit + queueReach*cmp.Or(ratio(r.Ended.Queued, float64(r.Ended.Timed)), c.queued)
		}
		return limit
	},
	describe: func(now, before Requests) string {
		return fmt.Sprintf("its mean latency is %v, against %v", meanLatency(now), meanLatency(before))
	},
}
