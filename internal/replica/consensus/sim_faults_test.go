package consensus

import "slices"

// nemesis draws faults. It keeps within what a group promises to survive:
//
//   - a minority of seats may be damaged (wiped, rolled back, dead or being
//     replaced) and not yet trusted again; or,
//   - in a run with majorityLoss, any number, if one sound disk is as far on as
//     all that were lost.
//
// Everything else, power cuts included, is unlimited.
type nemesis struct {
	*world
	majorityLoss bool
	faults       []func(*node)
}

// chaos is one whole run: faults, then healing, and then progress is required.
func chaos(seed uint64, f disabledRules, trace func(string, ...any)) *world {
	return torment(newWorld(seed, []int{3, 5, 3, 3, 5, 3, 5, 3, 3, 5, 3, 3, 5, 3, 7, 1}[seed%16], f, trace))
}

func torment(w *world) *world {
	w.loss, w.duplication = pick(w, 0, 0, 0.02, 0.15), pick(w, 0, 0.05)
	w.lateness, w.echo = pick(w, 0, 0.01, 0.1), pick(w, 0, 0.05)
	w.faulty = true
	w.slowness, w.encode = pick(w, 3, 3, 20, 120), w.chance(0.05)

	// Each run has its own few kinds of fault, so that rare pairs meet often.
	// No run has both a move and a lost majority, since the real recover refuses while a former holder runs.
	m := &nemesis{world: w, majorityLoss: w.chance(0.2) && len(w.nodes) == w.size}
	all := []func(*node){
		m.restart, m.restart, m.powerCut, m.wipe, m.wipe, m.rollBack, m.rollBack, m.pause, m.stall, m.fill,
		m.cutOff, m.cutOff, m.cutLinks, m.resign, m.replace, m.kill, m.ambush, m.strandFollower, m.restartCleanly, m.returnTwice,
	}
	for range 3 + w.random.IntN(4) {
		m.faults = append(m.faults, pick(w, all...))
	}
	gap := pick(w, 100, 500, 1500)
	for range 12 {
		// Faults that never let up would only test a group that is down.
		if index, limit := w.latest.Index, w.now+2*second; w.chance(0.5) {
			for w.latest.Index == index && w.now < limit {
				w.run(tick)
			}
		}
		w.run(w.random.IntN(gap))
		m.strike()
	}
	m.heal()
	return w
}

func (m *nemesis) strike() {
	victim := pick(m.world, m.nodes...)
	if i := slices.IndexFunc(m.nodes, (*node).leads); i >= 0 && m.chance(0.4) {
		victim = m.nodes[i]
	}
	pick(m.world, m.faults...)(victim)
	if n := pick(m.world, m.nodes...); m.chance(0.5) {
		n.backups = append(n.backups, n.disk.clone())
	}
	for range min(len(m.attic), 5) {
		m.after(m.random.IntN(second), pick(m.world, m.attic...).deliver)
	}
	if m.chance(0.2) {
		m.recover()
	}
}

func (m *nemesis) span() int { return m.random.IntN(pick(m.world, 20, second, 3*second)) }

func (m *nemesis) restart(n *node) {
	if n.core == nil {
		return
	}
	if m.after(m.span(), n.start); m.chance(0.5) {
		n.crash()
		return
	}
	n.crashProcess() // Its connections close.
	for _, other := range m.nodes {
		other.later(m.delay(), func() { other.core.Disconnected(n.address) })
	}
	if m.chance(0.3) {
		n.backups = append(n.backups, n.snapshot())
	}
}

// snapshot copies the disk and the memory of a host whose process is down.
func (n *node) snapshot() image {
	copied := n.disk.clone()
	copied.memory = new(n.memory)
	return copied
}

func (m *nemesis) powerCut(*node) {
	for _, n := range m.nodes {
		m.restart(n)
	}
}

func (m *nemesis) wipe(n *node) { m.swapDisk(n, image{}) }

func (m *nemesis) rollBack(n *node) {
	if len(n.backups) > 0 {
		m.swapDisk(n, pick(m.world, n.backups...).clone())
	}
}

