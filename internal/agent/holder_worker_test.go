package agent_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestAMethodThatAJobsWorkerCalledIsStillTheRuns(t *testing.T) {
	var runs atomic.Int32
	entered, again, wrote := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		if runs.Add(1) > 1 {
			close(again)
			return nil
		}
		go func() { _, _ = inner.Call(ctx, nil) }()
		<-entered
		return errors.New("it fails, and leaves its worker")
	})
	late := func(ctx context.Context) error {
		close(entered)
		<-again
		wrote <- write(context.WithoutCancel(ctx))
		return nil
	}
	here := start(t, kv.NewMemory(), module(inner, late), module(outer, write, job))
	here.run(stage(control.Starting), 0, 1)
	here.run(stage(control.Alone), 0, 1)
	if err := <-wrote; err == nil || !strings.Contains(err.Error(), "taken over") {
		t.Errorf("the former run's method wrote with %v", err)
	}
}

func TestAFlusherWritesWhileAnotherMethodOfItsFormerRunGoesOn(t *testing.T) {
	var runs, calls atomic.Int32
	flushers, entered, again, end := make(chan context.Context, 1), make(chan struct{}), make(chan struct{}), make(chan struct{})
	defer close(end)
	job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		if runs.Add(1) > 1 {
			close(again)
			return nil
		}
		_, _ = inner.Call(ctx, nil)
		go func() { _, _ = inner.Call(ctx, nil) }()
		<-entered
		return errors.New("it fails, and leaves its worker")
	})
	method := func(ctx context.Context) error {
		if calls.Add(1) == 1 {
			flushers <- context.WithoutCancel(ctx)
		} else {
			close(entered)
			<-end
		}
		return nil
	}
	here := start(t, kv.NewMemory(), module(inner, method), module(outer, write, job))
	here.run(stage(control.Starting), 0, 1)
	here.run(stage(control.Alone), 0, 1)
	<-again
	if err := write(<-flushers); err != nil {
		t.Error(err)
	}
}
