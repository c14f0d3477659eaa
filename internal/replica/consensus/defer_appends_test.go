package consensus

import (
	"slices"
	"testing"
)

// busy returns a group whose leader defers appends and proposes every millisecond, and a
// function that runs it and counts the appends that each node is sent.
func busy(seed uint64, size int) (w *world, leader *node, run func(duration int) (appends []int)) {
	w, leader = settled(seed, size)
	w.slowness, leader.core.config.DeferAppends, leader.core.config.Pipeline = 1, true, 8
	for _, n := range w.nodes {
		n.core.config.MaxLog = 1 << 30 // with a tiny one, a follower drops appends
	}
	return w, leader, func(duration int) []int {
		appends := make([]int, size)
		w.tap = func(p packet) {
			if len(p.envelope.Raft.GetEntries()) > 0 {
				appends[p.to.id]++
			}
		}
		for range duration {
			leader.input(leader.core, leader.propose)
			w.run(1)
		}
		return appends
	}
}

func TestOnlyAMajorityGetsEachAppend(t *testing.T) {
	for seed := range uint64(10) {
		size := 3 + 2*int(seed%2)
		w, leader, run := busy(seed, size)
		before := len(w.commits)
		appends, total := run(second), 0
		for _, n := range appends {
			total += n
		}
		prompt := size / 2
		if batches := len(w.commits) - before; total > prompt*batches+2*prompt*second/deferFor {
			t.Errorf("seed %d: %d commits took the appends %v", seed, batches, appends)
		}
		last := leader.core.last.Index
		if w.run(deferFor + 5); slices.ContainsFunc(w.nodes, func(n *node) bool { return n.disk.last().Index < last }) {
			t.Errorf("seed %d: a spare follower still lacks entry %d", seed, last)
		}
	}
}

func TestAStalledFollowerDelaysCommitsOnlyOnce(t *testing.T) {
	for seed := range uint64(10) {
		w, leader, run := busy(seed, 3)
		appends := run(200)
		prompt := w.nodes[slices.Index(appends, slices.Max(appends))]
		prompt.stalledUntil = w.now + 60*second
		stalledAt := leader.core.last.Index
		if run(deferFor + 10); w.acknowledged <= stalledAt {
			t.Errorf("seed %d: nothing was committed since the stall", seed)
		}
		for range 200 {
			proposed := leader.core.last.Index
			if run(deferFor / 2); w.acknowledged < proposed {
				t.Fatalf("seed %d: commits still wait for deferred appends", seed)
			}
		}
	}
}

func TestAnAvoidedFollowerIsPromptOnlyIfItIsNeeded(t *testing.T) {
	for seed := range uint64(10) {
		w, leader, run := busy(seed, 3)
		busiest := func(appends []int) *node { return w.nodes[slices.Index(appends, slices.Max(appends))] }
		avoided := busiest(run(200))
		leader.core.Avoid([]string{avoided.address})
		other := busiest(run(200))
		if other == avoided {
			t.Fatalf("seed %d: the avoided follower still gets each append", seed)
		}
		other.stalledUntil = w.now + 60*second
		run(50)
		proposed := leader.core.last.Index
		if run(2 * deferFor); w.acknowledged < proposed {
			t.Errorf("seed %d: nothing commits through the avoided follower", seed)
		}
	}
}
