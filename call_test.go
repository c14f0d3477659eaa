package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

type program = placewelltest.Program

// Tests give these contracts the bodies that they need, each in a module of its own.
var (
	outer = placewell.Method[int, int]("outer.Run")
	inner = placewell.Method[int, int]("inner.Run")
	edit  = placewell.Method[basket, basket]("basket.Edit")
)

type basket struct {
	Items []string
	Notes map[string]*int
	Err   error
}

type empty struct{}

func module[A, R any](c placewell.Contract[A, R], run func(context.Context, A) (R, error)) placewell.Module {
	name, _, _ := strings.Cut(c.Name(), ".")
	return placewell.Define(name, placewell.New[empty],
		placewell.Bind(c, func(_ *empty, ctx context.Context, arg A) (R, error) { return run(ctx, arg) }))
}

func everywhere(t *testing.T, body func(*testing.T, *program), modules ...placewell.Module) {
	t.Helper()
	placewelltest.Run(t, placewelltest.Config{Modules: modules}, body)
}

func TestArgumentsAndResultsAreCopies(t *testing.T) {
	kept := basket{Items: []string{"kept"}, Err: io.EOF}
	everywhere(t, func(t *testing.T, p *program) {
		for range 2 { // the first call is sampled, and takes another path
			sent := basket{Items: []string{"mine"}, Notes: map[string]*int{"n": new(1)}}
			got, err := edit.Call(p.Context(), sent)
			if err != nil || got.Items[0] != "kept" || !errors.Is(got.Err, io.EOF) {
				t.Fatalf("got %v, %v", got, err)
			}
			got.Items[0] = "changed by the caller"
			if sent.Items[0] != "mine" || *sent.Notes["n"] != 1 {
				t.Errorf("the method changed its caller's argument: %v", sent)
			}
		}
	}, module(edit, func(_ context.Context, b basket) (basket, error) {
		b.Items[0], *b.Notes["n"] = "changed by the method", 2
		return kept, nil
	}))
}

func TestErrorsKeepTheirMeaning(t *testing.T) {
	everywhere(t, func(t *testing.T, p *program) {
		got, err := outer.Call(p.Context(), 0)
		pathError, ok := errors.AsType[*fs.PathError](err)
		if got != 0 || !errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) || !ok || pathError.Path != "/no/such/file" {
			t.Errorf("got %d, %v", got, err)
		}
		if want := "outer: open /no/such/file: no such file or directory"; err.Error() != want {
			t.Errorf("got %q, want %q", err, want)
		}
	}, module(outer, func(ctx context.Context, _ int) (int, error) {
		_, err := inner.Call(ctx, 0)
		return 1, fmt.Errorf("outer: %w", err)
	}), module(inner, func(context.Context, int) (int, error) {
		_, err := os.Open("/no/such/file")
		return 1, err
	}))
}

func TestAPanicIsAnError(t *testing.T) {
	everywhere(t, func(t *testing.T, p *program) {
		for range 2 {
			if _, err := inner.Call(p.Context(), 0); !errors.Is(err, placewell.ErrPanicked) ||
				!strings.HasPrefix(err.Error(), "inner.Run panicked: runtime error") {
				t.Errorf("got %v", err)
			}
		}
		if got, err := inner.Call(p.Context(), 5); got != 2 || err != nil {
			t.Errorf("after the panic: got %d, %v", got, err)
		}
	}, module(inner, func(_ context.Context, n int) (int, error) { return 10 / n, nil }))
}

func TestARefusalPassedUpIsOnlyRetryable(t *testing.T) {
	var runs atomic.Int32
	everywhere(t, func(t *testing.T, p *program) {
		runs.Store(0)
		p.RefuseNext(inner)
		if _, err := outer.Call(p.Context(), 0); errors.Is(err, placewell.ErrRefused) || !placewell.Retryable(err) || runs.Load() != 1 {
			t.Errorf("got %v after %d runs", err, runs.Load())
		}
		p.RefuseNext(outer)
		if _, err := outer.Call(p.Context(), 0); !errors.Is(err, placewell.ErrRefused) || !placewell.Retryable(err) || runs.Load() != 1 {
			t.Errorf("got %v after %d runs", err, runs.Load())
		}
		p.LoseNextReply(inner)
		if _, err := outer.Call(p.Context(), 0); !errors.Is(err, placewell.ErrUnknown) || placewell.Retryable(err) {
			t.Errorf("got %v", err)
		}
	}, module(outer, func(ctx context.Context, n int) (int, error) {
		runs.Add(1)
		return inner.Call(ctx, n)
	}), module(inner, func(context.Context, int) (int, error) { return 0, nil }))
}

