package traffic

import (
	"slices"
	"time"
)

const (
	// Step is the time that one Point covers.
	Step = 5 * time.Second
	// Memory is how long one is kept.
	Memory = 10 * time.Minute
)

// Point is the traffic of a route that was reported in the Step before End.
type Point struct {
	End time.Time
	// NotDone counts those with another outcome than done or with a 5xx status.
	Requests, NotDone uint64
	P50MS, P99MS      float64
}

// History returns each route's points by its pattern, oldest first. A step without
// requests has none.
func (m *Meter) History(now time.Time) map[string][]Point {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.step(now)
	history := map[string][]Point{}
	for pattern, r := range m.routes {
		history[pattern] = slices.Clone(r.points)
	}
	return history
}

// step makes a point of the present step, if that is over.
func (m *Meter) step(now time.Time) {
	if now.Before(m.stepEnds) {
		return
	}
	for _, r := range m.routes {
		if c := &r.step; c.requests > 0 {
			r.points = append(r.points, Point{m.stepEnds, c.requests, c.failed, c.quantile(0.5), c.quantile(0.99)})
		}
		r.step = counts{}
		r.points = slices.DeleteFunc(r.points, func(p Point) bool { return now.Sub(p.End) > Memory })
	}
	// Steps are cut on the wall clock, like the rollouts' times that they are drawn with.
	m.stepEnds = now.Truncate(Step).Add(Step)
}
