package agent_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
)

var seats = state.NewCounter("seats")

var jobWrites = map[string]func(context.Context) error{
	"Give":   func(ctx context.Context) error { return seats.Give(ctx, "k", 1) },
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

// expectTakenOver requires that every kind of write is refused to the former run, and to nobody else.
func expectTakenOver(former context.Context, t *testing.T, others ...context.Context) {
	t.Helper()
	for name, write := range jobWrites {
		if err := write(former); err == nil || !strings.Contains(err.Error(), "taken over") {
			t.Errorf("%s by the former holder gave %v", name, err)
		}
		for _, other := range others {
			must.Pass(t, write(other))
		}
	}
}

func TestTheStoreRefusesAJobsFormerHolder(t *testing.T) {
	runs, wakes := make(chan context.Context, 2), make(chan struct{})
	job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		runs <- context.WithoutCancel(ctx) // Like a paused run, it does not see its end.
		<-wakes
		return nil
	})
	store, modules := memory.New(), []placewell.Module{module(outer, write, job), module(inner, write)}
	first, second, callee := start(t, store, modules...), start(t, store, modules...), start(t, store, modules...)
	first.connect(callee)
	second.connect(callee)
	callee.run(stage(control.Alone), 1)
	first.run(stage(control.Alone), 0)
	former := <-runs
	// The claim runs out, and the process has yet to notice.
	_, _, err := store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "/jobs", Name: "billing"}, Always: true, Delete: true})
	must.Pass(t, err)
	second.run(stage(control.Alone), 0)
	expectTakenOver(former, t, <-runs, first.ctx)

	close(wakes)
	first.run(stage(control.Alone))
	expectTakenOver(former, t)
}

func TestTheStoreRefusesWhatAJobLeftBehindWhenItMoved(t *testing.T) {
	runs := make(chan context.Context, 2)
	job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		runs <- context.WithoutCancel(ctx)
		<-ctx.Done()
		return ctx.Err()
	})
	store, modules := memory.New(), []placewell.Module{module(outer, write, job), module(inner, write)}
	first, second, callee := start(t, store, modules...), start(t, store, modules...), start(t, store, modules...)
	first.connect(callee)
	second.connect(callee)
	callee.run(stage(control.Alone), 1)
	first.run(stage(control.Alone), 0)
	former := <-runs
	first.run(stage(control.Alone))
	second.run(stage(control.Alone), 0)
	expectTakenOver(former, t, <-runs, first.ctx)
}

func TestWhatAMethodStartsForAJobIsStillTheRuns(t *testing.T) {
	for _, remote := range []bool{false, true} {
		var runs atomic.Int32
		flushers, again := make(chan context.Context, 2), make(chan struct{})
		job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
			if runs.Add(1) > 1 {
				close(again)
				return nil
			}
			_, _ = inner.Call(ctx, nil)
			_, _ = inner.Call(placewell.WithMetadata(ctx, "a", "b"), nil)
			return errors.New("it fails, and is started again")
		})
		store, modules := memory.New(), []placewell.Module{
			module(inner, func(ctx context.Context) error { flushers <- context.WithoutCancel(ctx); return nil }), module(outer, write, job),
		}
		here, there := start(t, store, modules...), start(t, store, modules...)
		here.connect(there)
		there.connect(here)
		there.run(stage(control.Alone), 0)
		placed := []int{0, 1}
		if remote {
			placed = placed[1:]
		}
		here.run(stage(control.Starting), placed...)
		here.run(stage(control.Alone), placed...)
		<-again
		for range cap(flushers) {
			flusher := <-flushers
			_, called := outer.Call(flusher, nil)
			for _, err := range []error{write(flusher), called} {
				if err == nil || !strings.Contains(err.Error(), "taken over") {
					t.Errorf("with remote %v, the former run's goroutine wrote with %v", remote, err)
				}
			}
		}
		must.Pass(t, write(here.ctx))
	}
}

func TestAMethodThatItsJobGaveUpOnIsStillTheRuns(t *testing.T) {
	var runs atomic.Int32
	entered, again, wrote := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	job := placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		if runs.Add(1) > 1 {
			close(again)
			return nil
		}
		ctx, giveUp := context.WithCancel(ctx)
		defer giveUp()
		go func() { <-entered; giveUp() }()
		_, err := inner.Call(ctx, nil)
		return err
	})
	late := func(ctx context.Context) error {
		close(entered)
		<-again
		wrote <- write(context.WithoutCancel(ctx))
		return nil
	}
	here := start(t, memory.New(), module(inner, late), module(outer, write, job))
	here.run(stage(control.Starting), 0, 1)
	here.run(stage(control.Alone), 0, 1)
	if err := <-wrote; err == nil || !strings.Contains(err.Error(), "taken over") {
		t.Errorf("the former run's method wrote with %v", err)
	}
}

func TestTheStoreRefusesAnImportsDismissedHolder(t *testing.T) {
	store := memory.New()
	p := start(t, store, module(outer, write), module(inner, write))
	p.run(stage(control.Alone), 0, 1)
	former, next := p.HeldContext(t.Context(), 3), p.HeldContext(t.Context(), 5)
	must.Pass(t, write(former))
	must.Pass(t, store.Dismiss(t.Context(), 3))
	expectTakenOver(former, t, next, p.ctx)
}
