// Package evacuation decides how much of its work each zone gets. Work is withheld from a zone that an
// operator has drained, from one that loses packets, and at first from one that has just come back. The
// package is pure: it is handed the time and the machines, and returns a plan.
//
// Withholding work must not cause an outage of its own. So apart from drains, it is withheld from one zone
// at a time, and only while two others have room for it. No gateway is closed unless some other is open.
package evacuation

import (
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A zone is lossy once its median machine loses lossyFrom of its packets, and standsOut times
	// as many as that of any other zone. It stays so while it stands out, and loses lossyUntil.
	lossyFrom, lossyUntil, standsOut = 0.004, 0.001, 2
	// A lossy zone is evacuated if the others would then use under roomyCPU. Work goes back
	// to a zone at once if they use over fullCPU, and no zone is then evacuated for retryAfter.
	roomyCPU, fullCPU = 0.85, 0.95
	retryAfter        = time.Minute
	// fewMachines is the part of a fleet that may be overloaded for reasons of its own.
	fewMachines = 0.02
	// A zone gets no work for warmTime after its modules have started, in which links to it are dialled. Its share then
	// rises to the whole over rampTime. Modules that have not started after startTime are not waited for.
	warmTime, rampTime, startTime = 4 * time.Second, 16 * time.Second, time.Minute
)

// Machine is a machine that is up, and is not shutting down.
type Machine struct {
	Name, Zone string
	// CPU is the share of its cores in use.
	Cores, CPU float64
	// Loss is the share of its packets that it has lately lost: of its datagrams, and of its TCP segments.
	Loss [2]float64
	// Rare says of each that it is of very few packets. That cannot make a zone lossy, but keeps one so that has lost its work.
	Rare [2]bool
	// Ready says that it runs all its modules of the serving version, and can reach the rest.
	Ready bool
	// Overloaded says that requests leave it no CPU.
	Overloaded bool
	// Drained says that it may run no modules, so its cores are no room for another zone's work.
	Drained bool
}

// Plan says what to withhold. The zero value withholds nothing.
type Plan struct {
	// Withheld gives, by zone, the part of its work that other zones should do.
	Withheld map[string]float64
	// Closed holds the machines whose gateways should fail their health checks.
	Closed map[string]bool
	// Lossy is the zone that loses packets, if one does, whether or not the others have room for its work.
	Lossy string
	// Unlisted is the zone that has yet to begin its way back, if there is one. The others need no links to it.
	Unlisted string
}

// A Controller remembers which zones were up. The zero value is ready, and takes none of its first Step's for new.
type Controller struct {
	zones   map[string][]Machine
	stepped clock.Time
	lossy   string
	// resting is the zone from which work is withheld, since restedAt. It has come recovered of the way back.
	resting   string
	restedAt  clock.Time
	recovered time.Duration
	retryAt   clock.Time
}

// Step returns the plan for now. The machines must come in a steady order. Call it at least once a second.
func (c *Controller) Step(now clock.Time, machines []Machine, drained []string) Plan {
	all := map[string][]Machine{}
	for _, m := range machines {
		all[m.Zone] = append(all[m.Zone], m)
	}
	before, elapsed := c.zones, now.Sub(c.stepped)
	c.zones, c.stepped = maps.Clone(all), now
	plan := Plan{Withheld: map[string]float64{}, Closed: map[string]bool{}}
	for _, zone := range drained {
		delete(c.zones, zone)
		plan.Withheld[zone] = 1
	}
	if len(c.zones) == 0 {
		return Plan{}
	}
	delete(c.zones, "")

	c.advance(now, elapsed)
	for _, zone := range slices.Sorted(maps.Keys(c.zones)) {
		if len(before) >= 2 && before[zone] == nil {
			c.rest(now, zone)
		}
	}
	c.lossy = c.findLossy()
	if _, after := c.cpuWithout(c.lossy); c.lossy != "" && (c.lossy == c.resting || after < roomyCPU && now >= c.retryAt) {
		c.rest(now, c.lossy)
	}
	if others, _ := c.cpuWithout(c.resting); c.resting != "" && (others > fullCPU || c.overloadedWithout(c.resting)) {
		c.resting, c.retryAt = "", now.Add(retryAfter)
	}
	if c.resting != "" {
		plan.Withheld[c.resting] = 1 - float64(max(c.recovered-warmTime, 0))/float64(rampTime)
	}
	if c.recovered == 0 {
		plan.Unlisted = c.resting
	}

	plan.Lossy = c.lossy
	for zone, withheld := range plan.Withheld {
		for _, m := range all[zone][:int(withheld*float64(len(all[zone])))] {
			plan.Closed[m.Name] = true
		}
	}
	return plan
}

func (c *Controller) rest(now clock.Time, zone string) {
	c.resting, c.restedAt, c.recovered = zone, now, 0
}

// advance brings the resting zone further back, if most of its machines are ready.
func (c *Controller) advance(now clock.Time, elapsed time.Duration) {
	ready := 0
	for _, m := range c.zones[c.resting] {
		if m.Ready {
			ready++
		}
	}
	if 4*ready >= 3*len(c.zones[c.resting]) || now.Sub(c.restedAt) > startTime {
		c.recovered += elapsed
	}
	if c.recovered >= warmTime+rampTime || c.zones[c.resting] == nil {
		c.resting = ""
	}
}

// cpuWithout returns the share of the other zones' cores that is in use, and that would be if they
// also did the work of this one. Both are 1 if there are not two others.
func (c *Controller) cpuWithout(zone string) (now, after float64) {
	var cores, used, moved float64
	for name, machines := range c.zones {
		for _, m := range machines {
			if name == zone {
				moved += m.CPU * m.Cores
			} else if !m.Drained {
				cores, used = cores+m.Cores, used+m.CPU*m.Cores
			}
		}
	}
	if len(c.zones) < 3 || cores == 0 {
		return 1, 1
	}
	return used / cores, (used + moved) / cores
}

// overloadedWithout reports whether more than a few machines of the other zones are overloaded. One
// kind of machine can be while the mean is low, if the zone has more than its share of that kind.
func (c *Controller) overloadedWithout(zone string) bool {
	var all, overloaded float64
	for name, machines := range c.zones {
		for _, m := range machines {
			all++
			if m.Overloaded && name != zone {
				overloaded++
			}
		}
	}
	return overloaded > fewMachines*all
}

// findLossy returns the zone that loses packets, or "". The others lose those that they exchange with it, which are few.
// A median leaves a single lossy machine to the balancer.
func (c *Controller) findLossy() string {
	for kind := range len(Machine{}.Loss) {
		var worst string
		var most, second float64
		for zone, machines := range c.zones {
			loss := medianLoss(machines, kind, zone == c.lossy)
			if loss > most {
				worst = zone
			}
			most, second = max(most, loss), max(second, min(most, loss))
		}
		if len(c.zones) > 1 && most >= standsOut*second && (most >= lossyFrom || worst == c.lossy && most >= lossyUntil) {
			return worst
		}
	}
	return ""
}

func medianLoss(machines []Machine, kind int, rareCounts bool) float64 {
	losses := make([]float64, len(machines))
	for i, m := range machines {
		if rareCounts || !m.Rare[kind] {
			losses[i] = m.Loss[kind]
		}
	}
	slices.Sort(losses)
	return losses[(len(losses)-1)/2]
}
