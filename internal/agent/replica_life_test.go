package agent_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
)

type closeFunc func()

func (f closeFunc) Close() { f() }

func TestTheContextOfOpenCanWriteUntilCloseReturns(t *testing.T) {
	opened, closed := make(chan context.Context, 1), make(chan error, 1)
	open := func(ctx context.Context) (closeFunc, error) {
		opened <- ctx
		flushed := make(chan error)
		go func() {
			<-ctx.Done()
			flushed <- write(ctx)
		}()
		return func() {
			bounded, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			closed <- errors.Join(<-flushed, write(bounded), call(ctx), state.Atomically(ctx, call))
		}, nil
	}
	p := start(t, memory.New(), module(inner, write), placewell.Define("flusher", open))
	p.run(stage(control.Alone), 0, 1)
	p.run(stage(control.Alone), 0)
	must.Pass(t, <-closed)
	if err := write(<-opened); !errors.Is(err, placewell.ErrRefused) {
		t.Errorf("a write after Close gave %v", err)
	}
}
