package sim

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// judge checks the promises against true time and the true log.
type judge struct {
	// heirs has the rollback that adopted each version.
	heirs map[control.Version]control.Version
	// timeouts has an entry for each version whose cut has committed.
	timeouts map[control.Version]time.Duration
	// newest is the highest version admitted, and highest the highest given out.
	newest, highest control.Version
	// working is the highest version whose background work has started anywhere.
	working control.Version
	// Versions up to lost ran before a restore, and so are owed no drain. Those
	// below gone have been declared gone.
	lost, gone control.Version
	// stoodBy holds when each version was logged as a standby, and announced when a leader
	// first knew it. No grant or order can tell of it before that.
	stoodBy, announced map[control.Version]time.Duration
	// numbers holds the version of each command that was logged.
	numbers                  map[string]control.Version
	cuts, adoptions, refused int
}

// span is the first and last admission to a version, and when its requests end.
type span struct{ first, last, busyUntil time.Duration }

func widen(spans map[control.Version]*span, v control.Version, now, ends time.Duration) {
	if spans[v] == nil {
		spans[v] = &span{first: now}
	}
	spans[v].last, spans[v].busyUntil = now, max(spans[v].busyUntil, ends)
}

func (w *world) judgeAdmission(n *node, v control.Version) {
	j := &w.judge
	_, cut := j.timeouts[v]
	w.require(cut, "one version: %d is admitted, and was never cut to", v)
	w.require(v <= j.lost || v >= w.log.state.Floor, "one version: %d is admitted after its processes were told to exit", v)
	w.require(v >= j.newest, "no going back: %d is admitted after %d", v, j.newest)
	w.require(v >= j.working, "no early work: %d is admitted after the background work of %d has started", v, j.working)
	j.newest = max(j.newest, v)
	w.judgeLease(n)
}

// judgeWork starts a node's background work at the earliest that any orders could.
func (w *world) judgeWork(n *node) {
	for _, v := range n.versions {
		if _, cut := w.judge.timeouts[v]; cut && n.holder.Rights().Begun(v, n.clock()) {
			w.judge.working = max(w.judge.working, v)
		}
	}
}

func (w *world) judgeLease(n *node) {
	rights := n.holder.Rights()
	longest := w.log.state.Lease*10/9 + time.Microsecond
	w.require(n.until(rights.Until) <= max(n.reached+longest-w.now, 0), "control: a lease outlasts the last contact with the leader")
	for _, v := range n.versions {
		w.require(v >= w.judge.gone || rights.LeasedUntil(v) <= n.clock(), "gone: a process of %d is leased", v)
	}
	w.require(rights.Standby == 0 || w.judge.stoodBy[rights.Standby] != 0, "standby: %d is fenced before it has drained", rights.Standby)
	if since, blue := w.judge.announced[w.log.state.Blue.Version], w.log.state.Blue.Version; since != 0 && w.now > since+longest {
		w.require(rights.Standby >= blue || rights.LeasedUntil(blue) <= n.clock(), "standby: %d is leased, and may still write", blue)
	}
}

// judgeKnown notes that a leader has learned of a logged state.
func (w *world) judgeKnown(state *rollout.State) {
	if blue := state.Blue.Version; state.Standby && w.judge.announced[blue] == 0 {
		w.note("a leader knows that %d has stood by since %v", blue, w.judge.stoodBy[blue])
		w.judge.announced[blue] = w.now
	}
}

// mayHurry reports whether the active rollout is a rollback, or is urgent, or has had an urgent deploy behind it.
func mayHurry(state *rollout.State) bool {
	active := state.Active()
	urgent := func(r rollout.Rollout) bool { return r.Urgent && r.Version >= active.Version }
	return active.Rollback || active.Version != 0 && slices.ContainsFunc(state.Rollouts, urgent)
}

