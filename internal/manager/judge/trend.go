package judge

import (
	"math"
	"time"
)

// trend compares the last third of some points with the third before. The first is left out, since any start is slow.
type trend struct {
	// fall is the part by which the mean fell, and uncertainty its standard error.
	fall, uncertainty float64
	apart             time.Duration
	last              pooled
}

func (s series) trend(points timeline[point]) trend {
	third := len(points) / 3
	middle, last := s.pool(points[third:len(points)-third]), s.pool(points[len(points)-third:])
	if min(middle.n, last.n) < leastEvents {
		return trend{uncertainty: 1}
	}
	return trend{
		fall:        ratio(middle.mean()-last.mean(), middle.mean()),
		uncertainty: ratio(math.Hypot(middle.uncertainty(), last.uncertainty()), middle.mean()),
		apart:       (middle.span + last.span) / 2,
		last:        last,
	}
}

func (t trend) shrinks() bool { return t.fall > max(0.1, 3*t.uncertainty) }

// reaches reports whether the mean is falling, and at that pace will be within its limit after the given time.
func (t trend) reaches(after time.Duration) bool {
	return t.fall > t.uncertainty && t.last.mean()*(1-t.fall*ratio(after.Seconds(), t.apart.Seconds())) <= t.last.limit
}

// warming reports whether the mean is on its way to the limit, both over all the points and over the latest.
func (s series) warming(points timeline[point]) bool {
	return s.trend(points).reaches(warmUp) && s.trend(points[len(points)/2:]).reaches(warmUp)
}
