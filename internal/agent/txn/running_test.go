package txn_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func TestACallThatIsRunningSeesAWriteThatHasReturned(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		here := func(s step) step { return s }
		for i, places := range [][2]func(step) step{{here, inFar}, {inFar, here}, {inNear, inFar}} {
			key, running, written := fmt.Sprint(i), make(chan struct{}), make(chan struct{})
			write := func(ctx context.Context) error {
				defer close(written)
				<-running
				wantError(t, space.Give(ctx, key, 1), nil)
				return accounts.Put(ctx, key, 1)
			}
			read, hasRead := context.WithCancel(t.Context())
			stay := func(context.Context) error {
				<-read.Done()
				return nil
			}
			wantError(t, state.Atomically(p.Context(), sideBySide(places[0](inTurn(write, stay)), places[1](func(ctx context.Context) error {
				defer hasRead()
				close(running)
				<-written
				wantBalances(ctx, t, map[string]int{key: 1})
				return space.Take(ctx, key, 1)
			}))), nil)
		}
	})
}
