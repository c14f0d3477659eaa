package gateway

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/gateway/ledger"
)

// The caller is part of a key's name, so builds that differ in their CallerHeader store one request
// under different names. A version that knows of such builds claims its own name, and then fences
// each of theirs. Of two versions that get one request, the later therefore either finds the
// earlier one's claim, or has fenced the name before that claim arrives.

var errFenced = errors.New("a later version has taken the idempotency key")

// checkOtherNames is given a request's first hop, which is Free or Claimed. It gives
// the claim up if the request may have run under another name.
func (id *identity) checkOtherNames(ctx context.Context, own hop) (hop, error) {
	standing, err := id.fenceOtherNames(ctx)
	if own.attempt != nil && own.attempt.FencedFrom(id.version.number) {
		err = errFenced
	}
	if err == nil && standing == ledger.Free {
		return own, nil
	}
	if own.attempt != nil {
		id.gateway.ledger.Release(own.attempt)
	}
	if standing != ledger.Running { // One that is running may yet be released.
		standing = ledger.Mismatch
	}
	return hop{verdict: ledger.Verdict{Standing: standing}}, err
}

func (id *identity) fenceOtherNames(ctx context.Context) (ledger.Standing, error) {
	for _, name := range id.version.otherCallers {
		caller := id.header.Joined(name)
		if caller == id.caller {
			continue
		}
		standing, err := id.gateway.ledger.Fence(ctx, ledger.Key(caller, id.key), id.version.number)
		if err != nil || standing != ledger.Free {
			return standing, err
		}
	}
	return ledger.Free, nil
}
