package gateway

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/gateway/ledger"
)

// admit returns once the shards that hold the request's key take new work. A retry is new work too.
func (id *identity) admit(ctx context.Context) error {
	book, priority := id.gateway.ledger, id.match.entry.Priority
	if id.version.headers.caller == "" {
		return book.Admit(ctx, priority, id.bareKey)
	}
	return book.Admit(ctx, priority, id.bareKey, id.callerKey)
}

// locate finds the record that a request has used, or claims the one that it may use.
// A request without a route does not claim the first, and may find that Free.
//
// A key that was used under another CallerHeader is Unknown, since nothing tells its retry from another caller's request.
func (id *identity) locate(ctx context.Context, timeout time.Duration) (hop, error) {
	book, header, routed := id.gateway.ledger, id.version.headers.caller, id.match.entry != nil
	if header == "" {
		return id.followChain(ctx, id.bareKey, routed, timeout)
	}
	var scope ledger.Scope
	var reservation *ledger.Attempt
	var err error
	if routed {
		scope, reservation, err = book.Bind(ctx, id.bareKey, header, timeout)
	} else {
		scope, err = book.ScopeOf(ctx, id.key, header)
	}
	switch {
	case err != nil:
		return hop{}, err
	case scope == ledger.OwnCallers:
		h, err := id.followChain(ctx, id.callerKey, routed, timeout)
		h.reservation = reservation
		return h, err
	case scope == ledger.NoCallers:
		return id.locateWithoutCaller(ctx, timeout)
	}
	return hop{verdict: ledger.Verdict{Standing: ledger.Unknown}}, nil
}

// locateWithoutCaller is for a key that was used without a caller. A retry proves itself as it would have then, by all its headers.
func (id *identity) locateWithoutCaller(ctx context.Context, timeout time.Duration) (hop, error) {
	named := id.caller != ""
	id.caller = ""
	h, err := id.followChain(ctx, id.bareKey, false, timeout)
	switch standing := &h.verdict.Standing; {
	case *standing == ledger.Free: // It has just been released, so the next try can bind it.
		*standing = ledger.Running
	case *standing == ledger.Mismatch && named:
		*standing = ledger.Unknown
	}
	return h, err
}
