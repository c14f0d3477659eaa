package planner

import (
	"cmp"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// Machines that leave, or join one kind, make a layout uneven for tens of seconds, until the planner has moved some. A fleet
	// that was sized for that would double and shrink again. So it is sized for the mean of about the last unevennessSpan.
	unevennessSpan = 5 * time.Minute
	// Beyond mostUnevenness one kind has too few machines, and a larger fleet is no cure.
	mostUnevenness = 2
)

// lastingUnevenness is how much busier than their mean the busiest survivors of a zone's loss would usually be.
type lastingUnevenness struct {
	mean float64
	at   clock.Time
}

// add takes the present unevenness, and returns the mean.
func (u *lastingUnevenness) add(now clock.Time, present float64) float64 {
	weight := min(float64(now.Sub(cmp.Or(u.at, now)))/float64(unevennessSpan), 0.25)
	u.mean = cmp.Or(u.mean, min(present, usualUnevenness))
	u.mean, u.at = u.mean+weight*(min(present, mostUnevenness)-u.mean), now
	return u.mean
}

// sizeFor returns the machines that the fleet needs. While it has too few to survive, that is at least one more in each zone.
func (p *Planner) sizeFor(worst ZoneLoss, used float64, zones []string) int {
	var power float64
	for _, m := range p.members {
		if m.Zone != worst.Zone {
			power += cores(m.info)
		}
	}
	short := worst.CPU > survivableCPU && p.usageIsSteady() && !p.within(expectedFor, p.arrivedAt)
	if used > 0 && power > 0 {
		worst.CPU = used / power * p.lasting.add(p.now, worst.CPU*power/used)
	}
	needed := p.machinesNeeded(worst, used, zones)
	if short {
		return max(needed, (len(p.members)/len(zones)+1)*len(zones))
	}
	return needed
}
