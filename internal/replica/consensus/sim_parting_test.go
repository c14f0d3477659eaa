package consensus

import (
	"regexp"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/testing/mutant"
)

// leave has n store its tokens, as package replica does before it stops.
func (w *world) leave(n *node) {
	core := n.core
	if core == nil {
		return
	}
	w.run(w.random.IntN(100))
	w.log("%s leaves", n.address)
	n.input(core, core.Leave)
	for limit := w.now + second; n.core == core && w.now < limit && (!core.parting.leaving || !core.Left()); {
		w.run(1)
	}
}

// stopCleanly stops n as package replica does, and then perhaps its host. It returns copies of its disk: from before the stop, from the
// stop itself, and one that was made file by file, with the log from before and the tokens from after.
func (w *world) stopCleanly(n *node) []image {
	core, before := n.core, n.disk.clone()
	if core == nil {
		return nil
	}
	w.leave(n)
	atStop, torn := n.disk.clone(), before.clone()
	torn.parting = atStop.parting
	w.run(w.random.IntN(100)) // The process lives on for a moment.
	if n.core == core {
		pick(w, n.crash, n.crashProcess)()
	}
	return []image{before, atStop, atStop, torn}
}

func (m *nemesis) restartCleanly(n *node) {
	n.backups = append(n.backups, m.stopCleanly(n)...)
	m.after(m.span(), n.start)
}

// returnTwice restarts n cleanly, and lets it come to count in any of the ways that it can. It then commits with the
// leader while the rest lag, goes back to a disk from around its stop, and is left alone with those that lag.
func (m *nemesis) returnTwice(n *node) {
	if m.chance(0.6) { // Its tokens are then from just enough witnesses, and its heir need not wait.
		m.cutOnly(m.minorityBeside(n)...)
	}
	disks := m.stopCleanly(n)
	if m.cutOnly(); disks == nil {
		return
	}
	if m.chance(0.7) {
		m.returnOnce(n)
		disks = append(disks, n.disk.clone())
		m.outrun(n)
	}
	m.swapDisk(n, pick(m.world, disks...).clone())
	if m.chance(0.2) {
		m.replayAll()
	}
	if i := slices.IndexFunc(m.nodes, (*node).leads); i >= 0 && m.nodes[i] != n {
		clear(m.cut[:])
		m.isolate(m.nodes[i], true)
	}
	n.start()
	m.run(3 * second)
	clear(m.cut[:])
}

func (m *nemesis) returnOnce(n *node) {
	if m.chance(0.5) { // With only its witnesses trusted, it may take a ballot.
		for _, other := range m.nodes {
			if other != n && n.disk.parting.Tokens[other.seat] == 0 {
				m.restart(other)
			}
		}
	}
	if m.chance(0.7) {
		n.disk.parting = Parting{} // as if it never reached its witnesses
	}
	n.start()
	for limit := m.now + 5*second; m.now < limit && (n.core == nil || !n.core.trustState.trusted); {
		m.run(tick)
	}
}

// outrun has the leader commit with n and no more than it needs.
func (m *nemesis) outrun(n *node) {
	if n.leads() {
		m.resign(n)
		m.run(second)
	}
	followers := slices.DeleteFunc(slices.Clone(m.nodes), func(other *node) bool { return other == n || other.leads() })
	m.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	for _, lagging := range followers[:min(m.size/2, len(followers))] {
		m.isolate(lagging, true)
	}
	m.run(500)
}

// replayAll delivers again every old envelope about a token.
func (m *nemesis) replayAll() {
	for _, p := range m.attic {
		if p.envelope.kind >= kindRenew {
			m.after(m.random.IntN(second), p.deliver)
		}
	}
}

