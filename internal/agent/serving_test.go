package agent_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
)

func TestBackgroundWorkStopsAtACutThatItHearsNothingMoreOf(t *testing.T) {
	t.Parallel()
	runs := make(chan context.Context, 2)
	p := start(t, memory.New(), module(inner, write, placewell.Background(func(_ *empty, ctx context.Context) error {
		runs <- ctx
		<-ctx.Done()
		return nil
	})))
	p.run(stage(control.Alone), 0)
	first := <-runs
	p.ServeUntil(clock.Now().Add(time.Millisecond))
	must.Eventually(t, "the work has been told to stop", func() bool { return first.Err() != nil })
	p.ServeUntil(0) // The cut was called off.
	if second := <-runs; second.Err() != nil || len(p.Status().Notices) > 0 {
		t.Errorf("it began again with %v, and the notices are %v", second.Err(), p.Status().Notices)
	}
}
