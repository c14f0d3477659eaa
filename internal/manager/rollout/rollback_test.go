package rollout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// settle steps a driver with no machines for a minute, in which everything is ready.
func settle(d *rollout.Driver, now *clock.Time) {
	for range 60 {
		*now = now.Add(time.Second)
		facts := rollout.Facts{Ready: true, StoreFloor: d.State().Last}
		if versions := d.State().Versions(); len(versions) > 0 {
			facts.Version = versions[len(versions)-1].Version
		}
		if next := d.Step(*now, time.Unix(1, 0), facts).Commit; next != nil {
			d.Committed(*now, next)
		}
	}
}

func TestRollbacksRestoreTheirTargetAndDeploysAwaitTheirVerdict(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := clock.Time(time.Hour)
		d := rollout.NewDriver(now, &rollout.State{Lease: time.Second}, nil)
		var stack []control.Version // the origins that can be restored, and then the one that serves
		for i := range rapid.IntRange(1, 20).Draw(t, "commands") {
			request := rollout.Request{ID: fmt.Sprint(i), JudgeFor: time.Second}
			judged := len(stack) > 0
			if pick := rapid.IntRange(1, 2*rollout.MaxBuilds).Draw(t, "pick"); pick < len(stack) {
				// A rollback loses no build.
				request.Rollback, request.Target, judged = true, stack[pick-1], false
				stack = append(slices.Delete(stack, pick-1, pick), request.Target)
			} else {
				stack = append(stack, d.State().Last+1)
				stack = stack[max(len(stack)-rollout.MaxBuilds, 0):]
			}
			next, err := d.State().Submit(request, time.Time{})
			if err != nil {
				t.Fatal(err)
			}
			_, promised := next.NextSettings()
			d.Committed(now, next)
			settle(d, &now)
			if active := d.State().Active(); active.Unjudged() != judged || (active.Phase != 0) != judged {
				t.Fatalf("%+v should await a verdict: %v", active, judged)
			}
			d.Committed(now, d.State().Judged("good", "", false))
			settle(d, &now)

			var kept []control.Version
			for _, build := range append(slices.Clone(d.State().Earlier), d.State().Serving.Build) {
				kept = append(kept, build.Origin)
			}
			if !slices.Equal(kept, stack) || promised != stack[len(stack)-1] || d.State().Active().Phase != 0 {
				t.Fatalf("builds %v are kept, and not %v; the settings of %d were promised; %+v is active", kept, stack, promised, d.State().Active())
			}
		}
	})
}
