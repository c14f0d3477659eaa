package agent_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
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
	here := start(t, memory.New(), module(inner, late), module(outer, write, job))
	here.run(stage(control.Starting), 0, 1)
	here.run(stage(control.Alone), 0, 1)
	if err := <-wrote; err == nil || !strings.Contains(err.Error(), "taken over") {
		t.Errorf("the former run's method wrote with %v", err)
	}
}

func TestAFlusherWithItsModulesContextOutlivesEveryRun(t *testing.T) {
	var runs atomic.Int32
	var opened context.Context
	again := make(chan struct{})
	job := placewell.Job("billing", func(*empty, context.Context) error {
		if runs.Add(1) > 1 {
			close(again)
			return nil
		}
		return errors.New("it fails, and is started again")
	})
	here := start(t, memory.New(), placewell.Define("billing", func(ctx context.Context) (*empty, error) {
		opened = ctx
		return new(empty), nil
	}, job))
	here.run(stage(control.Alone), 0)
	<-again
	if err := write(opened); err != nil {
		t.Error(err)
	}
}
