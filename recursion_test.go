package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

// cycle returns the modules outer and inner, each of which runs step with the other's contract.
func cycle(step func(ctx context.Context, next placewell.Contract[int, int], n int) (int, error)) []placewell.Module {
	return []placewell.Module{
		module(outer, func(ctx context.Context, n int) (int, error) { return step(ctx, inner, n) }),
		module(inner, func(ctx context.Context, n int) (int, error) { return step(ctx, outer, n) }),
	}
}

func TestCallsNestExactlyAsDeepEverywhere(t *testing.T) {
	type key struct{}
	everywhere(t, func(t *testing.T, p *program) {
		_, err := outer.Call(p.Context(), 1001)
		if !errors.Is(err, placewell.ErrRecursion) || placewell.Retryable(err) || errors.Is(err, placewell.ErrUnknown) ||
			!strings.HasSuffix(err.Error(), "a call of outer.Run would be nested more than 1000 deep") || len(err.Error()) > 200 {
			t.Errorf("1,001 deep: %.300v", err)
		}
		if depth, err := outer.Call(p.Context(), 1000); depth != 1000 || err != nil {
			t.Errorf("1,000 deep, after a runaway in the same context: %d, %v", depth, err)
		}
	}, cycle(func(ctx context.Context, next placewell.Contract[int, int], left int) (int, error) {
		switch left % 5 { // each kind of context takes a path of its own
		case 1:
			if left == 1 {
				return 1, nil
			}
		case 2:
			ctx = context.WithValue(ctx, key{}, 1)
		case 3:
			ctx = placewell.WithMetadata(ctx, "k", "v")
		case 4:
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(ctx)
			defer cancel()
		}
		depth, err := next.Call(ctx, left-1)
		if err != nil {
			return 0, fmt.Errorf("with %d to go: %w", left, err)
		}
		return depth + 1, nil
	})...)
}

// The methods ignore their calls' errors, and there is no deadline.
func TestARecursionThatFansOutEnds(t *testing.T) {
	for name, each := range map[string]func(*sync.WaitGroup, func()){
		"in turn":      func(_ *sync.WaitGroup, call func()) { call() },
		"side by side": (*sync.WaitGroup).Go,
	} {
		for _, layout := range []placewelltest.Layout{placewelltest.Together, placewelltest.Apart} {
			t.Run(name+"/"+string(layout), func(t *testing.T) {
				const tooMany = 1_000_000
				var runs, stopped atomic.Int64
				p := placewelltest.Start(t, layout, placewelltest.Config{Modules: cycle(func(ctx context.Context, next placewell.Contract[int, int], _ int) (int, error) {
					var wg sync.WaitGroup
					defer wg.Wait()
					for i := 0; i < 3 && runs.Add(1) < tooMany; i++ {
						each(&wg, func() {
							if _, err := next.Call(ctx, 0); errors.Is(err, placewell.ErrRecursion) {
								stopped.Add(1)
							}
						})
					}
					return 0, nil
				})})
				_, err := outer.Call(p.Context(), 0)
				if t.Logf("%d calls, of which %d were stopped", runs.Load(), stopped.Load()); err != nil || runs.Load() >= tooMany || stopped.Load() == 0 {
					t.Errorf("the recursion was not stopped: %v", err)
				}
			})
		}
	}
}

func TestAWideFanOutIsNoRecursion(t *testing.T) {
	const width = 9000
	var all sync.WaitGroup
	all.Add(width)
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{
		module(inner, func(context.Context, int) (int, error) { all.Done(); all.Wait(); return 0, nil }),
	}})
	var wg sync.WaitGroup
	for range width {
		wg.Go(func() {
			if _, err := inner.Call(p.Context(), 0); err != nil {
				t.Error(err)
				all.Done()
			}
		})
	}
	wg.Wait()
}

func TestADeadlineNeverGrows(t *testing.T) {
	start := time.Now()
	everywhere(t, func(t *testing.T, p *program) {
		ctx, cancel := context.WithTimeout(p.Context(), time.Minute)
		defer cancel()
		set, _ := ctx.Deadline()
		if growth, err := outer.Call(ctx, int(set.Sub(start))); err != nil || growth > 0 || time.Duration(growth) < -2*time.Millisecond {
			t.Errorf("after 1,000 hops the deadline is %v later: %v", time.Duration(growth), err)
		}
	}, cycle(func(ctx context.Context, next placewell.Contract[int, int], set int) (int, error) {
		if growth, err := next.Call(ctx, set); !errors.Is(err, placewell.ErrRecursion) {
			return growth, err
		}
		deadline, _ := ctx.Deadline()
		return int(deadline.Sub(start)) - set, nil
	})...)
}

func TestAMethodAtTwoDepthsAllocatesNothing(t *testing.T) {
	via := module(outer, func(ctx context.Context, _ int) (int, error) {
		_, err := move.Call(ctx, point{})
		return 0, err
	})
	// The first request teaches the process both depths.
	inRequests(t, placewelltest.Together, func(ctx context.Context, warm bool) {
		if n := testing.AllocsPerRun(100, func() { _, _ = move.Call(ctx, point{}); _, _ = outer.Call(ctx, 0) }); warm && n != 0 {
			t.Errorf("%v allocations for three calls", n)
		}
	}, via)
}
