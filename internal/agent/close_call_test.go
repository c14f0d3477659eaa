package agent_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestACloseWhoseCalleeHasClosedIsToldWhatToDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		called := make(chan error, 2)
		open := func(ctx context.Context) (closeFunc, error) {
			return func() {
				called <- call(ctx)
				called <- call(context.WithoutCancel(ctx))
			}, nil
		}
		p := start(t, memory.New(), module(inner, write), placewell.Define("flusher", open))
		p.run(stage(control.Alone), 0, 1)
		p.run(stage(control.Alone))
		for range 2 {
			if err := <-called; !errors.Is(err, placewell.ErrRefused) || !strings.Contains(err.Error(), "send a task") {
				t.Errorf("the call gave %v", err)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestACloseCanCallAModuleThatClosesWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		called := make(chan error, 1)
		open := func(ctx context.Context) (closeFunc, error) { return func() { called <- call(ctx) }, nil }
		p := start(t, memory.New(), module(inner, write), placewell.Define("flusher", open))
		p.run(stage(control.Alone), 0, 1)
		p.run(stage(control.Alone))
		knownbug.Expect(t, "deploy-refuses-calls-of-close", <-called)
		time.Sleep(time.Minute)
	})
}
