package consensus

import "testing"

// The times here are simulated, so they test the protocol's timers, not a machine.
func TestTheLeadGoesToWhoPrefersItAndReturnsLaterAfterEachLoss(t *testing.T) {
	for seed := range uint64(10) {
		w, leader := settled(seed, 3)
		preferring := w.nodes[(leader.id+1+int(seed%2))%3]
		preferring.core.config.PreferLead = true
		for _, wait := range []int{10 * second, 20 * second, 40 * second} {
			if w.run(wait * 8 / 10); preferring.leads() {
				t.Fatalf("seed %d: it leads well before %d ms", seed, wait)
			}
			if w.run(wait * 4 / 10); !preferring.leads() {
				t.Fatalf("seed %d: it does not lead after %d ms", seed, wait)
			}
			preferring.pausedUntil = w.now + 2*second
			w.run(2 * second)
		}
	}
}

func TestTwoWhoPreferToLeadDoNotTakeTurns(t *testing.T) {
	w, _ := settled(1, 3)
	w.nodes[1].core.config.PreferLead, w.nodes[2].core.config.PreferLead = true, true
	w.run(15 * second)
	before := len(w.leaders)
	if w.run(45 * second); len(w.leaders) != before || w.nodes[0].leads() {
		t.Errorf("there were %d more elections, and the first node leads: %v", len(w.leaders)-before, w.nodes[0].leads())
	}
}
