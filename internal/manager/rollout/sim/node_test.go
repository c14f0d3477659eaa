package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// node is one run of a node: a real lease holder, a gateway and some processes.
type node struct {
	*host
	id     control.Incarnation
	holder *lease.Holder
	due    alarm
	// leader is the one that it is connected to, and orders the last that it obeyed.
	leader *leader
	orders int
	oldest control.Version
	// versions have processes here, in order. Those not ordered are exiting.
	versions, ordered []control.Version
	// reached is when it last sent a request that got to the true leader.
	reached time.Duration
	// turn counts its countdowns, which go to one follower after another.
	turn uint64
	// edges has the gateway admit a request at each end of each window.
	edges [3]alarm
	// quiet makes its requests end at once, except at an edge, so that it is mostly idle.
	quiet bool
	// admitted holds the span of true time in which it admitted to each version.
	admitted map[control.Version]*span
	// heirs has the latest rollback that it knows to have adopted each of those.
	heirs map[control.Version]control.Version
	// longestHold is the longest that the gateway was closed. It is held if it has been since lastAdmitted.
	longestHold, lastAdmitted time.Duration
	held                      bool
	// owed is the same for the requests since its lease last lapsed, which must not be cut short.
	owed map[control.Version]*span
}

func (w *world) newNode() *node {
	n := &node{host: w.newHost(), id: w.Uint64() | 1, quiet: w.chance(0.3), admitted: map[control.Version]*span{}}
	n.owed, n.heirs = map[control.Version]*span{}, map[control.Version]control.Version{}
	n.holder = lease.NewHolder(n.id)
	w.after(w.upTo(w.log.state.Lease/4), n.runs(func() {
		n.ask()
		n.every(w.log.state.Lease/4, func() {
			n.admit(false)
			n.tell()
		})
	}))
	return n
}

func (n *node) ask() {
	// A node may cling to a deposed leader for as long as that lives.
	if n.log.leader != nil && n.leader != n.log.leader && (n.leader == nil || n.leader.dead || n.chance(0.3)) {
		n.leader, n.orders = n.log.leader, 0
	}
	request, sent := n.holder.Ask(n.clock()), n.now
	if l := n.leader; l != nil && request.Countdown != 0 {
		n.count(request)
	} else if l != nil {
		n.send(n.host, l.host, func() { l.inTurn(func() { l.renew(n, request, sent) }) })
	}
	n.due.reset(n.host, n.holder.Due(), n.ask)
}

func (n *node) notice(recall lease.Recall) {
	if n.leader != nil {
		n.holder.Notice(recall)
		n.due.reset(n.host, n.holder.Due(), n.ask)
	}
}

func (n *node) takeGrant(grant lease.Grant) {
	n.take(func() { n.holder.Take(n.clock(), grant) })
}

// take runs change, which gives the holder an answer.
func (n *node) take(change func()) {
	if n.admit(false); n.clock() >= n.holder.Rights().Until {
		clear(n.owed)
	}
	change()
	n.due.reset(n.host, n.holder.Due(), n.ask)
	n.admit(false)
	n.judgeLease(n)
	rights := n.holder.Rights()
	for i, edge := range []clock.Time{rights.Older.Until - 2, rights.Newer.From, rights.Newer.Until - 2} {
		if edge > n.clock() {
			n.edges[i].reset(n.host, edge, func() {
				n.admit(true)
				n.tell()
			})
		}
	}
	if rights.Newer.From > n.clock() {
		n.tell()
	}
}

// admit offers the gateway a request, which lasts up to its version's timeout.
func (n *node) admit(atEdge bool) {
	n.judgeWork(n)
	version, _, ok := n.holder.Rights().Admit(n.clock())
	if !ok && len(n.admitted) > 0 {
		n.judge.refused++
	}
	if version == 0 {
		n.held = true
		return
	}
	if n.held || n.admitted[version] == nil {
		n.longestHold = max(n.longestHold, n.now-n.lastAdmitted)
	}
	n.held, n.lastAdmitted = false, n.now
	n.judgeAdmission(n, version)
	lasts := n.judge.timeouts[version]
	if n.quiet && !atEdge {
		lasts = 0
	} else if n.chance(0.7) {
		lasts = n.upTo(lasts / 10)
	}
	ends := n.now + n.until(n.clock().Add(lasts)-1)
	widen(n.admitted, version, n.now, ends)
	widen(n.owed, version, n.now, ends)
}

func (n *node) runsExactly(versions []rollout.Staged) bool {
	return slices.EqualFunc(n.ordered, versions, func(v control.Version, s rollout.Staged) bool { return v == s.Version })
}

func (n *node) obey(from *leader, sequence int, versions []rollout.Staged) {
	if from != n.leader || sequence <= n.orders {
		return
	}
	before := n.ordered
	n.orders, n.ordered = sequence, nil
	for _, v := range versions {
		if v.Version < n.oldest {
			continue
		}
		if i := slices.Index(n.versions, v.Adopted); i >= 0 && slices.Contains(before, v.Adopted) {
			n.versions[i] = v.Version
		}
		for old := range n.admitted {
			if cmp.Or(n.heirs[old], old) == v.Adopted {
				n.heirs[old] = v.Version
			}
		}
		if n.ordered = append(n.ordered, v.Version); !slices.Contains(n.versions, v.Version) {
			n.versions = append(n.versions, v.Version)
		}
	}
	if slices.Sort(n.versions); len(n.ordered) > 0 {
		n.oldest = n.ordered[0]
	}
	n.judgeLease(n)
	n.tell()
	exit := n.upTo(n.log.state.Lease / 10)
	if n.log.flaky && n.chance(0.2) {
		exit = n.upTo(5 * n.log.state.Lease) // a process that hangs
	}
	n.after(exit, n.runs(func() {
		n.versions = slices.DeleteFunc(n.versions, func(v control.Version) bool { return !slices.Contains(n.ordered, v) })
		n.tell()
	}))
}

func (n *node) tell() {
	l := n.leader
	if l == nil {
		return
	}
	status := control.Status{Machine: control.Machine{Incarnation: n.id}, Oldest: n.oldest}
	for _, v := range n.versions {
		idle, own := true, control.VersionStatus{Version: v, Idle: n.holder.Rights().Closed(v, n.clock())}
		for older, requests := range n.admitted {
			idle = idle && (older > v || requests.busyUntil < n.now)
			if requests.busyUntil >= n.now && cmp.Or(n.heirs[older], older) == v {
				if own.Idle = false; older < v {
					own.Inherited = min(cmp.Or(own.Inherited, v), older)
				}
			}
		}
		drained := idle && n.holder.Rights().Closed(v, n.clock())
		asleep := v == n.holder.Rights().Standby
		// No work outlasts a request here. A wait for quiet would hide a drain that ends too early.
		own.Drained, own.Quiet, own.Asleep = drained, true, asleep
		status.Versions = append(status.Versions, own)
	}
	n.send(n.host, l.host, func() { l.hear(status) })
}
