package leads

import (
	"fmt"
	"testing"
	"time"
)

func TestLeadsLeaveUnfitServersAtOnceAndComeBack(t *testing.T) {
	w := newWorld(t, 1, 3, 6, 0.8)
	w.run(time.Minute)
	w.balancer.Unfit = map[string]bool{}
	for shard := range w.seats {
		w.balancer.Unfit[fmt.Sprint("host1:", shard)] = true
	}
	if moves := w.run(time.Second); moves == 0 || w.leads(1) != 0 {
		t.Fatalf("after %d moves, the leaders are %v", moves, w.leaders)
	}
	w.run(5 * time.Minute)
	if w.leads(1) != 0 || min(w.leads(0), w.leads(2)) < 2 {
		t.Fatalf("while host 1 is unfit, the leaders are %v", w.leaders)
	}
	w.balancer.Unfit = nil
	w.run(30 * time.Second)
	if w.leads(1) == 0 {
		t.Errorf("once host 1 is fit, the leaders are %v", w.leaders)
	}
}

func TestAnUnfitServerThatIsElectedHandsOverAgain(t *testing.T) {
	w := newWorld(t, 1, 3, 1, 0.8)
	w.balancer.Unfit = map[string]bool{"host1:0": true}
	w.run(time.Minute)
	w.leaders[0] = 1
	if moves := w.run(2 * time.Second); moves != 1 || w.leads(1) != 0 {
		t.Errorf("after %d moves, the leaders are %v", moves, w.leaders)
	}
}
