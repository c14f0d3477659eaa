package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// newsTravels is how long a process may take to hear an order, or to notice that it was paused.
const newsTravels = time.Second

// firstVersions gives the version as which each process began. One that is first seen in a
// version that adopted others may have begun just before that, as a drained blue.
func (c *checker) firstVersions() map[int]uint64 {
	named := slices.DeleteFunc(slices.Concat(c.Chores, c.Events), func(e wire.Event) bool { return e.What == wire.Wrote })
	slices.SortFunc(named, func(a, b wire.Event) int { return cmp.Compare(a.Version, b.Version) })
	first, last, adopted := map[int]uint64{}, map[int]uint64{}, map[uint64]uint64{}
	for _, e := range named {
		if before := last[e.Process]; before != e.Version {
			adopted[e.Version] = max(adopted[e.Version], before)
		}
		first[e.Process], last[e.Process] = cmp.Or(first[e.Process], e.Version), e.Version
	}
	for process, version := range first {
		first[process] = cmp.Or(adopted[version], version)
	}
	return first
}

// checkChores judges the work outside requests. A stray write names no version, so it is
// held to the first that its process had.
func (c *checker) checkChores() {
	firstVersions := c.firstVersions()
	lastAdmitted := map[uint64]Attempt{}
	for name, events := range c.events {
		if a, version := c.attempts[name], events[0].Version; a.Start > lastAdmitted[version].Start {
			lastAdmitted[version] = a
		}
	}
	for _, e := range c.Chores {
		version, by := e.Version, e.Since
		if e.What == wire.Wrote {
			version, by = firstVersions[e.Process], e.At
		}
		for older, a := range lastAdmitted {
			if older < version && by < a.Start {
				c.report("chores", "%+v came before version %d ran %v", e, older, a)
			}
		}
		c.checkStandby(e)
	}
	c.checkJob()
}

// waking reports whether a process may just have woken, and not know yet what it has lost.
func (c *checker) waking(at time.Duration) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool { return !f.Harmless && at >= f.Start && at-newsTravels <= f.End })
}

// checkStandby excuses no write, since the store refuses a standby before its deploy returns.
func (c *checker) checkStandby(e wire.Event) {
	span, slack := Span{e.At, e.At}, newsTravels
	if e.What == wire.Wrote {
		span.Start, slack = e.Since, 0
	} else if c.waking(e.At) {
		return
	}
	for _, r := range c.Releases {
		if e.Build == r.Standby && span.within(Span{r.Start + slack, r.End}) {
			c.report("standby", "%+v, while %+v", e, r)
		}
	}
}

func (c *checker) checkJob() {
	var latest wire.Event // of the run that began last
	byTime := func(a, b wire.Event) int { return cmp.Compare(a.At, b.At) }
	for _, e := range slices.SortedFunc(slices.Values(c.Chores), byTime) {
		switch {
		case e.What != wire.RanJob:
		case e.Since >= latest.Since:
			latest = e
		case !c.waking(e.At):
			c.report("chores", "the job ran in two places: %+v and %+v", latest, e)
		}
	}
}
