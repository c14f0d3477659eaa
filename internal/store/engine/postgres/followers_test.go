package postgres

import (
	"errors"
	"slices"
	"testing"
)

func TestAStandbyCountsOnlyOnceItHasReplayedWhatItWasSent(t *testing.T) {
	var f followers
	for _, step := range []struct {
		when      string
		report    report
		end, held int64
		diverged  bool
	}{
		{"it is ahead of a primary that went back", report{Connection: 1, Flushed: 900, Replayed: 900}, 500, 900, true},
		{"the primary has passed it", report{Connection: 1, Flushed: 950, Replayed: 900}, 950, 900, false},
		{"it has connected again", report{Connection: 2, Flushed: 990, Replayed: 900}, 990, 900, false},
		{"it has been built again", report{Connection: 3, Flushed: 1000, Replayed: 1000}, 1000, 1000, false},
		{"it has replayed a part of the new log", report{Connection: 3, Flushed: 1200, Replayed: 1100}, 1200, 1200, false},
	} {
		if held, diverged := f.positions([]report{step.report}, step.end); held[0] != step.held || diverged != step.diverged {
			t.Errorf("when %s, it holds %v, and diverged is %v", step.when, held, diverged)
		}
	}
}

// A durabilityRow is a result of readDurability from a primary whose log ends at 500.
type durabilityRow []report

func (r durabilityRow) Scan(into ...any) error {
	*into[0].(*bool), *into[1].(*string), *into[2].(*bool) = true, "*", true
	*into[4].(*int64), *into[5].(*[]report), *into[6].(*int64) = 500, r, 500
	return nil
}

func TestNothingIsWrittenWhileASecondStandbyIsAhead(t *testing.T) {
	for second, want := range map[int64]error{400: nil, 900: unfitError{errDiverged}} {
		got, err := new(Engine).checkDurability(durabilityRow{{1, 500, 500, "near", "sync"}, {2, second, second, "far", "potential"}})
		if !errors.Is(err, want) || err == nil && !slices.Equal(got.standbys, []standby{{"near", 500}}) {
			t.Errorf("with the second at %d, the synchronous ones are %v, and the error is %v", second, got.standbys, err)
		}
	}
}