func TestOnlyMetadataAndTheDeadlineTravel(t *testing.T) {
	type key struct{}
	everywhere(t, func(t *testing.T, p *program) {
		ctx, cancel := context.WithTimeout(context.WithValue(p.Context(), key{}, "private"), time.Hour)
		defer cancel()
		if _, err := outer.Call(placewell.WithMetadata(ctx, "user", "ada"), 0); err != nil {
			t.Error(err)
		}
		_, err := outer.Call(placewell.WithMetadata(ctx, "user", strings.Repeat("a", 1<<14)), 0)
		if err == nil || !strings.Contains(err.Error(), "over the limit") {
			t.Errorf("got %v", err)
		}
	}, module(outer, inner.Call), module(inner, func(ctx context.Context, _ int) (int, error) {
		deadline, _ := ctx.Deadline()
		if user, left := placewell.Metadata(ctx, "user"), time.Until(deadline); user != "ada" || ctx.Value(key{}) != nil ||
			left < 59*time.Minute || left > 2*time.Hour {
			return 0, fmt.Errorf("saw user %q, value %v, %v left", user, ctx.Value(key{}), left)
		}
		return 0, nil
	}))
}

func TestACallerStopsWaitingWhenItsContextEnds(t *testing.T) {
	started, cancelled, release := make(chan struct{}), make(chan struct{}), make(chan struct{})
	everywhere(t, func(t *testing.T, p *program) {
		ctx, cancel := context.WithCancel(p.Context())
		go func() {
			<-started
			cancel()
		}()
		if _, err := inner.Call(ctx, 0); !errors.Is(err, placewell.ErrUnknown) || !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled call: got %v", err)
		}
		<-cancelled
		release <- struct{}{}
		if _, err := inner.Call(ctx, 0); !errors.Is(err, placewell.ErrRefused) || !errors.Is(err, context.Canceled) {
			t.Errorf("a call made too late: got %v", err)
		}

		ctx, cancel = context.WithTimeout(p.Context(), 20*time.Millisecond)
		defer cancel()
		if _, err := inner.Call(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a call past its deadline: got %v", err)
		}
	}, module(inner, func(ctx context.Context, n int) (int, error) {
		if n == 1 {
			<-ctx.Done()
			return 0, ctx.Err()
		}
		started <- struct{}{}
		<-ctx.Done()
		cancelled <- struct{}{}
		<-release
		return 1, nil
	}))
}

func TestCyclesRunEachCallOnceWhileModulesMove(t *testing.T) {
	const callers, calls, depth = 4, 100, 7
	var runs atomic.Int64
	step := func(ctx context.Context, n int) (int, error) {
		if runs.Add(1); n == 0 {
			return 0, nil
		}
		got, err := []placewell.Contract[int, int]{inner, inner, outer}[n%3].Call(ctx, n-1)
		return got + 1, err
	}
	everywhere(t, func(t *testing.T, p *program) {
		runs.Store(0)
		var group sync.WaitGroup
		for range callers {
			group.Go(func() {
				for range calls {
					if got, err := outer.Call(p.Context(), depth); got != depth || err != nil {
						t.Errorf("got %d, %v", got, err)
					}
				}
			})
		}
		group.Wait()
		if want := int64(callers * calls * (depth + 1)); runs.Load() != want {
			t.Errorf("%d runs, want %d", runs.Load(), want)
		}
	}, module(outer, step), module(inner, step))
}

func TestCallsThatCannotBeMadeSayWhy(t *testing.T) {
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{module(outer, inner.Call)}})
	if _, err := outer.Call(p.Context(), 0); err == nil || !strings.Contains(err.Error(), "inner.Run is not bound") {
		t.Errorf("got %v", err)
	}
	if _, err := outer.Call(context.Background(), 0); err == nil || !strings.Contains(err.Error(), "needs a context from the runtime") {
		t.Errorf("got %v", err)
	}
}
