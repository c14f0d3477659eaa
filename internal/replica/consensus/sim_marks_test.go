package consensus

import (
	"regexp"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/testing/mutant"
)

// heirWait is how long the heir of a full set of tokens may take to count, on the slowest clock, and with an election.
var heirWait = int(outlast(fullSetLife))*(tick+5) + 2*second

// minorityBeside draws as many of the other members as the group can do without.
func (w *world) minorityBeside(n *node) []*node {
	others := slices.DeleteFunc(slices.Clone(w.nodes[:w.size]), func(other *node) bool { return other == n })
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:w.size/2]
}

// cutOnly isolates some nodes, and mends every other link.
func (w *world) cutOnly(nodes ...*node) {
	clear(w.cut[:])
	for _, n := range nodes {
		w.isolate(n, true)
	}
}

// runUntil is like await, for what need not happen.
func (w *world) runUntil(limit int, done func() bool) {
	for limit += w.now; w.now < limit && !done(); {
		w.run(tick)
	}
}

func (n *node) trusted() bool { return n.core != nil && n.core.trustState.trusted }

// halt stops n's process in either way, and leaves its host up. It returns the copies that could be put back later.
func (w *world) halt(n *node) []image {
	before := n.disk.clone()
	if w.chance(0.3) {
		w.leave(n)
	} else {
		w.run(w.random.IntN(100))
	}
	n.crashProcess()
	withOldDisk := before.clone()
	withOldDisk.memory = new(n.memory)
	return []image{n.snapshot(), n.snapshot(), n.snapshot(), n.disk.clone(), before, withOldDisk}
}

// goBack halts n, and lets it come to count again while a minority is cut off, on its own host or on another. It commits
// without that minority, goes back, and is left alone with it. A copy with memory stands both for a snapshot of the host,
// and for a volume that returns old to the host that it left.
func (m *nemesis) goBack(n *node) {
	if !n.trusted() || len(m.nodes) > m.size {
		return
	}
	lagging := m.minorityBeside(n)
	m.cutOnly(pick(m.world, nil, lagging, m.minorityBeside(n))...)
	m.run(pick(m.world, 100, 2*second))
	copies := m.halt(n)
	for range m.random.IntN(3) {
		if m.chance(0.3) {
			m.log("%s moves to another host", n.address)
			n.memory = Mark{}
		}
		m.cutOnly(pick(m.world, nil, lagging, lagging)...)
		if witness := pick(m.world, m.nodes...); m.chance(0.3) {
			m.restart(witness)
		}
		n.start()
		m.runUntil(pick(m.world, second, 7*second, heirWait, heirWait), n.trusted)
		m.cutOnly(lagging...)
		m.run(pick(m.world, 0, 2*second, 2*second))
		copies = append(copies, m.halt(n)...)
	}
	m.swapDisk(n, pick(m.world, copies...).clone())
	m.cutOnly(slices.DeleteFunc(slices.Clone(m.nodes), func(other *node) bool { return other == n || slices.Contains(lagging, other) })...)
	if m.chance(0.2) {
		m.replayAll()
	}
	n.start()
	m.runUntil(heirWait, n.trusted)
	m.run(2 * second)
	m.cutOnly()
}

// crashes is a run whose faults are all about what a host's memory keeps.
func crashes(seed uint64, f disabledRules, trace func(string, ...any)) *world {
	w := newWorld(seed, []int{3, 3, 3, 5}[seed%4], f, trace)
	w.loss, w.lateness, w.echo, w.slowness = pick(w, 0, 0, 0.05), pick(w, 0, 0.01), pick(w, 0, 0.2), pick(w, 3, 20, 120)
	w.await("the first election", func() bool { return w.whole(3) })
	m := &nemesis{world: w}
	m.faults = []func(*node){m.goBack, m.goBack, m.goBack, pick(w, m.powerCut, m.rollBack, m.stall, m.replace, m.wipe)}
	for range 3 {
		w.run(w.random.IntN(2 * second))
		m.strike()
		w.excused = w.serial // Each fault lasts as long as a whole run of chaos.
	}
	m.heal()
	return w
}

func TestSimulationOfCrashes(t *testing.T) { simulate(t, crashes, *seedCount/8) }