func (m *nemesis) swapDisk(n *node, disk image) {
	if m.restart(n); m.damage(n) {
		m.log("%s gets a disk at %v", n.address, disk.last())
		if n.disk = disk; disk.memory != nil {
			n.memory, n.disk.memory = *disk.memory, nil
		}
	}
}

func (m *nemesis) kill(n *node) {
	if m.restart(n); !m.majorityLoss && n.id < m.size && m.damage(n) {
		m.log("%s dies for good", n.address)
		n.dead = true
	}
}

// retired reports whether n's seat has moved for good, and its disk no longer matters. If it has helped to
// commit the move, it matters until the member that missed the move has it too.
func (w *world) retired(n *node) bool {
	if n.id >= w.size || w.latest.Roster.Addresses[n.seat-1] == n.address {
		return false
	}
	n.helped = n.helped && slices.ContainsFunc(w.nodes[:w.size], func(other *node) bool { return other != n && !other.disk.moves(n) })
	return !n.helped
}

// minorityWith reports whether the damaged seats and the given one are a minority.
func (m *nemesis) minorityWith(seat int) bool {
	seats := map[int]bool{seat: true}
	for _, n := range m.nodes {
		if n.damaged && !m.retired(n) {
			seats[n.seat] = true
		}
	}
	return 2*len(seats) < m.size
}

// damage marks n, which is down, as damaged if the budget allows.
func (m *nemesis) damage(n *node) bool {
	was, lost := n.damaged, n.lost
	if !was || n.disk.last().Compare(lost.last()) > 0 {
		n.lost = n.disk.clone()
	}
	n.damaged, n.lost.hard.Term = true, max(n.disk.hard.Term, lost.hard.Term)
	coversAll := func(holder *node) bool {
		return !holder.damaged && !slices.ContainsFunc(m.nodes, func(d *node) bool {
			return d.damaged && (d.lost.last().Compare(holder.disk.last()) > 0 || d.lost.hard.Term > holder.disk.hard.Term)
		})
	}
	if m.retired(n) || m.minorityWith(n.seat) || m.majorityLoss && slices.ContainsFunc(m.nodes, coversAll) {
		return true
	}
	n.damaged, n.lost = was, lost
	return false
}

// replace moves n's seat to a new node, and leaves n running.
func (m *nemesis) replace(n *node) {
	i := slices.IndexFunc(m.nodes, (*node).leads)
	if i < 0 || m.nodes[i] == n || m.majorityLoss || len(m.nodes) > m.size || !m.minorityWith(n.seat) {
		return
	}
	leader, other := m.nodes[i], pick(m.world, m.nodes...)
	m.move(leader, n)
	if m.chance(0.5) { // A second fault meets the move at each of its steps.
		m.run(m.random.IntN(pick(m.world, 1, 4*m.slowness, 200)))
		pick(m.world, m.cutOff, m.restart, m.pause)(other)
	}
}

// move starts a new node, and asks leader to give it the seat of old.
func (w *world) move(leader, old *node) (fresh *node) {
	fresh = w.addNode(old.seat)
	w.log("%s is to replace %s", fresh.address, old.address)
	fresh.start()
	incarnation := fresh.core.config.Incarnation
	if w.faulty && w.chance(0.2) {
		incarnation = 0 // as from an operator of v0.6.0
	}
	leader.input(leader.core, func() { leader.core.Replace("replace", old.address, fresh.address, incarnation) })
	return fresh
}

// ambush freezes the leader until the others have moved on, and then leaves it
// alone with a member that has forgotten all that.
func (m *nemesis) ambush(n *node) {
	i := slices.IndexFunc(m.nodes, (*node).leads)
	if i < 0 || m.nodes[i] == n {
		return
	}
	leader, disk, span := m.nodes[i], n.disk.clone(), second+m.span()
	m.log("%s is frozen", leader.address)
	leader.pausedUntil = m.now + span
	m.isolate(leader, true)
	m.run(span - 1)
	m.swapDisk(n, pick(m.world, disk, image{}))
	n.start()
	m.isolate(n, true)
	m.cut[n.id][leader.id], m.cut[leader.id][n.id] = false, false
	m.after(2*m.span(), func() { clear(m.cut[:]) })
}

