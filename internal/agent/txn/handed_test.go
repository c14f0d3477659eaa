package txn_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func TestAHandedValueOverwritesNoChange(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for c, change := range []step{addToA, inFar(addToA), inTurn(getA, putA)} {
			for w, write := range []step{putA, deleteA, inFar(putA)} {
				for name, body := range map[string]step{
					"the reader changes it":    inTurn(getA, change, sideBySide(write)),
					"a goroutine hands it up":  inTurn(sideBySide(inTurn(getA, change)), write),
					"the writer checks it too": inTurn(getA, sideBySide(change), sideBySide(inTurn(getA, write))),
				} {
					wantLostChange(t, fmt.Sprint(name, c, w), state.Atomically(p.Context(), body))
				}
			}
		}
		wantBalances(p.Context(), t, map[string]int{"a": 0})
	})
}

func TestGoroutinesMayReadAndPutInTurn(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		leg := inTurn(getA, putA)
		wantError(t, state.Atomically(p.Context(), inTurn(sideBySide(leg), sideBySide(inFar(leg)), sideBySide(leg), leg)), nil)
	})
}

func TestAnyReadMayBeHandedToAnyGoroutine(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		leg := inTurn(getA, putA)
		for name, body := range map[string]step{
			"the result of an Update":   inTurn(sideBySide(addToA), sideBySide(addToA), sideBySide(putA)),
			"the first of two Updates":  inTurn(inFar(inTurn(addToA, addToA)), sideBySide(putA)),
			"one worker runs both legs": inTurn(getA, sideBySide(inTurn(leg, leg))),
			"both legs are in one call": inTurn(getA, inFar(inTurn(sideBySide(putA), sideBySide(putA)))),
			"a call reads it for both":  inTurn(inNear(getA), nested(inFar(sideBySide(putA, putA)))),
		} {
			wantLostChange(t, name, state.Atomically(p.Context(), body))
		}
		wantBalances(p.Context(), t, map[string]int{"a": 0})
		wantError(t, state.Atomically(p.Context(), inTurn(sideBySide(getA), leg, inFar(leg))), nil)
		wantError(t, state.Atomically(p.Context(), sideBySide(inTurn(leg, inFar(leg)))), nil)
		wantError(t, state.Atomically(p.Context(), inTurn(inFar(sideBySide(putA, putA)), getA)), nil)
	})
}

func TestAValueFromAnotherGoroutineOverwritesNoChange(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		var balance int
		fetch := func(ctx context.Context) (err error) {
			balance, _, err = accounts.Get(ctx, "a")
			return err
		}
		leg := sideBySide(inTurn(getA, func(ctx context.Context) error { return accounts.Put(ctx, "a", balance+1) }))
		wantLostChange(t, "two additions", state.Atomically(p.Context(), inTurn(sideBySide(fetch), leg, leg)))
		wantBalances(p.Context(), t, map[string]int{"a": 0})
	})
}

func TestAGoroutineMayTakeASecondTurn(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for _, leg := range []step{inTurn(getA, putA), inFar(inTurn(getA, putA))} {
			wantError(t, state.Atomically(p.Context(), sideBySide(inTurn(leg, sideBySide(inTurn(leg, leg)), leg, leg))), nil)
			wantLostChange(t, "no new read", state.Atomically(p.Context(), sideBySide(inTurn(leg, sideBySide(leg), putA))))
			wantLostChange(t, "no first turn", state.Atomically(p.Context(), sideBySide(inTurn(getA, sideBySide(leg), leg))))
		}
	})
}

func TestAReadAfterAPutMakesNoTurn(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for d, debit := range []step{inTurn(getA, putA), addToA} {
			for s, save := range []step{putA, inTurn(putA, getA), inNear(inTurn(putA, addToA))} {
				wantLostChange(t, fmt.Sprint(d, s), state.Atomically(p.Context(), inTurn(sideBySide(inFar(debit)), sideBySide(inFar(save)))))
			}
		}
	})
}