// The simulation alone must show that the loss of each of these rules loses a commit.
func TestMutantsOfCrashesLoseCommits(t *testing.T) {
	for _, r := range []struct{ rule, file, right, wrong string }{
		{"a mark needs its witnesses", "heir.go", "p.held = mark.Claim", "p.held, c.trustState.trusted = mark.Claim, true"},
		{"a mark needs its disk", "mark.go", " && (m.Written == c.disk.stamp || m.Writing == c.disk.stamp)", ""},
		{"a mark follows the disk", "work.go", "d.stamp = d.stamp.after(w)", "if c.parting.held.witnesses() == 0 { d.stamp = d.stamp.after(w) }"},
		{"a full set expires", "heir.go", "life = fullSetLife", "life = partialSetLife"},
		{"the heir of a full set waits", "heir.go", "copyMayCount || ", "copyMayCount && false || "},
		{"a token is good for one line", "witness.go", " && t.heirsWithin(line[:]...)", ""},
		{"a witness notes an admission", "witness.go", "c.tokens[seat].note(incarnation)", "_ = incarnation"},
		{"the witnesses make a majority", "heir.go", "!c.enough(p.honoured&p.held.witnesses())", "p.honoured == 0"},
	} {
		t.Run(r.rule, func(t *testing.T) {
			t.Parallel()
			output := mutant.Test(t, r.file, r.right, r.wrong, "-run", "^TestSimulationOfCrashes$", "-seeds", "40000")
			caught := regexp.MustCompile(`seed \d+: (` + errLostCommit.Error() + "|" + errStaleRead.Error() + `)`).Find(output)
			if caught == nil {
				t.Fatalf("no commit was lost:\n%.2000s", output)
			}
			t.Logf("%s", caught)
		})
	}
}

// commitsWithin requires the members that run to commit a proposal that is made after the call.
func (w *world) commitsWithin(limit int, what string) {
	made := len(w.proposals)
	committed := func() bool {
		return slices.ContainsFunc(w.proposals[made:], func(p *proposal) bool { return p.index != 0 })
	}
	if w.runUntil(limit, committed); !committed() {
		fail(errNoProgress, "nothing was committed within %d ms of %s", limit, what)
	}
}

// zoneLost returns a group whose minority has died, and the members that are left.
func zoneLost(seed uint64, trace func(string, ...any)) (*world, []*node) {
	w, _ := settled(seed, 3+2*int(seed%2))
	w.trace = trace
	w.run(2 * second)
	dead := w.minorityBeside(nil)
	for _, n := range dead {
		n.crash()
	}
	return w, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(dead, n) })
}

func TestCrashesWithAMinorityDownCostOnlyAnElection(t *testing.T) {
	simulate(t, func(seed uint64, _ disabledRules, trace func(string, ...any)) *world {
		w, left := zoneLost(seed, trace)
		w.run(2 * second)
		for range 6 {
			victims := []*node{pick(w, left...)}
			if w.size == 3 && w.chance(0.3) {
				victims = left
			}
			for range pick(w, 1, 1, 4) { // It may crash again before it counts.
				w.run(w.random.IntN(400))
				for _, n := range victims {
					n.crashProcess()
				}
				w.run(pick(w, 0, 300, 2*second, 20*second))
				for _, n := range victims {
					n.start()
				}
			}
			w.commitsWithin(3*second, "a crash")
			w.excused = w.serial
		}
		return w
	}, *seedCount/20)
}

func TestACrashAtTheInstantOfAMinoritysDeathNeedsNoOperator(t *testing.T) {
	simulate(t, func(seed uint64, _ disabledRules, trace func(string, ...any)) *world {
		w, left := zoneLost(seed, trace)
		w.run(pick(w, 0, w.random.IntN(1500)))
		victim := pick(w, left...)
		victim.crashProcess()
		w.run(w.random.IntN(5 * second))
		victim.start()
		for range pick(w, 0, 0, 1, 3) { // It may crash again while it waits.
			w.run(second + w.random.IntN(9*second))
			victim.crashProcess()
			w.run(w.random.IntN(5 * second))
			victim.start()
		}
		w.commitsWithin(heirWait, "a crash")
		return w
	}, *seedCount/20)
}
