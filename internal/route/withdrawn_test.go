package route

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestOnlyAFewWithdrawalsAreGranted(t *testing.T) {
	for _, c := range []struct{ replicas, withdrawn, left int }{
		{1, 1, 1}, {2, 1, 1}, {3, 0, 3}, {3, 1, 2}, {3, 2, 3}, {600, 150, 450}, {600, 151, 600},
	} {
		processes := map[string][]control.ProcessStatus{}
		for i := range c.replicas {
			processes[fmt.Sprint(i)] = []control.ProcessStatus{{Withdrawn: i < c.withdrawn, Running: []control.ModuleStatus{{Module: 3}}}}
		}
		leaveOutWithdrawn(processes)
		left := 0
		for _, list := range processes {
			left += len(list)
		}
		if left != c.left {
			t.Errorf("%+v: %d are left", c, left)
		}
	}
}
