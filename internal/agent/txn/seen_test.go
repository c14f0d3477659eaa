package txn_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

type step = func(context.Context) error

func inTurn(steps ...step) step {
	return func(ctx context.Context) (err error) {
		for _, next := range steps {
			err = errors.Join(err, next(ctx))
		}
		return err
	}
}

func inNear(s step) step { return func(ctx context.Context) error { return call(ctx, near, s) } }
func inFar(s step) step  { return func(ctx context.Context) error { return call(ctx, far, s) } }
func nested(s step) step { return func(ctx context.Context) error { return state.Atomically(ctx, s) } }

func sideBySide(steps ...step) step {
	return func(ctx context.Context) error {
		var group errgroup.Group
		for _, each := range steps {
			group.Go(func() error { return each(ctx) })
		}
		return group.Wait()
	}
}

// legShapes are the ways to spread a read and the write that rests on it over calls and goroutines.
var legShapes = map[string]func(read, write step) step{
	"no call":            func(read, write step) step { return inTurn(read, write) },
	"one call":           func(read, write step) step { return inFar(inTurn(read, write)) },
	"a call each":        func(read, write step) step { return inTurn(inNear(read), inFar(write)) },
	"a call that reads":  func(read, write step) step { return inNear(inTurn(inFar(read), write)) },
	"a call that writes": func(read, write step) step { return inTurn(read, inNear(inFar(write))) },
	"a prefetch":         func(read, write step) step { return inFar(inTurn(sideBySide(read), write)) },
	"a goroutine each":   func(read, write step) step { return inTurn(sideBySide(read), sideBySide(write)) },
	"a second read":      func(read, write step) step { return inFar(inTurn(read, inNear(getA), write)) },
	"a nested body":      func(read, write step) step { return inFar(nested(inTurn(read, write))) },
}

func wantLostChange(t *testing.T, what string, err error) {
	t.Helper()
	if err == nil || errors.Is(err, state.ErrAborted) || !strings.Contains(err.Error(), "could have lost a change") {
		t.Errorf("%s: the transaction gave %v", what, err)
	}
}

func TestLegsThatOverwriteEachOtherFailTheirTransaction(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for name, shape := range legShapes {
			for _, before := range []string{"absent", "stored", "written in the transaction"} {
				key, stored := name+", "+before, 0
				var haveRead sync.WaitGroup
				leg := func() step {
					var balance int
					haveRead.Add(1)
					return shape(func(ctx context.Context) (err error) {
						defer haveRead.Done()
						balance, _, err = accounts.Get(ctx, key)
						return err
					}, func(ctx context.Context) error {
						haveRead.Wait()
						return accounts.Put(ctx, key, balance+1)
					})
				}
				body := sideBySide(leg(), leg())
				if before == "stored" {
					stored = 7
					wantError(t, add(p.Context(), key, stored), nil)
				} else if before != "absent" {
					body = inTurn(func(ctx context.Context) error { return accounts.Put(ctx, key, 7) }, body)
				}
				wantLostChange(t, key, state.Atomically(p.Context(), body))
				wantBalances(p.Context(), t, map[string]int{key: stored})
			}
		}
	})
}

func getA(ctx context.Context) error {
	_, _, err := accounts.Get(ctx, "a")
	return err
}

func addToA(ctx context.Context) error  { return add(ctx, "a", 1) }
func putA(ctx context.Context) error    { return accounts.Put(ctx, "a", 100) }
func deleteA(ctx context.Context) error { return accounts.Delete(ctx, "a") }

func TestAWriteMayReplaceOnlyTheChangesOfItsOwnGoroutine(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for r, read := range []step{getA, addToA, inTurn(getA, putA), inFar(getA)} {
			for c, change := range []step{addToA, deleteA, inFar(addToA), inNear(inFar(inTurn(putA, addToA)))} {
				for w, write := range []step{putA, deleteA, inNear(putA)} {
					wantError(t, accounts.Put(p.Context(), "a", 1), nil)
					wantLostChange(t, fmt.Sprint(r, c, w), state.Atomically(p.Context(), inTurn(read, sideBySide(change), write)))
					wantBalances(p.Context(), t, map[string]int{"a": 1})
					wantLostChange(t, fmt.Sprint("read again ", r, c, w), state.Atomically(p.Context(), inTurn(read, sideBySide(change), inNear(getA), write)))
					wantLostChange(t, fmt.Sprint("gathered ", c, w), state.Atomically(p.Context(), inTurn(addToA, nested(inTurn(sideBySide(getA), sideBySide(inTurn(getA, change)), write)))))
					wantError(t, state.Atomically(p.Context(), inTurn(read, change, write)), nil)
					wantError(t, state.Atomically(p.Context(), inTurn(read, inNear(sideBySide(change)), write)), nil)
					wantError(t, state.Atomically(p.Context(), inTurn(sideBySide(change), sideBySide(inTurn(read, write)), addToA)), nil)
				}
			}
		}
	})
}

func TestUpdatesAndBlindWritesSideBySideCommit(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		leg := inTurn(getA, addToA, addToA)
		wantError(t, state.Atomically(p.Context(), sideBySide(leg, inNear(leg), inFar(leg))), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 6})
		wantLostChange(t, "the Put may hold an Update's result", state.Atomically(p.Context(), inTurn(sideBySide(addToA, inFar(addToA), inNear(deleteA)), putA)))
		blind := inTurn(sideBySide(putA, inFar(putA), inNear(deleteA)), sideBySide(inFar(addToA)), getA, putA)
		// A call that waits kv.WoundAfter for a record's first write takes it to have met a lock, which is a known issue.
		// Only that abort, after so long, earns another try.
		must.Eventually(t, "calls that overtake a first write commit", func() bool {
			began := time.Now()
			err := state.Atomically(p.Context(), blind)
			if err != nil && (time.Since(began) < kv.WoundAfter || !strings.Contains(err.Error(), "a write had to wait for a lock")) {
				t.Fatal(err)
			}
			return err == nil
		})
		wantBalances(p.Context(), t, map[string]int{"a": 100})
		wantError(t, state.Atomically(p.Context(), inTurn(putA, state.Flush, blind)), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 100})
	})
}

func TestAPutOverAnotherTransactionsChangeIsAConflict(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		interfere := func(ctx context.Context) error { return addToA(state.Outside(ctx)) }
		wantError(t, state.Atomically(p.Context(), inFar(inTurn(getA, interfere, putA))), state.ErrAborted)
		wantBalances(p.Context(), t, map[string]int{"a": 1})
	})
}
