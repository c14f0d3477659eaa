package fleet

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestStealShowsWithinTwoReportsButNotForOneStall(t *testing.T) {
	var n node
	for _, c := range []struct {
		what         string
		busy, stolen float32
		reports      int
		least, most  float64
	}{
		{"half busy", 0.5, 0, 60, 0, 0},
		{"one stall of 60 ms", 0.55, 0.06, 1, 0, 0.1},
		{"starved", 0.9, 0.55, 2, 0.45, 0.62},
		{"left idle", 0.01, 0.006, 10, 0, 0.2},
	} {
		for range c.reports {
			n.noteSteal(control.Report{Elapsed: time.Second, Busy: c.busy, Stolen: c.stolen})
		}
		if got := n.Steal(); got < c.least || got > c.most {
			t.Errorf("%s: the steal is %.2f", c.what, got)
		}
	}
}
