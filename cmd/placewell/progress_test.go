package main

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestProgressPrintsTheReasonThatLasts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var out strings.Builder
		must.Pass(t, follow(t.Context(), &out, false, func(progress func(admin.Rollout)) (admin.Rollout, error) {
			for _, reason := range []string{"planning", "overtaken", "no machine has joined"} {
				progress(admin.Rollout{Version: 1, State: admin.Starting, Reason: reason})
			}
			time.Sleep(time.Minute)
			for _, reason := range []string{"the cut is logged", "cut short"} {
				progress(admin.Rollout{Version: 1, State: admin.Draining, Reason: reason})
			}
			return admin.Rollout{}, nil
		}))
		time.Sleep(time.Minute)
		want := "  0.0s  version 1  starting   planning\n" +
			"  1.0s  version 1  starting   no machine has joined\n" +
			" 60.0s  version 1  draining   the cut is logged\n"
		if out.String() != want {
			t.Errorf("got:\n%swant:\n%s", &out, want)
		}
	})
}

func TestOnlyADeployFailsWhenARollbackOvertakesIt(t *testing.T) {
	for _, rollback := range []bool{false, true} {
		err := follow(t.Context(), new(strings.Builder), false, func(func(admin.Rollout)) (admin.Rollout, error) {
			return admin.Rollout{Version: 3, Undone: 4, Rollback: rollback}, nil
		})
		if (err == nil) != rollback {
			t.Errorf("with Rollback %v, it gave %v", rollback, err)
		}
	}
}