// strandFollower leaves the leader's last entries with n alone. Then the leader loses
// its power, perhaps before it has synced them, and n is cut off while the others go on.
func (m *nemesis) strandFollower(n *node) {
	i := slices.IndexFunc(m.nodes, (*node).leads)
	if i < 0 || m.nodes[i] == n {
		return
	}
	leader := m.nodes[i]
	m.isolate(leader, true)
	m.cut[leader.id][n.id] = false
	if m.chance(0.5) {
		m.stall(leader)
	}
	leader.input(leader.core, leader.propose)
	m.run(m.random.IntN(4 * m.slowness))
	pick(m.world, m.restart, m.pause, m.wipe, m.rollBack)(leader)
	clear(m.cut[:])
	pick(m.world, m.cutOff, m.restart, m.wipe, m.rollBack)(n)
}

func (m *nemesis) pause(n *node) { n.pausedUntil = m.now + m.span() }

func (m *nemesis) stall(n *node) { n.stalledUntil = m.now + m.span() }

// resign has a replica give up the lead, to any follower or, at odd times, to the next member.
func (m *nemesis) resign(n *node) {
	n.input(n.core, func() {
		if m.now%2 == 0 || n.core.HandOver(m.nodes[(n.id+1)%len(m.nodes)].address) != nil {
			n.core.Resign()
		}
	})
}

func (m *nemesis) fill(n *node) {
	n.input(n.core, func() {
		n.core.SetFull(true)
		n.later(m.span(), func() { n.core.SetFull(false) })
	})
}

func (m *nemesis) cutOff(n *node) {
	m.log("%s is cut off", n.address)
	m.isolate(n, true)
	m.after(m.span(), func() { m.isolate(n, false) })
}

// cutLinks splits the network in two, or cuts links at random, each in one direction.
func (m *nemesis) cutLinks(*node) {
	sides, split := m.random.Uint32(), m.chance(0.6)
	for _, a := range m.nodes {
		for _, b := range m.nodes {
			m.cut[a.id][b.id] = split && sides>>a.id&1 != sides>>b.id&1 || !split && m.chance(0.3)
		}
	}
	m.log("links are cut: %v", m.cut)
	m.after(2*m.span(), func() { clear(m.cut[:]) })
}

// recover is the operator, who is needed only after a death or the loss of most disks.
func (m *nemesis) recover() {
	for _, n := range m.nodes {
		n.input(n.core, func() {
			var dead []string
			for _, d := range m.nodes {
				if d.dead && slices.Contains(n.core.addresses, d.address) {
					dead = append(dead, d.address)
				}
			}
			if dead != nil || m.majorityLoss {
				m.recovered = true
				_ = n.core.Recover(dead) // one that has not heard of a move may count too many dead
			}
		})
	}
}

// heal ends the faults, and requires that the group serve again, with every
// live member trusted and up to date.
func (m *nemesis) heal() {
	m.log("the faults end")
	m.loss, m.lateness, m.echo = 0, 0, 0
	clear(m.cut[:])
	for _, n := range m.nodes {
		n.pausedUntil, n.stalledUntil = 0, 0
		n.start()
	}
	index, read := m.latest.Index, m.reads
	m.await("healing", func() bool {
		if m.now/tick%20 == 0 {
			m.recover()
		}
		return m.acknowledged > index && m.confirmed > read && m.whole(index+1)
	})
}

// whole reports whether every live member but those left out is trusted and has applied index.
func (w *world) whole(index uint64, leftOut ...*node) bool {
	return !slices.ContainsFunc(w.nodes, func(n *node) bool {
		member := !n.dead && slices.Contains(w.latest.Roster.Addresses, n.address) && !slices.Contains(leftOut, n)
		return member && (n.core == nil || !n.core.trustState.trusted || n.state.Index < index)
	})
}
