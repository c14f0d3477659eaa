package fleet

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestRecentLossShowsASteadyLossOnAnIdleNodeAndNotABurst(t *testing.T) {
	after := func(n *node, seconds int, all, lost float32) float64 {
		for range seconds {
			n.notePackets(control.Report{Elapsed: time.Second, Segments: control.Packets{All: all, Lost: lost}})
		}
		return n.RecentLoss()[1]
	}
	var idle, busy node
	if loss := after(&idle, 30, 25, 0.5); loss < 0.01 {
		t.Errorf("a loss of 2%% shows as %v", loss)
	}
	if loss := after(&idle, 60, 0, 0); loss > 0.001 {
		t.Errorf("a minute after its last packet, a node has a loss of %v", loss)
	}
	after(&busy, 30, 1000, 0)
	if loss := after(&busy, 1, 1000, 500); loss > 0.003 {
		t.Errorf("one bad second shows as a loss of %v", loss)
	}
}
