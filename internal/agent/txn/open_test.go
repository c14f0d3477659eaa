package txn_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// startWorker returns a function that hands one piece of work to a goroutine which is already running.
func startWorker() func(work func() error) <-chan error {
	queue, result := make(chan func() error), make(chan error, 1)
	go func() { result <- (<-queue)() }()
	return func(work func() error) <-chan error {
		queue <- work
		return result
	}
}

func wantMistakeNamed(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) || !strings.Contains(got.Error(), "give the work the body's context") {
		t.Errorf("the error is %v, want %v with the mistake's name", got, want)
	}
}

func TestABodyCannotWaitForAWorkerThatUsesTheOuterContext(t *testing.T) {
	t.Parallel()
	write := func(ctx context.Context) error { return add(ctx, "stray", 1) }
	steps := []func(context.Context) error{
		write,
		func(ctx context.Context) error { return call(ctx, far, write) },
		func(ctx context.Context) error { return call(context.WithoutCancel(ctx), near, write) },
		func(ctx context.Context) error { return state.Atomically(ctx, write) },
		func(ctx context.Context) error {
			_, _, err := accounts.Get(ctx, "stray")
			return err
		},
	}
	placewelltest.Run(t, placewelltest.Config{Modules: modules}, func(t *testing.T, p *placewelltest.Program) {
		t.Parallel()
		var all sync.WaitGroup
		for _, step := range steps {
			mistake := func(outer context.Context) error {
				hand := startWorker()
				return state.Atomically(outer, func(context.Context) error {
					return <-hand(func() error {
						wantMistakeNamed(t, step(outer), placewell.ErrRefused)
						wantMistakeNamed(t, step(outer), placewell.ErrRefused) // A retry does no better.
						return nil
					})
				})
			}
			all.Go(func() { wantMistakeNamed(t, mistake(state.Outside(p.Context())), state.ErrAborted) })
			all.Go(func() { wantMistakeNamed(t, call(state.Outside(p.Context()), near, mistake), state.ErrAborted) })
			all.Go(func() { wantMistakeNamed(t, state.Atomically(state.Outside(p.Context()), mistake), state.ErrAborted) })
		}
		all.Wait()
		wantBalances(p.Context(), t, map[string]int{"stray": 0})
	})
}

func TestAWorkerIsRefusedThoughItsBodyHasGivenUpAtItsDeadline(t *testing.T) {
	for _, limit := range []time.Duration{time.Second, txn.MaxTime} {
		bubble.Test(t, func(t *testing.T) {
			outer, hand := statetest.NewStore(t).Deploy(accounts).Context(), startWorker()
			limited, cancel := context.WithTimeout(outer, limit)
			defer cancel()
			var result <-chan error
			wantMistakeNamed(t, state.Atomically(limited, func(ctx context.Context) error {
				result = hand(func() error { return add(outer, "stray", 1) })
				<-ctx.Done()
				return ctx.Err()
			}), state.ErrAborted)
			wantMistakeNamed(t, <-result, placewell.ErrRefused)
			wantBalances(outer, t, map[string]int{"stray": 0})
		})
	}
}

func TestAStepThatWaitsForABodyEndsWithItsContextAndHarmsNoTransaction(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		outer, hand := statetest.NewStore(t).Deploy(accounts).Context(), startWorker()
		limited, cancel := context.WithTimeout(outer, time.Second)
		defer cancel()
		wantError(t, state.Atomically(outer, func(ctx context.Context) error {
			wantMistakeNamed(t, <-hand(func() error { return add(limited, "stray", 1) }), context.DeadlineExceeded)
			return add(ctx, "a", 1)
		}), nil)
		wantBalances(outer, t, map[string]int{"a": 1, "stray": 0})
	})
}

// Some body is open at every moment, for far longer than a transaction may take.
func TestWorkersThatShareAContextWaitOnlyForTheBodiesThatAreOpen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rounds, longest = 20, time.Second
		shared := statetest.NewStore(t).Deploy(accounts).Context()
		var workers sync.WaitGroup
		for i, result := range []error{nil, errOwn, nil} {
			workers.Go(func() {
				for range rounds {
					wantError(t, state.Atomically(state.Outside(shared), func(ctx context.Context) error {
						time.Sleep(longest - time.Duration(i)*71*time.Millisecond)
						return errors.Join(add(ctx, fmt.Sprint(i), 1), result)
					}), result)
				}
			})
		}
		write := func(ctx context.Context) error { return add(ctx, "beside", 1) }
		for _, step := range []func() error{func() error { return write(shared) }, func() error { return state.Atomically(shared, write) }} {
			workers.Go(func() {
				for range rounds {
					time.Sleep(time.Millisecond)
					began := time.Now()
					wantError(t, step(), nil)
					if waited := time.Since(began); waited > longest*3/2 {
						t.Errorf("a step waited %v", waited)
					}
				}
			})
		}
		workers.Wait()
		wantBalances(shared, t, map[string]int{"0": rounds, "1": 0, "2": rounds, "beside": 2 * rounds})
	})
}
