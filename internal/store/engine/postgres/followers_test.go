package postgres

import (
	"slices"
	"testing"
)

func TestAStandbyCountsOnlyOnceItHasReplayedWhatItWasSent(t *testing.T) {
	var f followers
	for _, step := range []struct {
		when     string
		report   []int64
		end      int64
		held     []int64
		diverged bool
	}{
		{"it is ahead of a primary that went back", []int64{1, 900, 900}, 500, nil, true},
		{"the primary has passed it", []int64{1, 950, 900}, 950, []int64{900}, false},
		{"it has connected again", []int64{2, 990, 900}, 990, []int64{900}, false},
		{"it has been built again", []int64{3, 1000, 1000}, 1000, []int64{1000}, false},
		{"it has replayed a part of the new log", []int64{3, 1200, 1100}, 1200, []int64{1200}, false},
	} {
		if held, diverged := f.positions([][]int64{step.report}, step.end); !slices.Equal(held, step.held) || diverged != step.diverged {
			t.Errorf("when %s, it holds %v, and diverged is %v", step.when, held, diverged)
		}
	}
}
