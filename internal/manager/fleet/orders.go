package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
)

// A node's orders keep a gap that grows with the fleet. Each machine that starts or stops a module
// changes many others' orders, so without one the messages would grow with the square of its size.
// A step of a rollout never waits, and so the gap after a cut is logged leaves the leader free to time it.
const (
	gapPerMachine = 600 * time.Microsecond
	longestGap    = 700 * time.Millisecond
	// Advice, on which no request depends, waits for adviceGaps gaps.
	adviceGaps = 3
)

// Order gives a node new orders, if it is still connected and they differ from
// its last. Their Sequence is ignored.
func (n Node) Order(orders control.Orders) {
	l := n.link
	if l == nil {
		return
	}
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	l.order(orders)
}

// Warn changes only LostWrites in a node's orders, so it needs no picture of the fleet. Only Order ends a warning.
func (n Node) Warn(lost []kv.ShardID) {
	l := n.link
	if l == nil || len(lost) == 0 {
		return
	}
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	if !slices.Equal(l.wanted.LostWrites, lost) {
		orders := *cmp.Or(l.deferred, &l.wanted)
		orders.LostWrites, orders.Warning = lost, orders.Warning || l.wanted.Sequence == 0
		l.order(orders)
	}
}

func (l *Link) order(orders control.Orders) {
	gap := min(time.Duration(len(l.fleet.nodes))*gapPerMachine, longestGap)
	switch l.deferred = nil; {
	case l.wanted.Sequence == 0 || l.wanted.Warning || l.wanted.Recall != orders.Recall || !slices.Equal(l.wanted.LostWrites, orders.LostWrites) ||
		!maps.Equal(l.wanted.Generations, orders.Generations) || !slices.EqualFunc(l.wanted.Versions, orders.Versions, sameStage):
		gap = 0
	case same(l.wanted, orders, sameVersion):
		return
	case same(l.wanted, orders, sameButForAdvice):
		gap *= adviceGaps
	}
	if gap < tick { // Only the fleet's tick ends a wait.
		gap = 0
	}
	l.deferred, l.due = &orders, l.ordered.Add(gap)
	l.sendDue(time.Now())
}

// sendDue hands Watch the latest orders, once their time has come.
func (l *Link) sendDue(now time.Time) {
	if l.deferred != nil && !now.Before(l.due) {
		l.deferred.Sequence = l.wanted.Sequence + 1
		l.wanted, l.deferred, l.ordered = *l.deferred, nil, now
		l.signal()
	}
}

func sameStage(a, b control.VersionOrders) bool {
	return a.Version == b.Version && a.Stage == b.Stage && a.Settle == b.Settle && a.Round == b.Round && a.Mirror.Running() == b.Mirror.Running()
}

// sameButForAdvice ignores how calls are shared among the same peers, and where those
// of a version that has yet to serve would go.
func sameButForAdvice(a, b control.VersionOrders) bool {
	if a.Steering = b.Steering; a.Stage == control.Starting && a.Peers != nil {
		a.Routes, a.Peers = b.Routes, b.Peers
	}
	return sameVersion(a, b)
}

func same(a, b control.Orders, versions func(a, b control.VersionOrders) bool) bool {
	return a.Stores == b.Stores && a.Revoked == b.Revoked && a.Closed == b.Closed && slices.Equal(a.LostWrites, b.LostWrites) &&
		a.ReportEvery == b.ReportEvery && a.Stranded == b.Stranded && a.Opening == b.Opening && a.Succeeded == b.Succeeded && a.Recall == b.Recall && a.Copied.Equal(b.Copied) &&
		slices.Equal(a.Managers, b.Managers) && slices.Equal(a.SpareManagers, b.SpareManagers) &&
		slices.Equal(a.UpgradedShards, b.UpgradedShards) && maps.Equal(a.ZoneContacts, b.ZoneContacts) && slices.EqualFunc(a.Versions, b.Versions, versions)
}

func sameVersion(a, b control.VersionOrders) bool {
	return sameStage(a, b) && a.Check == b.Check && a.Wake == b.Wake && a.OpenWithin == b.OpenWithin && a.Mirror == b.Mirror &&
		a.Release == b.Release && a.Routes == b.Routes && a.Peers == b.Peers && a.Steering == b.Steering && a.Data == b.Data &&
		slices.Equal(a.Sources, b.Sources) && slices.Equal(a.Sweep, b.Sweep) && slices.Equal(a.SweepIn, b.SweepIn) && slices.Equal(a.Replace, b.Replace) &&
		slices.EqualFunc(a.Slots, b.Slots, func(a, b control.Slot) bool {
			return a.Name == b.Name && a.Shape == b.Shape && slices.Equal(a.Modules, b.Modules)
		})
}
