package agent_test

import (
	"context"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
)

func TestAQuietProcessSaysThatItHasServedACallSince(t *testing.T) {
	modules := []placewell.Module{module(inner, func(context.Context) error { return nil })}
	callee, caller := start(t, memory.New(), modules...), start(t, memory.New(), modules...)
	caller.connect(callee)
	caller.run(stage(control.Alone))
	var round uint64
	stirred := func() bool {
		round++
		callee.run(control.VersionOrders{Stage: control.Draining, Settle: true, Round: round}, 0)
		must.Eventually(t, "it is quiet", func() bool { s := callee.Status(); return s.Quiet && s.Round == round })
		return callee.Status().Stirred
	}
	first, idle := stirred(), stirred()
	must.Have(inner.Call(caller.ctx, nil))(t)
	if called, after := stirred(), stirred(); !first || idle || !called || after {
		t.Errorf("it was stirred at first: %v, when idle: %v, by a call: %v, and after that: %v", first, idle, called, after)
	}
}
