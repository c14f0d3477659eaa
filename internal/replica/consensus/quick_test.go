package consensus

import (
	"slices"
	"testing"
)

// failOverQuickly gives every core Config.QuickFailover, now and after restarts.
func (w *world) failOverQuickly() {
	w.quick = true
	for _, n := range w.nodes {
		n.core.config.QuickFailover = true
	}
}

// steady returns a group with QuickFailover, whose leader is no longer new.
func steady(seed uint64) (w *world, leader *node) {
	w, leader = settled(seed, 3)
	w.failOverQuickly()
	w.run(6 * second)
	return w, leader
}

// The times here are simulated, so they test the protocol's timers, not a machine.
func TestQuickFailoverReplacesAFrozenLeaderWhoseWakingChangesNothing(t *testing.T) {
	t.Parallel()
	var times []int
	for seed := range *seedCount / 20 {
		w, leader := steady(seed)
		start, term := w.now, leader.core.hard.Term
		for leader.pausedUntil = w.now + 3*second; w.latest.Term == term && w.now < start+3*second; {
			w.run(1)
		}
		times, term = append(times, w.now-start), w.latest.Term
		if w.run(5 * second); w.latest.Term != term {
			t.Errorf("seed %d: the term went from %d to %d as the former leader woke", seed, term, w.latest.Term)
		}
	}
	slices.Sort(times)
	median, worst := times[len(times)/2], times[len(times)-1]
	if t.Logf("median %d ms, worst %d ms", median, worst); median > 450 || worst > 800 {
		t.Fail()
	}
}

func TestQuickFailoverIgnoresStallsOf200Milliseconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, leader := steady(seed)
		term := leader.core.hard.Term
		for range 40 {
			pick(w, w.nodes...).pausedUntil = w.now + 200
			w.run(250 + w.random.IntN(100))
		}
		if !leader.leads() || leader.core.hard.Term != term {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, leader.core.hard.Term)
		}
	}
}

func TestLongerStallsOfEveryLeaderCauseOneElectionInFiveSecondsAtMost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w, _ := steady(seed)
		before := len(w.leaders)
		for range 20 {
			if i := slices.IndexFunc(w.nodes, (*node).leads); i >= 0 {
				w.nodes[i].pausedUntil = w.now + 500
			}
			w.run(second)
		}
		if elections := len(w.leaders) - before; elections == 0 || elections > 4 {
			t.Errorf("seed %d: there were %d elections in 20 s", seed, elections)
		}
	}
}

func quickChaos(seed uint64, _ disabledRules, _ func(string, ...any)) *world {
	w, _ := steady(seed)
	return torment(w)
}

func TestSimulationWithQuickFailover(t *testing.T) {
	t.Parallel()
	forSeeds(*seedCount/8, func(seed uint64) bool {
		_, err := try(quickChaos, seed, disabledRules{}, nil)
		if err != nil {
			t.Error(err)
		}
		return err == nil
	})
}
