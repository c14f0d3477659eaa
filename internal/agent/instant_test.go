package agent_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

type clockedStore struct {
	kv.Store
	kv.InstantClock
}

// Otherwise a restore could keep a write, and lose one that another process had made before it.
func TestTheInstantFollowsACallOutsideATransaction(t *testing.T) {
	for _, failure := range []error{nil, errors.New("it failed after its write")} {
		ours, theirs := &clockedStore{Store: memory.New()}, &clockedStore{Store: memory.New()}
		writer := module(inner, func(context.Context) error {
			theirs.Witness(theirs.Instant() + 1)
			return failure
		})
		caller, callee := start(t, ours, writer), start(t, theirs, writer)
		caller.connect(callee)
		caller.run(stage(control.Alone))
		callee.run(stage(control.Alone), 0)
		ours.Witness(100)
		if _, err := inner.Call(caller.ctx, nil); (err == nil) != (failure == nil) {
			t.Errorf("the call returned %v, want %v", err, failure)
		}
		if theirs.Instant() != 101 || ours.Instant() != 101 {
			t.Errorf("the method wrote at %d, and its caller goes on from %d; want 101 for both", theirs.Instant(), ours.Instant())
		}
	}
}
