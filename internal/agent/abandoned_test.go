package agent_test

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/relay"
)

// A GraphQL server that has a deadline does this: it stops waiting for its resolver, and reports the error in a 200.
func TestA200AfterAStepWasCancelledIsUnknown(t *testing.T) { checkGivingUp(t, context.WithCancel) }

// The step's context then ends only as the handler or method returns.
func TestA200ThatLeavesAStepRunningIsUnknown(t *testing.T) {
	checkGivingUp(t, func(ctx context.Context) (context.Context, context.CancelFunc) { return ctx, func() {} })
}

func checkGivingUp(t *testing.T, derive func(context.Context) (context.Context, context.CancelFunc)) {
	steps := map[string]func(context.Context) error{
		"write": write,
		"call": func(ctx context.Context) error {
			_, err := outer.Call(ctx, nil)
			return err
		},
	}
	for name, step := range steps {
		for _, c := range []struct {
			inMethod    bool
			modulesHere []int
		}{{false, []int{0, 1, 2}}, {false, []int{2}}, {true, []int{0, 1, 2}}, {true, []int{2}}} {
			store := newSlowStore()
			giveUp := func(ctx context.Context) error {
				ctx, cancel := derive(ctx)
				defer cancel()
				go func() { _ = step(ctx) }()
				<-store.begun
				return nil
			}
			modules := []placewell.Module{module(inner, giveUp), module(outer, write), front(func(w http.ResponseWriter, r *http.Request) {
				if c.inMethod {
					_, _ = inner.Call(r.Context(), nil)
				} else {
					_ = giveUp(r.Context())
				}
				_, _ = io.WriteString(w, `{"errors":[{"message":"context canceled"}]}`)
			})}
			here, there := start(t, store, modules...), start(t, store, modules...)
			here.connect(there)
			there.run(stage(control.Alone), 0, 1)
			here.run(stage(control.Alone), c.modulesHere...)
			if got := here.post(); got.Outcome != relay.Unknown {
				t.Errorf("a %s with %+v gave %v, %q", name, c, got.Outcome, got.Body)
			}
			close(store.release)
		}
	}
}
