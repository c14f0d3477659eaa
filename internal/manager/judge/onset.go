package judge

// This file finds trouble that began after a version had served well, as when a dependency fails.

// wentWell returns how many of a series' first requests did, and the points after them. It returns 0 unless the version had by then
// had enough requests to use up a lock or a small pool in each process. Trouble that begins sooner is the build's.
func (c *comparison) wentWell(s series) (requests float64, since timeline[point]) {
	wornIn := wornInAfter * float64(len(c.troubles.machines))
	if clean := s.cleanStart(len(c.troubles.machines)); clean > 0 && c.arrivedBefore(s.points[clean].slot) > wornIn {
		return s.pool(s.points[:clean]).n, s.points[clean:]
	}
	return 0, nil
}

// beganAtOnce reports whether the version's first requests already did as badly as the rest.
func (c *comparison) beganAtOnce(s series, worse timeline[point]) bool {
	start, first := s.pool(worse.between(c.first, c.first+slotsIn(opening)+1)), s.pool(worse[:1])
	level := s.pool(worse).mean()
	if s.sign != slow && first.mean() < nearlyAll*level && s.chance(first.sample, nearlyAll*level) < possible {
		return false
	}
	return start.n >= leastEvents && s.above(start.sample, start.limit) < unlikely/10 && first.mean() > level/2
}

// cleanStart returns how many of the first points went well, if a build that does as the rest do would not have
// got through them. Each machine is allowed a failure that did not come, for a build that fails every nth request.
func (s series) cleanStart(machines int) (clean int) {
	// A queue takes time to build up, but a failure does not. So one clean slot says enough before outright failures.
	least := opening
	if all := s.pool(s.points); s.sign == lost && outright(all.requests).sum >= nearlyAll*all.sum {
		least = slotLength
	}
	for i, parts := range s.splits(s.points) {
		start, rest := parts[0], parts[1]
		level := nearlyAll * rest.mean()
		if s.sign != slow {
			level -= (1 - rest.mean()) * float64(machines) / start.n
		}
		if start.span >= least && start.mean() <= start.allowed && s.better(start, rest, level) {
			clean = i
		}
	}
	return clean
}

func (c *comparison) arrivedBefore(s slot) (arrived float64) {
	for _, l := range c.ledgers {
		arrived += float64(sum(l.slots.between(0, s)).arrived())
	}
	return arrived
}
