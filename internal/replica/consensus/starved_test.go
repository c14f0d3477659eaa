package consensus

import (
	"slices"
	"testing"
)

// starve lets some nodes run for one tick in every 650 ms.
func (w *world) starve(stalls int, nodes ...*node) {
	const stall, tick = 600, 50
	for range stalls {
		for _, n := range nodes {
			n.pausedUntil = w.now + stall
			n.input(n.core, n.core.NoteStall)
		}
		w.run(stall + tick)
	}
}

func TestAStarvedLeaderHandsOverToTheFollowerThatIsWell(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, leader := steady(seed)
		followers := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
		well, term := followers[seed%2], leader.core.hard.Term
		if w.starve(7, leader, followers[1-seed%2]); !well.leads() || well.core.hard.Term != term+1 {
			t.Errorf("seed %d: the follower that is well leads: %v, %d terms later", seed, well.leads(), well.core.hard.Term-term)
		}
	}
}

func TestAStarvedLeaderStaysAmongStarvedFollowers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, leader := steady(seed)
		term := leader.core.hard.Term
		if w.starve(20, w.nodes...); !leader.leads() || leader.core.hard.Term != term {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, leader.core.hard.Term)
		}
	}
}
