package agent_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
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
	synctest.Test(t, testContextOfOpen)
}

func testContextOfOpen(t *testing.T) {
	underWay, begun := context.WithCancel(t.Context())
	defer begun()
	opened, closed := make(chan context.Context, 1), make(chan error, 1)
	open := func(ctx context.Context) (closeFunc, error) {
		opened <- ctx
		flushed := make(chan error)
		go func() {
			<-ctx.Done()
			flushed <- write(ctx)
		}()
		go func() {
			flushed <- state.Atomically(ctx, func(body context.Context) error {
				begun()
				<-ctx.Done()
				return counts.Put(body, "under way", 1)
			})
		}()
		return func() {
			for _, parent := range []context.Context{ctx, context.WithoutCancel(ctx)} {
				own, cancel := context.WithCancel(parent)
				if cancel(); write(own) == nil {
					t.Error("a context that the program has cancelled can write")
				}
			}
			closed <- errors.Join(<-flushed, <-flushed, write(placewell.WithMetadata(ctx, "a", "b")), call(ctx), state.Atomically(ctx, call))
		}, nil
	}
	p := start(t, memory.New(), module(inner, write), placewell.Define("flusher", open))
	p.run(stage(control.Alone), 0, 1)
	<-underWay.Done()
	p.run(stage(control.Alone), 0)
	must.Pass(t, <-closed)
	if err := write(<-opened); !errors.Is(err, placewell.ErrRefused) {
		t.Errorf("a write after Close gave %v", err)
	}
	time.Sleep(time.Minute)
}
