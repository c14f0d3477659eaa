package rollout

import (
	"testing"
	"time"
)

func TestNoNumberOfRestartsForgetsARollback(t *testing.T) {
	f := newFixture(t)
	cutTo := func(request Request) {
		f.submit(request)
		next := f.state.start(f.state.Active(), time.Time{}).cut(f.state.Last, "", time.Now())
		f.Committed(f.now, next.retire(Facts{}, time.Time{}).bury(Facts{}, time.Time{}))
	}
	cutTo(Request{Build: Build{Tables: table(1)}})
	cutTo(Request{Build: Build{Tables: table(1)}})
	cutTo(Request{Rollback: true})
	for range 2 * MaxEnded {
		cutTo(Request{Again: true})
	}
	if got := f.state.Undoing().Version; got != 3 || len(f.state.Rollouts) > MaxEnded {
		t.Errorf("the rollback that serves is version %d, and history has %d rollouts", got, len(f.state.Rollouts))
	}
}
