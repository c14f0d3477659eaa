package agent_test

import (
	"context"
	"math"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// targetSpy refuses every call, and keeps the target of the last.
type targetSpy struct{ targets chan route.Target }

func (targetSpy) Owns(int, string) bool { return false }

func (s targetSpy) Do(_ context.Context, target route.Target, _ func(rpc.Coalescing, bool) error) error {
	s.targets <- target
	return route.ErrAwaited
}

func startWithRouter(t *testing.T, store kv.Store, router agent.Router, modules []placewell.Module) *process {
	p := &process{t: t, Agent: agent.New(agent.Config{
		Program: must.Have(decl.Compile(modules))(t), Settings: must.Have(settings.Parse(nil, modules))(t),
		Version: 7, Store: store, Router: router, Changed: func() {},
	})}
	t.Cleanup(p.Stop)
	p.Lease(math.MaxInt64)
	p.ctx = p.Context(t.Context())
	return p
}

func TestACallIsIndependentOfAnOnlyReplicaUnlessItHasBeenInItsProcess(t *testing.T) {
	modules := []placewell.Module{module(inner, write, placewell.MaxReplicas(1)), module(outer, call)}
	spy := targetSpy{make(chan route.Target, 1)}
	middle := startWithRouter(t, memory.New(), spy, modules)
	middle.run(stage(control.Alone), 1)
	for independent, runs := range map[bool][]int{false: {0}, true: nil} {
		first := start(t, memory.New(), modules...)
		first.connect(middle)
		first.run(stage(control.Alone), runs...)
		_, _ = outer.Call(first.ctx, nil)
		if (<-spy.targets).Independent != independent {
			t.Errorf("a call that began beside the modules %v is independent: %v", runs, !independent)
		}
	}
}
