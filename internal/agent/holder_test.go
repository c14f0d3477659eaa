package agent_test

import (
	"context"
	"strings"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestTheStoreRefusesAJobsFormerHolder(t *testing.T) {
	runs := make(chan context.Context, 2)
	job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		runs <- context.WithoutCancel(ctx) // Like a paused run, it does not see its end.
		<-ctx.Done()
		return ctx.Err()
	})
	store, modules := kv.NewMemory(), []placewell.Module{module(outer, write, job), module(inner, write)}
	first, second, callee := start(t, store, modules...), start(t, store, modules...), start(t, store, modules...)
	first.connect(callee)
	second.connect(callee)
	callee.run(stage(control.Alone), 1)
	writes := map[string]func(context.Context) error{
		"Put":    write,
		"Delete": func(ctx context.Context) error { return counts.Delete(ctx, "k") },
		"Update": func(ctx context.Context) error {
			_, err := counts.Update(ctx, "k", func(n *int, _ bool) error { *n++; return nil })
			return err
		},
		"a write in another process": func(ctx context.Context) error {
			_, err := inner.Call(ctx, nil)
			return err
		},
	}
	first.run(stage(control.Alone), 0)
	former := <-runs
	first.run(stage(control.Alone))
	second.run(stage(control.Alone), 0)
	successor := <-runs
	for name, write := range writes {
		if err := write(former); err == nil || !strings.Contains(err.Error(), "taken over") {
			t.Errorf("%s by the former holder gave %v", name, err)
		}
		must.Pass(t, write(successor))
		must.Pass(t, write(first.ctx))
	}
}
