package mirror_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
)

// A copy's modules serve clients too, and may cache whatever they are given.

func inAndOutOfTransactions(t *testing.T, test func(t *testing.T, within func(context.Context, func(context.Context) error) error)) {
	t.Run("plain", func(t *testing.T) {
		test(t, func(ctx context.Context, body func(context.Context) error) error { return body(ctx) })
	})
	t.Run("atomically", func(t *testing.T) { test(t, state.Atomically) })
}

func TestACopyIsNeverToldWhatItHasWritten(t *testing.T) {
	const record, counter = "it reads what it has written", "it depends on how much is in a counter that it changes"
	put := func(ctx context.Context) error {
		return receipts.Put(ctx, "new", order{Customer: placewell.RequestID(ctx)})
	}
	take := func(ctx context.Context) error { return credit.Take(ctx, "ada", price) }
	get := func(key string) func(context.Context) error {
		return func(ctx context.Context) error { _, _, err := receipts.Get(ctx, key); return err }
	}
	for name, c := range map[string]struct {
		write, read func(context.Context) error
		cause       scratch.Cause
	}{
		"get":     {put, get("new"), record},
		"absence": {func(ctx context.Context) error { return receipts.Delete(ctx, "old") }, get("old"), record},
		"insert":  {put, func(ctx context.Context) error { return receipts.Insert(ctx, "new", order{}) }, record},
		"update": {put, func(ctx context.Context) error {
			_, err := receipts.Update(ctx, "new", func(o *order, exists bool) error {
				if o.Cents++; exists {
					t.Errorf("the copy's function was given %+v", *o)
				}
				return nil
			})
			return err
		}, record},
		"bounds":   {take, func(ctx context.Context) error { _, _, err := credit.Bounds(ctx, "ada"); return err }, counter},
		"shortage": {take, take, counter},
	} {
		t.Run(name, func(t *testing.T) {
			inAndOutOfTransactions(t, func(t *testing.T, within func(context.Context, func(context.Context) error) error) {
				b := serving(func(_ *desk, ctx context.Context) (any, error) {
					if !isCopy(ctx) {
						return nil, nil
					}
					return nil, within(ctx, func(ctx context.Context) error {
						must.Pass(t, c.write(ctx))
						err := c.read(ctx)
						if err == nil || errors.Is(err, state.ErrExists) || errors.Is(err, state.ErrNotEnough) {
							t.Errorf("the copy's read gave %v", err)
						}
						return err
					})
				})
				s := openShop(t, layouts["together"], b, b)
				must.Pass(t, receipts.Put(s.ctx, "old", order{}))
				s.wantStopped(s.request("/other", http.StatusOK), c.cause)
			})
		})
	}
}

func TestACopyIsNotToldTheSumOfACounterAndItsUndo(t *testing.T) {
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		least, _, err := credit.Bounds(ctx, "ada")
		return least, errors.Join(err, credit.Take(ctx, "ada", price))
	})
	s := openShop(t, layouts["together"], b, b)
	sample := s.request("/other", http.StatusOK)
	must.Pass(t, credit.Give(s.ctx, "ada", 1)) // It has never held 101.
	s.wantStopped(sample, "it depends on how much is in a counter that it changes")
}

func TestAWriteThatReadsNothingIsUndoneToo(t *testing.T) {
	for name, write := range map[string]func(context.Context, string) error{
		"delete":         receipts.Delete,
		"put":            func(ctx context.Context, key string) error { return receipts.Put(ctx, key, order{}) },
		"indexed delete": orders.Delete,
		"indexed put":    func(ctx context.Context, key string) error { return orders.Put(ctx, key, order{}) },
	} {
		t.Run(name, func(t *testing.T) {
			inAndOutOfTransactions(t, func(t *testing.T, within func(context.Context, func(context.Context) error) error) {
				writing := func(key string) *build {
					return serving(func(_ *desk, ctx context.Context) (any, error) {
						if isCopy(ctx) {
							for _, table := range []*state.Table[order]{orders, receipts} {
								if found, _, err := table.Peek(ctx, "r"); found.Cents != 5 {
									t.Errorf("a copy has found %+v, %v", found, err)
								}
							}
						}
						return nil, within(ctx, func(ctx context.Context) error { return write(ctx, key) })
					})
				}
				s := openShop(t, layouts["together"], writing("r"), writing("another"))
				must.Pass(t, errors.Join(receipts.Put(s.ctx, "r", order{Cents: 5}), orders.Put(s.ctx, "r", order{Customer: "ada", Cents: 5})))
				if round, stopped := s.round(s.request("/other", http.StatusOK)); len(round.Differed()) == 0 {
					t.Errorf("a write to another key passes; stopped: %q", stopped)
				}
			})
		})
	}
}

