package postgres

import (
	"errors"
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
		if held, diverged := f.positions([][]int64{append(step.report, 1)}, step.end); !slices.Equal(held, step.held) || diverged != step.diverged {
			t.Errorf("when %s, it holds %v, and diverged is %v", step.when, held, diverged)
		}
	}
}

// A durabilityRow is a result of readDurability from a primary whose log ends at 500.
type durabilityRow [][]int64

func (r durabilityRow) Scan(into ...any) error {
	*into[0].(*bool), *into[1].(*string), *into[2].(*bool) = true, "*", true
	*into[3].(*int64), *into[4].(*[][]int64), *into[5].(*int64) = 500, r, 500
	return nil
}

func TestNothingIsWrittenWhileASecondStandbyIsAhead(t *testing.T) {
	for second, want := range map[int64]error{400: nil, 900: unfitError{errDiverged}} {
		got, err := new(Engine).checkDurability(durabilityRow{{1, 500, 500, 1}, {2, second, second, 0}})
		if !errors.Is(err, want) || !slices.Equal(got.standbys, []int64{500}) {
			t.Errorf("with the second at %d, the synchronous ones hold %v, and the error is %v", second, got.standbys, err)
		}
	}
}
