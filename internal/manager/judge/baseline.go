package judge

import (
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// recentSlots is how many of a route's slots count as recent.
	recentSlots = 20
	// Of the last recentSlots before the cut, busySlots have requests in a program that is in use,
	// and steadySlots in one whose traffic cannot have paused by chance.
	busySlots, steadySlots = 4, 14
	// never is the patience with a route that is not known to answer.
	never = time.Duration(math.MaxInt64)
)

// Baseline is how the old version did, in about its last minute.
type Baseline struct {
	// Routes is keyed by routeKey.
	Routes map[string]Usual
	// Work has only the signals that came regularly.
	Work Work
	// HostCost is the nodes' own CPU for each request, in seconds.
	HostCost     float64 `cbor:",omitempty"`
	Busy, Steady bool
}

// Usual is how the old version did on one route. Recent is the end of All, and Last the end of Recent.
type Usual struct {
	All, Recent, Last Requests
	// Bursts is the part of All that was lost in a few slots, as when a host stalls, and RecentBursts that of Recent.
	Bursts, RecentBursts float64 `cbor:",omitempty"`
	// Lately is the share that was being lost at the end.
	Lately float64 `cbor:",omitempty"`
	Spells Spells  `cbor:",omitzero"`
	// LongPolls says that its clients wait long before they give up, if they have at all.
	LongPolls bool
	// CPU and InModules are for each request, and Fastest is the latency of the fastest ones. All are in seconds.
	CPU, InModules Level   `cbor:",omitzero"`
	Fastest        float64 `cbor:",omitempty"`
}

func (u *Usual) add(other Usual) {
	u.All.add(&other.All)
	u.Recent.add(&other.Recent)
	u.Last.add(&other.Last)
	u.Bursts, u.RecentBursts = u.Bursts+other.Bursts, u.RecentBursts+other.RecentBursts
	u.Lately = max(u.Lately, other.Lately)
	u.Spells = Spells{max(u.Spells.Lasting, other.Spells.Lasting), max(u.Spells.Worst, other.Spells.Worst)}
	u.LongPolls = u.LongPolls || other.LongPolls
	if other.CPU.Periods > u.CPU.Periods {
		u.CPU, u.InModules, u.Fastest = other.CPU, other.InModules, other.Fastest
	}
}

// patience returns how long a request may wait before it counts as lost, on a route that gave
// these answers. Hardly any of them can have taken so long.
func patience(ended Requests) time.Duration {
	took := latencies(ended)
	if took.n == 0 {
		return never
	}
	return time.Second + time.Duration((1.5*took.mean()+4*took.deviation())*float64(time.Second))
}

// baseline leaves out the slots that were struck by a known fault, which say nothing of what is usual.
// They still show what was being lost at the end, since the fault may go on, and reach further than is known.
func (r *record) baseline(now, cut clock.Time, struck func(slot) bool) Baseline {
	b, used, end := Baseline{Routes: map[string]Usual{}, Work: total(r.work), HostCost: r.hostCost()}, map[slot]bool{}, slotOf(cut)
	for key, l := range r.ledgers(now, func(_ string, ended Requests) time.Duration { return patience(ended) }) {
		usual := slices.DeleteFunc(slices.Clone(l.slots), func(each timed[Requests]) bool { return struck(each.slot) })
		if len(usual) == 0 {
			usual = l.slots
		}
		u := Usual{All: sum(usual), Recent: sum(usual.last(recentSlots)), Lately: lately(l.slots), Spells: spellsOf(usual), Fastest: fastest(usual)}
		u.Bursts, u.RecentBursts = bursts(usual)
		u.LongPolls = 2*l.polls > l.abandoned || l.abandoned == 0 && u.All.Overdue > 0
		for n := 2; n <= recentSlots && u.Last.arrived() < 3; n++ {
			u.Last = sum(usual.last(n))
		}
		b.Routes[key] = u
		for _, each := range l.slots.between(end-recentSlots, end+1) {
			used[each.slot] = true
		}
	}
	for index, pattern := range r.patterns {
		if u, served := b.Routes[routeKey(pattern)]; served {
			cpu, inModules := r.readings(index, now)
			u.CPU, u.InModules = levelOf(cpu), levelOf(unsaturated(inModules))
			b.Routes[routeKey(pattern)] = u
		}
	}
	b.Busy, b.Steady = len(used) >= busySlots, len(used) >= steadySlots && (used[end] || used[end-1] || used[end-2])
	for name := range b.Work.Signals {
		if !regular(r.work, name) {
			delete(b.Work.Signals, name)
		}
	}
	return b
}

// regular reports whether a signal came in nearly every few seconds. One that comes in bursts is
// missing from most watches.
func regular(work timeline[Work], signal string) bool {
	var periods, missed int
	for from := work[0].slot; from <= work[len(work)-1].slot; from += slotsIn(signalPeriod) {
		period := total(work.between(from, from+slotsIn(signalPeriod)))
		if period.Answered == 0 {
			continue
		}
		periods++
		if period.Signals[signal] == 0 {
			missed++
		}
	}
	return missed <= 1+periods/5
}

// inherit adds what an earlier leader saw of the same version.
func (b *Baseline) inherit(earlier Baseline) {
	for key, old := range earlier.Routes {
		u := b.Routes[key]
		if u.Last.arrived() > 0 {
			old.Last = Requests{}
		}
		u.add(old)
		b.Routes[key] = u
	}
	if earlier.Work.Elapsed > b.Work.Elapsed {
		b.HostCost = earlier.HostCost
	}
	b.Work.add(earlier.Work)
	b.Busy, b.Steady = b.Busy || earlier.Busy, b.Steady || earlier.Steady
}

// failing returns the share of all its recent requests that failed. Abandoned ones are left
// out, since they are the usual end of a long poll.
func (b *Baseline) failing() float64 {
	var all Requests
	for _, u := range b.Routes {
		all.add(&u.Recent)
	}
	return count(all, all.Ended.Count[control.Failed]+all.Overdue).mean()
}
