package agent_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
)

func TestACheckThatIsAlwaysRefusedFails(t *testing.T) {
	for _, c := range []struct {
		check  func(context.Context) error
		within time.Duration
		cause  string
	}{
		{write, time.Second, "may not write"},
		{call, time.Second, "may not write"},
		{func(ctx context.Context) error { return state.Atomically(ctx, write) }, time.Second, "may not write"},
		{func(context.Context) error { return outcome.Refused("for good") }, time.Minute, "for good"},
	} {
		bubble.Test(t, func(t *testing.T) {
			p := start(t, memory.New(), module(inner, write, placewell.Check(func(_ *empty, ctx context.Context) error { return c.check(ctx) })))
			p.run(control.VersionOrders{Stage: control.Starting, Check: true}, 0)
			time.Sleep(c.within)
			if problem := p.Status().Problem; !strings.Contains(problem, c.cause) {
				t.Errorf("after %v the problem is %q, and not that of %q", c.within, problem, c.cause)
			}
		})
	}
}
