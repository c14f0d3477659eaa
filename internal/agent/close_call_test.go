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
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestACloseWhoseCalleeHasClosedIsToldWhatToDo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	bubble.Test(t, func(t *testing.T) {
		called := make(chan error, 1)
		open := func(ctx context.Context) (closeFunc, error) { return func() { called <- call(ctx) }, nil }
		p := start(t, memory.New(), module(inner, write), placewell.Define("flusher", open))
		p.run(stage(control.Alone), 0, 1)
		p.run(stage(control.Alone))
		knownbug.Expect(t, "deploy-refuses-calls-of-close", <-called)
		time.Sleep(time.Minute)
	})
}

// A hungBuffer is a module whose work hangs until it is released, and whose Close writes to a table.
type hungBuffer struct {
	ctx      context.Context
	hangs    chan struct{}
	released chan struct{}
	closed   chan error
}

func (b *hungBuffer) hang() error {
	close(b.hangs)
	<-b.released
	return nil
}

func (b *hungBuffer) Close() { b.closed <- write(b.ctx) }

// stopHung stops a process once begin has made its module hang, checks its Close, and then releases the module.
func stopHung(t *testing.T, work placewell.Option, begin func(*process)) {
	t.Helper()
	b := &hungBuffer{hangs: make(chan struct{}), released: make(chan struct{}), closed: make(chan error, 2)}
	p := start(t, memory.New(), placewell.Define("buffer", func(ctx context.Context) (*hungBuffer, error) {
		b.ctx = ctx
		return b, nil
	}, work))
	p.run(stage(control.Alone), 0)
	begin(p)
	<-b.hangs
	go p.Stop()
	if time.Sleep(control.CloseTimeout - time.Second); len(b.closed) > 0 {
		t.Error("Close ran beside work that still had time to return")
	}
	select {
	case err := <-b.closed:
		if synctest.Wait(); err != nil || len(p.Status().Busy) != 1 {
			t.Errorf("Close's write gave %v, and the busy modules are %v", err, p.Status().Busy)
		}
	case <-time.After(2 * time.Second):
		t.Error("the process is killed before its Close has run")
	}
	close(b.released)
	if time.Sleep(time.Minute); len(b.closed) > 0 {
		t.Error("Close ran once the work had returned")
	}
}

func TestAModuleClosesThoughOneOfItsCallsHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hang := placewell.Method[int, int]("buffer.Hang")
		stopHung(t, placewell.Bind(hang, func(b *hungBuffer, _ context.Context, _ int) (int, error) { return 0, b.hang() }), func(p *process) {
			ctx, cancel := context.WithTimeout(p.ctx, time.Second)
			defer cancel()
			if _, err := hang.Call(ctx, 0); !errors.Is(err, placewell.ErrUnknown) {
				t.Fatalf("the call gave %v", err)
			}
		})
	})
}

func TestAModuleClosesThoughItsBackgroundWorkHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		stopHung(t, placewell.Background(func(b *hungBuffer, _ context.Context) error { return b.hang() }), func(*process) {})
	})
}

// What such a call has added to a buffer may have come too late for Close.
func TestACallThatReturnsDuringItsModulesCloseIsUnknown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		add, closing, called := placewell.Method[int, int]("buffer.Add"), make(chan struct{}), make(chan error, 1)
		open := func(context.Context) (closeFunc, error) {
			return func() {
				close(closing)
				time.Sleep(time.Second)
			}, nil
		}
		p := start(t, memory.New(), placewell.Define("buffer", open, placewell.Bind(add, func(closeFunc, context.Context, int) (int, error) {
			<-closing
			return 0, nil
		}), placewell.Background(func(_ closeFunc, ctx context.Context) error {
			_, err := add.Call(context.WithoutCancel(ctx), 0)
			called <- err
			return nil
		})))
		p.run(stage(control.Alone), 0)
		synctest.Wait()
		p.Stop()
		if err := <-called; !errors.Is(err, placewell.ErrUnknown) {
			t.Errorf("the call gave %v", err)
		}
		time.Sleep(time.Minute)
	})
}
