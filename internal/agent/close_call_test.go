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

func TestAModuleClosesThoughOneOfItsCallsHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang, closed, released := placewell.Method[int, int]("buffer.Hang"), make(chan struct{}), make(chan struct{})
		type buffer struct{ closeFunc }
		open := func(context.Context) (*buffer, error) { return &buffer{func() { close(closed) }}, nil }
		p := start(t, memory.New(), placewell.Define("buffer", open, placewell.Bind(hang, func(*buffer, context.Context, int) (int, error) {
			<-released
			return 0, nil
		})))
		p.run(stage(control.Alone), 0)
		ctx, cancel := context.WithTimeout(p.ctx, time.Second)
		defer cancel()
		if _, err := hang.Call(ctx, 0); !errors.Is(err, placewell.ErrUnknown) {
			t.Fatalf("the call gave %v", err)
		}
		go p.Stop()
		var wrong error
		select {
		case <-closed:
		case <-time.After(control.SettleTimeout + control.CloseTimeout):
			wrong = errors.New("the process is killed before its Close has run")
		}
		close(released)
		knownbug.Expect(t, "leaked-call-skips-every-close", wrong)
		time.Sleep(time.Minute)
	})
}
