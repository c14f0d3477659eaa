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
	"github.com/placewell/placewell/internal/testing/bubble"
)

// startLeaving starts a process whose one module has answered a call, and has left a goroutine behind.
func startLeaving(t *testing.T, leave func(context.Context, *closer)) *process {
	method := func(c *closer, ctx context.Context, _ []byte) (int, error) {
		go leave(context.WithoutCancel(ctx), c)
		return 0, nil
	}
	p := start(t, memory.New(), placewell.Define("inner", placewell.New[closer], placewell.Bind(inner, method)),
		placewell.Define("caller", placewell.New[empty], placewell.Background(func(_ *empty, ctx context.Context) error { return call(ctx) })))
	p.run(stage(control.Starting), 0, 1)
	p.run(stage(control.Alone), 0, 1)
	synctest.Wait()
	return p
}

var waysToClose = map[string]func(*process){
	"a move":    func(p *process) { p.run(stage(control.Alone), 1) },
	"a standby": func(p *process) { p.run(stage(control.Standby), 0, 1) },
	"a stop": func(p *process) {
		p.Drain()
		p.Settle()
		p.Stop()
	},
}

func TestNoWayOfClosingAModuleHalvesItsDetachedWork(t *testing.T) {
	for name, closeIt := range waysToClose {
		bubble.Test(t, func(t *testing.T) {
			halved := make(chan bool, 1)
			closeIt(startLeaving(t, func(ctx context.Context, c *closer) {
				first := write(ctx)
				time.Sleep(5 * time.Second)
				halved <- first != nil || c.closed.Load() || write(ctx) != nil
			}))
			if <-halved {
				t.Errorf("%s closed the module between two steps", name)
			}
		})
	}
}

func TestDetachedWorkDoesNotBeginInAClosedModule(t *testing.T) {
	for name, closeIt := range waysToClose {
		bubble.Test(t, func(t *testing.T) {
			first := make(chan error, 1)
			closeIt(startLeaving(t, func(ctx context.Context, _ *closer) {
				time.Sleep(5 * time.Second)
				first <- write(ctx)
			}))
			if err := <-first; !errors.Is(err, placewell.ErrRefused) {
				t.Errorf("after %s, the first step gave %v", name, err)
			}
		})
	}
}

func TestAnOnlyReplicaThatHasMovedWritesNoMore(t *testing.T) {
	opened := make(chan context.Context, 1)
	open := func(ctx context.Context) (empty, error) {
		opened <- context.WithoutCancel(ctx)
		return empty{}, nil
	}
	p := start(t, memory.New(), module(inner, write), placewell.Define("only", open, placewell.MaxReplicas(1)))
	p.run(stage(control.Alone), 0, 1)
	worker := <-opened
	must.Pass(t, write(worker))
	p.run(stage(control.Alone), 0)
	if wrote, called := write(worker), call(worker); !errors.Is(wrote, placewell.ErrRefused) || !errors.Is(called, placewell.ErrRefused) {
		t.Errorf("its worker's write gave %v, and its call %v", wrote, called)
	}
}

func TestAStoppingProcessYieldsItsOnlyReplicaBesideAnotherModulesRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		only := new(closer)
		slow := func(*closer, context.Context, []byte) (int, error) { time.Sleep(time.Minute); return 0, nil }
		p := start(t, memory.New(), module(outer, func(context.Context) error { time.Sleep(time.Hour); return nil }),
			placewell.Define("inner", func(context.Context) (*closer, error) { return only, nil }, placewell.Bind(inner, slow), placewell.MaxReplicas(1)))
		p.run(stage(control.Alone), 0, 1)
		go func() { _, _ = outer.Call(p.ctx, nil) }()
		go func() { _ = call(p.ctx) }()
		synctest.Wait()
		p.Drain()
		go p.Yield(1)
		for _, closed := range []bool{false, true} {
			if time.Sleep(40 * time.Second); only.closed.Load() != closed {
				t.Errorf("with its own call over: %v, it has closed: %v", closed, !closed)
			}
		}
		time.Sleep(time.Hour)
	})
}
