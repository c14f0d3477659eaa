package txn_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func TestEachModuleSeesTheWritesBeforeItAndAllOrNoneAreKept(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		wantError(t, errors.Join(accounts.Put(p.Context(), "old", 7), space.Give(p.Context(), "ship", 5)), nil)
		run := func(result error) error {
			return state.Atomically(p.Context(), func(ctx context.Context) error {
				wantError(t, errors.Join(accounts.Put(ctx, "a", 5), accounts.Put(ctx, "a", 1), accounts.Delete(ctx, "old")), nil)
				wantError(t, call(ctx, near, func(ctx context.Context) error {
					return errors.Join(add(ctx, "a", 10), space.Give(ctx, "ship", 3), call(ctx, far, func(ctx context.Context) error {
						wantBalances(ctx, t, map[string]int{"a": 11, "old": 0})
						return errors.Join(accounts.Put(ctx, "b", 2), space.TakeOrAbort(ctx, "ship", 7))
					}))
				}), nil)
				wantBalances(ctx, t, map[string]int{"a": 11, "b": 2})
				wantSpace(ctx, t, "ship", 1)
				if old, _, err := accounts.Peek(ctx, "old"); old != 7 {
					t.Errorf("Peek gave %d, %v; want the value from before the transaction", old, err)
				}
				return result
			})
		}
		wantError(t, run(errOwn), errOwn)
		wantBalances(p.Context(), t, map[string]int{"a": 0, "b": 0, "old": 7})
		wantSpace(p.Context(), t, "ship", 5)

		wantError(t, run(nil), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 11, "b": 2, "old": 0})
		wantSpace(p.Context(), t, "ship", 1)
	})
}

func TestAnIgnoredErrorFailsTheTransactionOnlyIfItsPartHadWritten(t *testing.T) {
	parts := map[string]func(context.Context, func(context.Context) error) error{
		"nested": state.Atomically,
		"call":   func(ctx context.Context, part func(context.Context) error) error { return call(ctx, near, part) },
	}
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for key, run := range parts {
			ignoring := func(part func(context.Context) error) error {
				return state.Atomically(p.Context(), func(ctx context.Context) error {
					_ = run(ctx, part)
					return add(ctx, key, 1)
				})
			}
			wantError(t, ignoring(func(ctx context.Context) error {
				return errors.Join(call(ctx, far, func(ctx context.Context) error { return add(ctx, "half", 1) }), errOwn)
			}), errOwn)
			wantError(t, ignoring(func(ctx context.Context) error { return space.TakeOrAbort(ctx, "empty", 1) }), state.ErrNotEnough)
			wantBalances(p.Context(), t, map[string]int{key: 0, "half": 0})

			wantError(t, ignoring(func(ctx context.Context) error { return space.Take(ctx, "empty", 1) }), nil)
			wantError(t, ignoring(func(ctx context.Context) error {
				err := accounts.Insert(ctx, key, 100)
				wantError(t, err, state.ErrExists)
				return err
			}), nil)
			wantBalances(p.Context(), t, map[string]int{key: 2})
		}
	})
}

func TestFlushReportsOnlyTheShortagesOfItsOwnWork(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		err := state.Atomically(p.Context(), func(ctx context.Context) error {
			wantError(t, call(ctx, near, func(ctx context.Context) error { return space.TakeOrAbort(ctx, "empty", 3) }), nil)
			wantError(t, call(ctx, far, func(ctx context.Context) error { return errors.Join(add(ctx, "a", 1), state.Flush(ctx)) }), nil)
			return state.Flush(ctx)
		})
		if got, _ := errors.AsType[*state.Shortage](err); got == nil || *got != (state.Shortage{Counter: "space", Key: "empty", Amount: 3}) {
			t.Errorf("the error is %v", err)
		}
	})
}