// partings is a run whose faults are all about clean stops.
func partings(seed uint64, f disabledRules, trace func(string, ...any)) *world {
	w := newWorld(seed, []int{3, 3, 5}[seed%3], f, trace)
	w.loss, w.lateness, w.echo, w.slowness = pick(w, 0, 0, 0.05), pick(w, 0, 0.01), pick(w, 0, 1.0), pick(w, 3, 20)
	w.await("the first election", func() bool { return w.whole(3) })
	m := &nemesis{world: w}
	m.faults = []func(*node){m.returnTwice, m.returnTwice, m.returnTwice, pick(w, m.restartCleanly, m.rollBack, m.cutOff, m.replace)}
	for range 3 {
		m.strike()
		w.run(w.random.IntN(2 * second))
	}
	m.heal()
	return w
}

func TestSimulationOfCleanStops(t *testing.T) { simulate(t, partings, *seedCount/4) }

// The simulation alone must show that the loss of each of these rules loses a commit.
func TestMutantsOfCleanStopsLoseCommits(t *testing.T) {
	for _, r := range []struct{ rule, file, right, wrong string }{
		{"a token is good once", "witness.go", " && t.heirsWithin(line[:]...)", ""},
		{"only the last token is good", "witness.go", "e.Raft.GetIndex() == t.value && ", ""},
		{"a token needs its witness", "heir.go", "p.held = stored.Parting.Claim", "p.held, c.trustState.trusted = stored.Parting.Claim, true"},
		{"a token needs its log", "heir.go", "stored.Parting.Stamp == c.disk.stamp", "stored.Parting.Term == c.hard.Term && stored.Parting.Vote == c.hard.Vote"},
		{"an admission uses a token up", "witness.go", "c.tokens[seat].note(incarnation)", "_ = incarnation"},
		{"a vote in a ballot ends a token", "ballot.go", "c.forgetTokens()\n	c.step(m)", "c.step(m)"},
		{"a replica that leaves takes no more part", "peers.go", "c.parting.leaving && e.kind != kindToken", "false"},
	} {
		t.Run(r.rule, func(t *testing.T) {
			t.Parallel()
			output := mutant.Test(t, r.file, r.right, r.wrong, "-run", "^TestSimulationOfCleanStops$", "-seeds", "20000")
			caught := regexp.MustCompile(`seed \d+: (` + errLostCommit.Error() + "|" + errStaleRead.Error() + `)`).Find(output)
			if caught == nil {
				t.Fatalf("no commit was lost:\n%.2000s", output)
			}
			t.Logf("%s", caught)
		})
	}
}

// formerWitness is a run in which a member misses a move, and then stops cleanly beside the former holder, whose
// disk has gone back to before the move. That one never learns how the member comes to count again.
func formerWitness(seed uint64, _ disabledRules, trace func(string, ...any)) *world {
	w, leader := settled(seed, 3)
	w.trace = trace
	m, absent, old := &nemesis{world: w}, w.nodes[(leader.id+1)%3], w.nodes[(leader.id+2)%3]
	// apart cuts off one node, and leaves the former holder at most a link to the absent member.
	apart := func(n *node, linked bool) {
		clear(w.cut[:])
		w.isolate(n, true)
		w.isolate(old, true)
		w.cut[old.id][absent.id], w.cut[absent.id][old.id] = !linked, !linked
	}
	beforeMove := old.disk.clone()
	w.isolate(absent, true)
	fresh := w.move(leader, old)
	w.await("the new holder's trust", func() bool { return fresh.core.trustState.trusted })

	apart(absent, true)
	m.swapDisk(old, beforeMove)
	w.run(4 * second)
	atStop := w.stopCleanly(absent)[1]

	apart(old, false)
	absent.start()
	w.await("the absent member's trust", func() bool { return absent.core.trustState.trusted })
	lagging := fresh
	if fresh.leads() {
		leader, lagging = fresh, leader
	}
	apart(lagging, false)
	w.run(second)

	m.swapDisk(absent, atStop)
	apart(leader, true)
	w.run(8 * second)
	m.heal()
	return w
}

func TestSimulationOfAFormerHolderAsWitness(t *testing.T) { simulate(t, formerWitness, 40) }