func (w *world) judgeCommit(next *rollout.State) {
	j, state := &w.judge, w.log.state
	w.require(next.Serving.Version >= state.Serving.Version && next.Floor >= state.Floor, "control: the log went back")
	inIncident := mayHurry(next) || wentBack(next) || len(next.Older) > 0
	w.require(len(next.Versions()) <= 2 || inIncident && len(next.Versions()) <= 2+rollout.MaxOlder, "%d versions are to run", len(next.Versions()))
	for _, old := range state.Versions() {
		runs := func(v rollout.Staged) bool { return v.Version == old.Version || v.Adopted == old.Version }
		if old.Stage != control.Starting && old.Version >= next.Floor && !slices.ContainsFunc(next.Versions(), runs) {
			w.judgeDeparture(old.Running, next)
		}
	}
	w.judgeBlue(state, next)
	for _, r := range next.Rollouts {
		was := state.Find(r.ID)
		if was.Version == 0 {
			w.require(r.Version > j.highest && j.numbers[r.ID] == 0, "control: %s got version %d after %d", r.ID, r.Version, j.highest)
			j.highest, j.numbers[r.ID] = r.Version, r.Version
		}
		if r.Phase == was.Phase {
			continue
		}
		w.note("version %d is %v %s", r.Version, r.Phase, r.Reason)
		w.require(r.Phase > was.Phase && (r.Phase != rollout.Dropped || was.Phase < rollout.Draining),
			"control: %v became %v", was.Phase, r.Phase)
		if r.Phase == rollout.Done && r.Undone == 0 && next.Standby {
			w.require(w.log.storeFloor > next.Blue.Version, "standby: the store still takes the writes of %d", next.Blue.Version)
		}
		if r.Phase == rollout.Draining {
			j.timeouts[r.Version] = r.Build.Timeout
			j.cuts++
		}
		if was.Version == 0 && r.Rollback {
			w.require(next.Active().Version == r.Version, "overtaking: a rollback waits for %d", next.Active().Version)
		}
	}
}

// judgeDeparture checks a version that leaves the orders before the floor has passed it.
func (w *world) judgeDeparture(old rollout.Running, next *rollout.State) {
	w.require(slices.ContainsFunc(next.Departed, func(d rollout.Departure) bool { return d.Version == old.Version }),
		"drain: %d leaves the orders before it is retired", old.Version)
	w.requireDrained(func(v control.Version) bool { return w.heirOf(v) == old.Version })
}

// heirOf returns the latest version that has adopted the processes of v, or else v.
func (w *world) heirOf(v control.Version) control.Version {
	for w.judge.heirs[v] != 0 {
		v = w.judge.heirs[v]
	}
	return v
}

func (w *world) requireDrained(chosen func(control.Version) bool) {
	for _, n := range w.nodes {
		for v, requests := range n.owed {
			w.require(n.dead || v <= w.judge.lost || !chosen(v) || requests.busyUntil <= w.now || n.clock() >= n.holder.Rights().Until,
				"drain: %d is fenced or retired with a request in flight", v)
		}
	}
}

// judgeBlue checks each step in the life of the version before the latest cut.
func (w *world) judgeBlue(state, next *rollout.State) {
	j, blue := &w.judge, state.Blue
	alive := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.dead })
	switch {
	case next.Serving.Version != state.Serving.Version && next.Serving.Adopted != 0:
		if j.adoptions++; j.heirs == nil {
			j.heirs = map[control.Version]control.Version{}
		}
		j.heirs[next.Serving.Adopted] = next.Serving.Version
		w.require(next.Serving.Adopted == blue.Version && next.Serving.Build.Origin == blue.Build.Origin,
			"one version: %d adopts the processes of another build", next.Serving.Version)
		w.require(blue.Version >= state.Floor, "gone: %d is adopted after it was told to exit", blue.Version)
		w.require(state.Standby || !w.log.reopens, "standby: the modules of %d are reopened before it has drained", blue.Version)
	case next.Serving.Version != state.Serving.Version:
		w.require(blue.Version == 0 || mayHurry(next) || wentBack(state), "gone: a deploy is cut to beside %d", blue.Version)
	case next.Standby && !state.Standby, next.Floor > state.Floor:
		if next.Standby {
			j.stoodBy[blue.Version] = w.now
		}
		w.requireDrained(func(v control.Version) bool { return v < state.Serving.Version })
	case blue.Version != 0 && next.Blue.Version == 0:
		last := blue.Version
		for _, d := range state.Departed {
			last = max(last, d.Version)
		}
		w.require(w.log.storeFloor > last, "gone: the store still takes the writes of %d", last)
		j.gone = last + 1
		for _, n := range alive {
			w.judgeLease(n)
		}
	}
	for _, v := range next.Versions() {
		w.require(v.Stage != control.Alone || next.Blue.Version == 0, "gone: %d is told that it is alone too early", v.Version)
	}
	w.require(!next.Standby || !wentBack(next), "standby: a build that was rolled back is kept")
}

// wentBack reports whether the version that serves is a rollback.
func wentBack(state *rollout.State) bool {
	return slices.ContainsFunc(state.Rollouts, func(r rollout.Rollout) bool { return r.Version == state.Serving.Version && r.Rollback })
}
