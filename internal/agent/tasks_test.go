package agent_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

var chore = placewell.Task[int]("chores.Do")

func TestAnAttemptIsAwaitedLikeARequest(t *testing.T) {
	started, finish := make(chan struct{}), make(chan struct{})
	run := func(*struct{}, context.Context, int) error {
		close(started)
		<-finish
		return nil
	}
	chores := placewell.Define("chores", placewell.New[struct{}], placewell.BindTask(chore, run, placewell.Timeout(time.Hour)))
	if got := must.Have(decl.Compile([]placewell.Module{chores}))(t).Description.LongestTimeout(); got != time.Hour {
		t.Errorf("a process that stops is given %v", got)
	}
	p := start(t, memory.New(), chores)
	p.run(stage(control.Serving), 0)
	must.Pass(t, chore.Send(p.ctx, 1))
	<-started
	p.run(stage(control.Draining), 0)
	if got := p.Status().Attempting; got != 7 {
		t.Errorf("during the attempt, the status names version %d", got)
	}
	close(finish)
	p.AwaitAttempts()
	if got := p.Status().Attempting; got != 0 {
		t.Errorf("after the attempt, the status names version %d", got)
	}
}

func TestAHungAttemptIsNotAwaitedForAnotherKindsTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		started, finish := make(chan struct{}), make(chan struct{})
		defer close(finish)
		hang := func(*struct{}, context.Context, int) error {
			close(started)
			<-finish
			return nil
		}
		p := start(t, memory.New(), placewell.Define("chores", placewell.New[struct{}],
			placewell.BindTask(chore, hang, placewell.Timeout(2*time.Second)),
			placewell.BindTask(placewell.Task[int]("chores.Nightly"), hang, placewell.Timeout(time.Hour))))
		p.run(stage(control.Serving), 0)
		must.Pass(t, chore.Send(p.ctx, 1))
		<-started
		p.run(stage(control.Draining), 0)
		began := time.Now()
		p.AwaitAttempts()
		if took, version := time.Since(began), p.Status().Attempting; took < 2*time.Second || took > time.Minute || version != 0 {
			t.Errorf("after %v, the status names version %d", took, version)
		}
	})
}
