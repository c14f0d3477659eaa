package check

import (
	"testing"

	"github.com/placewell/placewell/internal/trial/history"
)

func TestAnAbortedRequestMustHaveWrittenNothing(t *testing.T) {
	for _, wrote := range []bool{false, true} {
		x := newScene(t)
		x.route.Atomic = true
		x.add("x", history.Attempt{Sent: 8 * s, Status: 409, Outcome: history.Aborted, Version: 1})
		x.ran("x", "b1", 8*s, "0", "0.0.0")
		x.final[Record{"own", "x"}] = 0
		if wrote {
			x.final[Record{"own", "x"}] = 1
		}
		if v := x.judge(t, 1); (v[Linearizable] != nil) != wrote || v.Total() > 0 != wrote {
			t.Errorf("when it wrote is %v, the violations are %v", wrote, v)
		}
	}
}
