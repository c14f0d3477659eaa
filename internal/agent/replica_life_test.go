package agent_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
)

type closeFunc func()

func (f closeFunc) Close() { f() }

func TestTheContextOfOpenCanWriteUntilCloseReturns(t *testing.T) {
	bubble.Test(t, testContextOfOpen)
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

func TestARefusedContextOfOpenIsFailingBackgroundWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		opened := make(chan context.Context, 1)
		p := start(t, memory.New(), placewell.Define("flusher", func(ctx context.Context) (closeFunc, error) {
			opened <- ctx
			return func() {}, nil
		}, placewell.Background(func(_ closeFunc, ctx context.Context) error { return state.Atomically(ctx, write) })))
		p.run(stage(control.Alone), 0)
		synctest.Wait()
		if err := write(<-opened); !errors.Is(err, placewell.ErrRefused) {
			t.Errorf("the write gave %v", err)
		}
		if found := p.Status().Notices; !slices.ContainsFunc(found, notice.Notice.CountsFailures) {
			t.Errorf("the notices are %v", found)
		}
	})
}

func TestAWorkerThatStopsOnlyAtAnErrorDoesNotHoldUpClose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		took := make(chan time.Duration, 1)
		p := start(t, memory.New(), placewell.Define("poller", func(ctx context.Context) (closeFunc, error) {
			var worker sync.WaitGroup
			worker.Go(func() {
				for time.Sleep(time.Second); write(ctx) == nil; {
					time.Sleep(time.Second)
				}
			})
			return func() {
				began := time.Now()
				worker.Wait()
				took <- time.Since(began)
			}, nil
		}))
		p.run(stage(control.Alone), 0)
		p.run(stage(control.Alone))
		var wrong error
		if waited := <-took; waited > 2*time.Second {
			wrong = fmt.Errorf("it waited for %v", waited)
		}
		knownbug.Expect(t, "worker-holds-up-close", wrong)
		time.Sleep(time.Minute)
	})
}
