package agent_test

import (
	"context"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestTheOnlyReplicaCanCallItselfAsItLeaves(t *testing.T) {
	own := placewell.Method[[]byte, int]("outer.Own")
	entered, withdrawn, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	p := start(t, memory.New(), module(inner, write), module(outer, func(ctx context.Context) error {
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