func TestALostReplyAbortsAndARefusalDoesNot(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		ignoring := func(want error) error {
			return state.Atomically(p.Context(), func(ctx context.Context) error {
				err := add(ctx, "before", 1)
				wantError(t, call(ctx, far, func(context.Context) error { return nil }), want)
				return err
			})
		}
		p.LoseNextReply(far)
		if err := ignoring(placewell.ErrUnknown); !errors.Is(err, state.ErrAborted) || !placewell.Retryable(err) {
			t.Errorf("the error is %v", err)
		}
		p.RefuseNext(far)
		wantError(t, ignoring(placewell.ErrRefused), nil)
		wantBalances(p.Context(), t, map[string]int{"before": 1})
	})
}

func TestAMethodsPartEndsWhenItReturns(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		wantError(t, state.Atomically(p.Context(), func(ctx context.Context) error {
			leaked := make(chan context.Context, 1)
			err := call(ctx, near, func(ctx context.Context) error {
				leaked <- context.WithoutCancel(ctx)
				return nil
			})
			late := <-leaked
			for _, err := range []error{add(late, "late", 1), call(late, far, func(context.Context) error { return nil })} {
				if err == nil || !strings.Contains(err.Error(), "state.Outside") {
					t.Errorf("a step after the method's return gave %v", err)
				}
			}
			return err
		}), nil)
		wantBalances(p.Context(), t, map[string]int{"late": 0})
	})
}

func TestACallThatIsStillRunningAtTheEndAbortsTheTransaction(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		running, release := make(chan struct{}), make(chan struct{})
		var left sync.WaitGroup
		err := state.Atomically(p.Context(), func(ctx context.Context) error {
			left.Go(func() {
				_ = call(ctx, far, func(context.Context) error {
					close(running)
					<-release
					return nil
				})
			})
			<-running
			return add(ctx, "a", 1)
		})
		close(release)
		left.Wait()
		if err == nil || !strings.Contains(err.Error(), "still running") {
			t.Errorf("the error is %v", err)
		}
		wantBalances(p.Context(), t, map[string]int{"a": 0})
	})
}

func TestWorkOutsideIsKeptAndOnlyItMayScan(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		wantError(t, state.Atomically(p.Context(), func(ctx context.Context) error {
			return call(ctx, near, func(ctx context.Context) error {
				if _, _, err := accounts.Scan(ctx, "", 1); err == nil {
					t.Error("a transaction has scanned")
				}
				wantError(t, call(state.Outside(ctx), far, func(ctx context.Context) error {
					_, _, err := accounts.Scan(ctx, "", 1)
					return errors.Join(err, add(ctx, "kept", 1))
				}), nil)
				return errors.Join(add(ctx, "dropped", 1), errOwn)
			})
		}), errOwn)
		wantBalances(p.Context(), t, map[string]int{"kept": 1, "dropped": 0})
	})
}

func TestABodyCannotUseTheOuterContextByMistake(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		outer, write := p.Context(), func(ctx context.Context) error { return add(ctx, "a", 1) }
		wantError(t, state.Atomically(outer, func(ctx context.Context) error {
			wantError(t, errors.Join(state.Atomically(state.Outside(ctx), write), call(state.Outside(ctx), near, write)), nil)
			for _, err := range []error{write(outer), call(outer, near, write), state.Atomically(outer, write)} {
				if err == nil || !strings.Contains(err.Error(), "the context is from outside it") {
					t.Errorf("a step with the outer context gave %v", err)
				}
			}
			return errOwn
		}), errOwn)
		wantBalances(outer, t, map[string]int{"a": 2})
	})
}

func TestNeitherASuccessNorAnErrorStandsOnceWhatWasReadHasChanged(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for i, result := range []error{nil, errOwn} {
			changing := func(read func(context.Context) error, change func() error) error {
				return state.Atomically(p.Context(), func(ctx context.Context) error {
					wantError(t, errors.Join(call(ctx, far, read), change(), add(ctx, "written", 1)), nil)
					return result
				})
			}
			key := fmt.Sprint(i)
			wantError(t, changing(func(ctx context.Context) error {
				_, _, err := accounts.Get(ctx, "read")
				return err
			}, func() error { return add(state.Outside(p.Context()), "read", 1) }), state.ErrAborted)
			wantError(t, changing(func(ctx context.Context) error {
				wantError(t, space.Take(ctx, key, 1), state.ErrNotEnough)
				return nil
			}, func() error { return space.Give(state.Outside(p.Context()), key, 1) }), state.ErrAborted)
		}
		wantBalances(p.Context(), t, map[string]int{"written": 0})
	})
}

