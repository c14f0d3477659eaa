package agent_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestARollbackRunsTasksBesideTheAttemptsThatItAdopts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		started, finish := make(chan uint64, 3), make(chan struct{})
		defer close(finish)
		run := func(_ *empty, ctx context.Context, _ int) error {
			started <- placewell.Version(ctx)
			<-finish
			return nil
		}
		p := start(t, memory.New(), placewell.Define("chores", placewell.New[empty], placewell.Resumable(),
			placewell.BindTask(chore, run, placewell.Timeout(time.Hour), placewell.Concurrency(2))))
		for i, version := range []uint64{7, 9, 9} {
			p.run(control.VersionOrders{Version: version, Stage: control.Serving}, 0)
			must.Pass(t, chore.Send(p.ctx, i))
			time.Sleep(5 * time.Second)
		}
		if len(started) != 2 || <-started != 7 || <-started != 9 {
			t.Error("the two places do not have one attempt of each version")
		}
	})
}
