package agent_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// A module's successor may be unable to start until the module's own work has ended.
func TestOnlyARequestThatIsNotInAModuleAwaitsIt(t *testing.T) {
	call := func(ctx context.Context, c placewell.Contract[[]byte, int]) error {
		ctx, cancel := context.WithTimeout(ctx, time.Hour)
		defer cancel()
		_, err := c.Call(ctx, nil)
		return err
	}
	ofFront := placewell.Method[[]byte, int]("front.Run")
	modules := []placewell.Module{
		module(inner, write),
		module(outer, func(ctx context.Context) error { return call(ctx, ofFront) }),
		module(ofFront, write, placewell.Route("/", func(_ *empty, _ http.ResponseWriter, r *http.Request) {
			_, _ = inner.Call(context.WithoutCancel(r.Context()), nil)
			_ = call(r.Context(), inner)
			_ = call(r.Context(), outer)
		})),
	}
	first, second := start(t, kv.NewMemory(), modules...), start(t, kv.NewMemory(), modules...)
	first.connect(second)
	aimed := make(chan route.Target, 8)
	first.aimed = func(target route.Target) { aimed <- target }
	second.aimed = first.aimed
	first.run(stage(control.Alone), 2)
	second.run(stage(control.Alone), 1)
	_ = call(first.ctx, inner)
	first.post()
	for _, c := range []struct {
		what      string
		impatient bool
	}{
		{"background work", true}, {"a call with no deadline", true}, {"a request's call", false},
		{"its next call", false}, {"the call back to the route's module", true},
	} {
		if got := (<-aimed).Impatient; got != c.impatient {
			t.Errorf("%s is impatient: %v", c.what, got)
		}
	}
}

func TestTheOnlyReplicaCanCallItselfAsItLeaves(t *testing.T) {
	own := placewell.Method[[]byte, int]("outer.Own")
	entered, withdrawn, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	p := start(t, kv.NewMemory(), module(inner, write), module(outer, func(ctx context.Context) error {
		close(entered)
		<-withdrawn
		_, err := own.Call(ctx, nil)
		return err
	}, placewell.Bind(own, func(*empty, context.Context, []byte) (int, error) { return 1, nil })))
	p.run(stage(control.Alone), 0, 1)
	go func() {
		_, err := outer.Call(p.ctx, nil)
		ended <- err
	}()
	<-entered
	p.Apply(control.VersionOrders{Stage: control.Alone, Slots: []control.Slot{{Modules: []int{0}}}})
	must.Eventually(t, "it takes no new calls", func() bool {
		_, err := own.Call(p.ctx, nil)
		return err != nil
	})
	close(withdrawn)
	knownbug.Expect(t, "only-replica-awaits-its-own-successor", <-ended)
}