func TestATakeIsUndoneOnlyIfItWasCommitted(t *testing.T) {
	for _, commits := range []bool{true, false} {
		inAndOutOfTransactions(t, func(t *testing.T, within func(context.Context, func(context.Context) error) error) {
			b := &build{other: func(_ *desk, w http.ResponseWriter, r *http.Request) {
				_ = within(r.Context(), func(ctx context.Context) error {
					if err := credit.Take(ctx, "ada", price); err != nil {
						t.Errorf("the take gave %v", err)
					}
					if commits {
						return nil
					}
					return errors.New("on purpose")
				})
				if credit.Take(r.Context(), "ada", price+1) == nil {
					t.Error("there is more than there was")
				}
				w.WriteHeader(map[bool]int{true: http.StatusConflict, false: http.StatusOK}[commits])
			}}
			s := openShop(t, layouts["together"], b, b)
			s.wantDiffering(s.request("/other", map[bool]int{true: http.StatusConflict, false: http.StatusOK}[commits]))
		})
	}
}

func TestNoCopyRunsFromAnUndoWithAGap(t *testing.T) {
	var s *shop
	for cause, write := range map[scratch.Cause]func(context.Context) error{
		"its writes replace over 64 KiB": func(ctx context.Context) error { return receipts.Put(ctx, "large", order{}) },
		"what its writes replaced is not known": func(ctx context.Context) error {
			s.store.failing.Store(true)
			defer s.store.failing.Store(false)
			_ = receipts.Put(ctx, "r", order{}) // The program hides the failure.
			return nil
		},
	} {
		b := serving(func(_ *desk, ctx context.Context) (any, error) { return nil, write(ctx) })
		s = openShop(t, layouts["together"], b, b)
		must.Pass(t, receipts.Put(s.ctx, "large", order{Customer: strings.Repeat("a", 64<<10)}))
		s.wantStopped(s.request("/other", http.StatusOK), cause)
	}
}

func TestACopyIsGivenNothingThatIsTooOld(t *testing.T) {
	const tooOld = "its copies would read data that is over 10 s old"
	t.Run("what its request replaced", func(t *testing.T) {
		s := openShop(t, layouts["apart"], new(build), new(build))
		s.age = scratch.MaxAge + time.Millisecond
		s.wantStopped(s.request("/plain/7", http.StatusCreated), tooOld)
	})
	t.Run("what an earlier copy read", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			reading := func(after time.Duration) *build {
				return serving(func(_ *desk, ctx context.Context) (any, error) {
					time.Sleep(after)
					_, _, err := receipts.Get(ctx, "r")
					return nil, err
				})
			}
			s := openShop(t, layouts["together"], reading(0), reading(scratch.MaxAge+time.Millisecond))
			s.wantStopped(s.request("/other", http.StatusOK), tooOld)
		})
	})
}

func TestACopyStopsAtAModuleThatTheOtherVersionBars(t *testing.T) {
	var debited atomic.Int64
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		_, err := debit.Call(ctx, order{Customer: "ada"})
		if err == nil && isCopy(ctx) {
			debited.Add(1)
		}
		return nil, err
	})
	for _, module := range []string{"desk", "billing"} {
		inEachLayout(t, b, b, func(s *shop) {
			s.barred = []string{"gone", module}
			if s.wantStopped(s.request("/other", http.StatusOK), scratch.Cause("module "+module+" is not Contained in both versions")); debited.Load() > 0 {
				s.t.Error("a copy has run there")
			}
		})
	}
}
