package consensus

import (
	"slices"
	"testing"
)

// settled returns a group with no faults and a writer that never rests.
func settled(seed uint64, size int) (w *world, leader *node) {
	w = newWorld(seed, size, disabledRules{}, nil)
	var write func()
	write = func() {
		w.after(10, write)
		for _, n := range w.nodes {
			if n.leads() {
				n.input(n.core, n.propose)
			}
		}
	}
	write()
	w.await("a leader", func() bool { return w.whole(10) })
	w.run(w.random.IntN(second))
	return w, w.nodes[slices.IndexFunc(w.nodes, (*node).leads)]
}

// The times here are simulated, so they test the protocol's timers, not a machine.
func TestFailoverTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		limit int
		fault func(*node)
	}{
		"resigned": {100, func(n *node) { n.input(n.core, func() { n.core.Resign() }) }},
		"killed": {800, func(n *node) {
			n.crash()
			for _, other := range n.nodes {
				other.later(5, func() { other.core.Disconnected(n.address) })
			}
		}},
		"stalled": {1000, func(n *node) { n.stalledUntil = n.now + 60*second }},
		"silent":  {1500, func(n *node) { n.isolate(n, true) }},
	} {
		var times []int
		for seed := range *seedCount / 20 {
			w, leader := settled(seed, 3+2*int(seed%2))
			start, term := w.now, leader.core.hard.Term
			for c.fault(leader); w.latest.Term == term && w.now < start+10*second; {
				w.run(1)
			}
			times = append(times, w.now-start)
		}
		slices.Sort(times)
		worst := times[len(times)-1]
		if t.Logf("%s: median %d ms, worst %d ms", name, times[len(times)/2], worst); worst > c.limit {
			t.Errorf("%s: over %d ms", name, c.limit)
		}
	}
}

func TestHiccupsCauseNoElection(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w, leader := settled(seed, 3)
		term := leader.core.hard.Term
		for range 5 {
			pick(w, w.nodes...).pausedUntil = w.now + 400
			w.run(second)
			for _, n := range w.nodes { // they share a disk
				n.stalledUntil = w.now + 2*second
			}
			w.run(3 * second)
			follower := w.nodes[(leader.id+1)%3]
			w.isolate(follower, true)
			w.run(2 * second)
			w.isolate(follower, false)
			w.run(second)
		}
		if !leader.leads() || leader.core.hard.Term != term {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, leader.core.hard.Term)
		}
	}
}

func TestCommitCostsOneMessageEachWay(t *testing.T) {
	t.Parallel()
	w, _ := settled(1, 3)
	w.slowness = 1
	messages, renewals, before, reads := 0, 0, len(w.commits), w.reads
	relayed := map[uint64]bool{} // by index
	w.tap = func(p packet) {
		if index := p.envelope.Raft.GetIndex(); p.envelope.kind == kindRelay && !relayed[index] {
			relayed[index] = true
		} else if p.envelope.kind >= kindRenew {
			renewals++
		} else {
			messages++
		}
	}
	w.run(10 * second)
	// Besides: heartbeats, the append that follows each, the client's reads, and one
	// relay for each proposal that asks for it.
	batches := len(w.commits) - before
	if t.Logf("%d batches took %d messages", batches, messages); messages > 4*batches+8*110+4*int(w.reads-reads) {
		t.Fail()
	}
	// Each of three members asks the other two, a little over twice a second on a fast clock.
	if renewals > 3*2*2*23 {
		t.Errorf("tokens took %d messages", renewals)
	}
}

func TestAHandOverGoesToTheChosenFollowerOrIsRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w, leader := settled(seed, 3+2*int(seed%2))
		heir := w.nodes[(leader.id+1+int(seed/2)%(len(w.nodes)-1))%len(w.nodes)]
		handOver := func(from *node, to string) (err error) {
			from.input(from.core, func() { err = from.core.HandOver(to) })
			return err
		}
		w.run(second)
		if handOver(leader, leader.address) == nil || handOver(leader, "stranger") == nil || handOver(heir, leader.address) == nil {
			t.Fatalf("seed %d: a hand-over that makes no sense was accepted", seed)
		}
		term := leader.core.hard.Term
		if err := handOver(leader, heir.address); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if w.run(100); !heir.leads() || heir.core.hard.Term != term+1 {
			t.Fatalf("seed %d: after 100 ms the term went from %d to %d, and the heir leads: %v", seed, term, heir.core.hard.Term, heir.leads())
		}
		w.isolate(leader, true)
		if w.run(second); handOver(heir, leader.address) == nil {
			t.Fatalf("seed %d: a hand-over to a silent member was accepted", seed)
		}
	}
}

func TestABareMajorityCanHandOver(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w, leader := settled(seed, 3+2*int(seed%2))
		after := func(n int) *node { return w.nodes[(leader.id+n)%len(w.nodes)] }
		for n := range len(w.nodes) / 2 {
			w.isolate(after(2+n), true)
		}
		w.run(second)
		heir, term := after(1), leader.core.hard.Term
		var err error
		leader.input(leader.core, func() { err = leader.core.HandOver(heir.address) })
		if w.run(100); err != nil || !heir.leads() || heir.core.hard.Term != term+1 {
			t.Fatalf("seed %d: after 100 ms the term went from %d to %d, and the heir leads: %v (%v)", seed, term, heir.core.hard.Term, heir.leads(), err)
		}
	}
}
