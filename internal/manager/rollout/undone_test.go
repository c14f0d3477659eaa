package rollout_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestADeployWhoseRollbackIsDroppedIsDoubtful(t *testing.T) {
	now := clock.Time(time.Hour)
	d := rollout.NewDriver(now, &rollout.State{Lease: time.Second}, nil)
	for _, id := range []string{"first", "watched"} {
		d.Committed(now, must.Have(d.State().Submit(rollout.Request{ID: id, JudgeFor: time.Second}, time.Time{}))(t))
		settle(d, &now)
	}
	state := must.Have(d.State().Submit(rollout.Request{ID: "back", Rollback: true}, time.Time{}))(t)
	state = must.Have(state.Abort(state.Last, time.Time{}))(t)
	if r := state.Find("watched"); r.Version != state.Serving.Version || r.Undone != 0 || r.Verdict != "doubtful" {
		t.Errorf("the version that serves is %+v", r)
	}
}
