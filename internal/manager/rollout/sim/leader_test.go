package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// managers is the replicated log, and the store's floor.
type managers struct {
	state  *rollout.State
	roster map[control.Incarnation]bool
	// leader is the one that can commit. It is nil during an election.
	leader *leader
	terms  int
	// undecided holds the leader's proposals that have not committed, in order.
	undecided  []func()
	storeFloor control.Version
	// wanted holds the operator's commands that no leader has acknowledged.
	wanted []rollout.Request
	// flaky makes the log refuse some proposals, and green flap or fail.
	flaky bool
	// standby is each leader's setting. With cold, the program cannot be adopted. With reopens,
	// it can only once it has drained.
	standby       time.Duration
	cold, reopens bool
	// stuck keeps green from ever being ready.
	stuck bool
}

// leader is one term's leader. It goes on after it is deposed, for as long as its host lives.
type leader struct {
	*host
	// fenced has the versions that its last step had the store refuse.
	fenced  []control.Version
	term    int
	driver  *rollout.Driver
	logging bool
	wake    alarm
	floor   control.Version
	// orders counts the orders sent, and enrolling holds the roster's pending changes.
	orders    int
	recall    lease.Recall
	enrolling map[control.Incarnation]bool
}

// depose starts an election. A prefix of the undecided proposals survives it.
func (w *world) depose() {
	for _, commit := range w.log.undecided[:w.IntN(len(w.log.undecided)+1)] {
		commit()
	}
	w.log.leader, w.log.undecided = nil, nil
}

func (w *world) elect() *leader {
	w.depose()
	w.log.terms++
	l := &leader{host: w.newHost(), term: w.log.terms, enrolling: map[control.Incarnation]bool{}}
	l.driver = rollout.NewDriver(l.clock(), w.log.state, slices.Sorted(maps.Keys(w.log.roster)))
	l.driver.Standby = w.log.standby
	w.judgeKnown(w.log.state)
	w.log.leader = l
	w.note("leader %d is elected, clock rate %d", l.term, l.rate)
	l.every(w.log.state.Lease/10, func() {
		l.forget()
		l.step()
		l.sendOrders()
	})
	return l
}

// quorum runs reached, and later done, if l still leads when its round gets to a
// majority. Otherwise l never hears.
func (l *leader) quorum(reached, done func()) {
	l.after(l.delay(), func() {
		if l.log.leader == l {
			reached()
			l.after(l.delay(), l.runs(done))
		}
	})
}

// propose commits a change after every earlier one.
func (l *leader) propose(change, done func()) {
	if l.log.leader != l {
		return
	}
	committed := false
	l.log.undecided = append(l.log.undecided, func() {
		change()
		committed = true
	})
	l.quorum(func() {
		for !committed {
			first := l.log.undecided[0]
			l.log.undecided = l.log.undecided[1:]
			first()
		}
	}, done)
}

func (l *leader) renew(n *node, request lease.Request, sent time.Duration) {
	arrived := l.clock()
	if l.log.leader == l {
		n.reached = max(n.reached, sent)
	}
	l.quorum(func() {}, func() {
		if grant, ok := l.driver.Leases.Grant(arrived, l.clock(), request); ok {
			l.inTurn(func() { l.send(l.host, n.host, func() { n.takeGrant(grant) }) })
		} else if id := request.Holder; !l.enrolling[id] {
			l.enrolling[id] = true
			l.propose(func() { l.log.roster[id] = true }, func() {
				delete(l.enrolling, id)
				l.driver.Leases.Enrol(l.clock(), id)
				l.renew(n, request, sent)
			})
		}
	})
}

func (l *leader) forget() {
	for _, id := range l.driver.Leases.Forget(l.clock()) {
		l.propose(func() { delete(l.log.roster, id) }, func() {})
	}
}

func (l *leader) step() {
	if l.logging || l.command() {
		return
	}
	facts := l.facts()
	facts.Fenced = l.fenced
	action := l.driver.Step(l.clock(), time.Time{}, facts)
	if active := l.driver.State().Active(); action.Commit != nil && facts.Judging != "" && active.Phase != 0 {
		l.require(action.Commit.Find(active.ID).Phase != rollout.Done, "judging: %d is done without a verdict", active.Version)
	}
	if recall := l.driver.Leases.Recalling(); recall != l.recall && recall != 0 {
		l.recall = recall
		for _, n := range l.nodes {
			l.inTurn(func() { l.send(l.host, n.host, func() { n.notice(recall) }) })
		}
	}
	l.fenced = action.Fence
	switch {
	case action.Commit != nil && l.log.flaky && l.chance(0.1):
		l.driver.Refused()
	case action.Commit != nil:
		l.commit(action.Commit, func() {})
	case action.Wake != 0:
		l.wake.reset(l.host, action.Wake, l.step)
	case action.RaiseFloor != 0 && !l.chance(l.weather.loss):
		l.after(l.delay(), func() {
			l.log.storeFloor = max(l.log.storeFloor, action.RaiseFloor)
			l.after(l.delay(), l.runs(func() { l.floor = max(l.floor, action.RaiseFloor) }))
		})
	}
}

// command takes the operator's next command, which is repeated until acknowledged.
func (l *leader) command() (logging bool) {
	state := l.driver.State()
	if l.log.flaky && l.chance(0.005) {
		if next, err := state.Abort(state.Active().Version, time.Time{}); err == nil {
			l.commit(next, func() {})
			return true
		}
	}
	if len(l.log.wanted) == 0 {
		return false
	}
	request := l.log.wanted[0]
	answered := func() {
		l.log.wanted = slices.DeleteFunc(l.log.wanted, func(r rollout.Request) bool { return r.ID == request.ID })
	}
	next, err := state.Submit(request, time.Time{})
	if err != nil {
		l.quorum(func() {}, answered)
		return false
	}
	l.commit(next, answered)
	return true
}

func (l *leader) facts() rollout.Facts {
	state := l.driver.State()
	facts := rollout.Facts{Version: state.Serving.Version, Ready: !l.log.stuck, StoreFloor: l.floor}
	if active := state.Active(); active.Phase == rollout.Starting {
		facts.Version = active.Version
	}
	facts.Blue.Adoptable, facts.Blue.Reopens = !l.log.cold, l.log.reopens
	if l.log.flaky {
		if facts.Ready = l.chance(0.8); l.chance(0.005) {
			facts.Failed = "a module failed"
		}
		if facts.Blue.Adoptable = facts.Blue.Adoptable && l.chance(0.98); l.chance(0.1) {
			facts.Blue.Waiting = "a process has crashed"
		}
		if l.chance(0.3) {
			facts.Judging = "too few requests"
		}
	}
	return facts
}

func (l *leader) commit(next *rollout.State, then func()) {
	l.logging = true
	l.propose(func() {
		l.judgeCommit(next)
		l.log.state = next
	}, func() {
		l.logging = false
		l.driver.Committed(l.clock(), next)
		l.judgeKnown(next)
		then()
		l.sendOrders()
		l.step()
	})
}

func (l *leader) sendOrders() {
	l.orders++
	sequence, versions := l.orders, l.driver.State().Versions()
	for _, n := range l.nodes {
		if n.leader == l && n.orders < sequence && !n.runsExactly(versions) {
			l.send(l.host, n.host, func() { n.obey(l, sequence, versions) })
		}
	}
}

func (l *leader) hear(status control.Status) {
	l.driver.Leases.Heard(status)
	if l.driver.State().Blue.Version != 0 || l.driver.State().Active().Phase >= rollout.Draining {
		l.step()
	}
}
