package workload

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// crowdRecovery is how long after a crowd's phase requests may still be refused.
const crowdRecovery = 5 * time.Second

// Crowd is traffic beyond a phase's own, which may be more than the cluster can serve.
type Crowd struct {
	Load float64 `json:"load"`
	// Route, if set, takes all of it. Otherwise it has the phase's mix.
	Route string `json:"route"`
	// OneCustomer has it come from a customer who sends nothing else.
	OneCustomer bool `json:"one_customer"`
}

func (w *Workload) checkCrowd(p Phase) error {
	switch c := p.Crowd; {
	case c == nil:
		return nil
	case c.Route != "" && w.Route(c.Route) == nil:
		return fmt.Errorf("crowd names %q, but there is no such route", c.Route)
	case p.Load == 0:
		return errors.New("a phase with a crowd needs a load of its own")
	}
	return within("crowd.load", p.Crowd.Load, 0, 1e6)
}

// TotalLoad includes the crowd's.
func (p Phase) TotalLoad() float64 { return p.Load + cmp.Or(p.Crowd, &Crowd{}).Load }

// Customer names the sender of a request for a key. It is empty if the workload has no customers.
func (w *Workload) Customer(key int64, crowd *Crowd) string {
	switch {
	case crowd != nil && crowd.OneCustomer:
		return "crowd"
	case w.Traffic.Customers == 0:
		return ""
	}
	return "customer-" + strconv.FormatInt(key%w.Traffic.Customers, 10)
}

func (r *Route) rank() int { return map[string]int{Sheddable: -1, Critical: 1}[r.Priority] }

// MayShed reports whether a crowd excuses the refusal of a request that is no part of it. A crowd on one route excuses
// that of the route and of lower priorities. Any other excuses that of all but the highest priority in its mix.
func (w *Workload) MayShed(route *Route, due time.Duration) bool {
	var start, end time.Duration
	for _, p := range w.Traffic.Phases {
		if start, end = end, end+Seconds(p.Seconds); p.Crowd == nil || due < start || due > end+crowdRecovery {
			continue
		}
		for _, crowded := range w.Routes {
			named := crowded.Name == p.Crowd.Route
			sent := named || p.Crowd.Route == "" && p.Mix[crowded.Name] > 0
			if sent && route.rank() < crowded.rank() || named && route == crowded && !p.Crowd.OneCustomer {
				return true
			}
		}
	}
	return false
}
