package txn_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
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

func TestAValueFromAnotherGoroutineOverwritesNoChange(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		var balance int
		fetch := func(ctx context.Context) (err error) {
			balance, _, err = accounts.Get(ctx, "a")
			return err
		}
		leg := sideBySide(inTurn(getA, func(ctx context.Context) error { return accounts.Put(ctx, "a", balance+1) }))
		err := state.Atomically(p.Context(), inTurn(sideBySide(fetch), leg, leg))
		wantError(t, fetch(p.Context()), nil)
		var wrong error
		if err == nil && balance != 2 {
			wrong = fmt.Errorf("two additions committed a balance of %d", balance)
		}
		knownbug.Expect(t, "checking-read-hides-shared-value", wrong)
	})
}