func TestCallsSideBySideLoseNoUpdateOfOneRecord(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		wantError(t, state.Atomically(p.Context(), func(ctx context.Context) error {
			var calls sync.WaitGroup
			for range 10 {
				calls.Go(func() {
					wantError(t, call(ctx, far, func(ctx context.Context) error { return errors.Join(add(ctx, "a", 1), space.Give(ctx, "ship", 1)) }), nil)
				})
			}
			calls.Wait()
			return nil
		}), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 10})
		wantSpace(p.Context(), t, "ship", 10)
	})
}

func TestEveryAuditBesideTransfersFindsTheWholeSum(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		insist := func(body func(context.Context) error) {
			err := state.Atomically(state.Outside(p.Context()), body)
			for errors.Is(err, state.ErrAborted) {
				err = state.Atomically(state.Outside(p.Context()), body)
			}
			wantError(t, err, nil)
		}
		var clerks sync.WaitGroup
		for seed := range uint64(4) {
			clerks.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 10 {
					keys := random.Perm(5)
					insist(func(ctx context.Context) error {
						return errors.Join(
							call(ctx, near, func(ctx context.Context) error { return add(ctx, fmt.Sprint(keys[0]), -3) }),
							call(ctx, far, func(ctx context.Context) error { return add(ctx, fmt.Sprint(keys[1]), 3) }))
					})
					var sum int
					insist(func(ctx context.Context) (failure error) {
						sum = 0
						for _, key := range keys {
							balance, _, err := accounts.Get(ctx, fmt.Sprint(key))
							sum, failure = sum+balance, errors.Join(failure, err)
						}
						return failure
					})
					if sum != 0 {
						t.Errorf("an audit found a sum of %d", sum)
					}
				}
			})
		}
		clerks.Wait()
	})
}

var blobs = state.NewTable[[]byte]("blobs")

func TestTheLimitsCountTheWorkOfAllModules(t *testing.T) {
	large := make([]byte, 900_000) // Bytes are quick to encode, so the limit of size comes long before that of time.
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		putting := func(keys int, value []byte) error {
			return state.Atomically(p.Context(), func(ctx context.Context) error {
				for key := range keys {
					_ = call(ctx, far, func(ctx context.Context) error { return blobs.Put(ctx, fmt.Sprint(keys, key), value) })
				}
				return nil
			})
		}
		wantError(t, putting(txn.MaxKeys+1, nil), state.ErrTooLarge)
		wantError(t, putting(5, large), state.ErrTooLarge)
		wantError(t, putting(txn.MaxKeys, nil), nil)
		if all, _, err := blobs.Scan(p.Context(), "", 1000); len(all) != txn.MaxKeys {
			t.Errorf("the table has %d records, %v", len(all), err)
		}
	})
}

func TestAPanicFreesTheLocksAndAPutKeepsTheValueThatItWasGiven(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		wantError(t, call(p.Context(), near, func(ctx context.Context) error {
			return state.Atomically(ctx, func(ctx context.Context) error {
				wantError(t, errors.Join(space.Give(ctx, "ship", 1), state.Flush(ctx)), nil)
				panic("on purpose")
			})
		}), placewell.ErrPanicked)
		wantSpace(p.Context(), t, "ship", 0)

		wantError(t, state.Atomically(p.Context(), func(ctx context.Context) error {
			list := []int{1}
			defer clear(list)
			return errors.Join(lists.Put(ctx, "k", []int{2}), lists.Put(ctx, "k", list))
		}), nil)
		if got, _, err := lists.Get(p.Context(), "k"); !slices.Equal(got, []int{1}) {
			t.Errorf("the list is %v, %v", got, err)
		}
	})
}
