package txn_test

import (
	"testing"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

type clockedStore struct {
	kv.Store
	kv.InstantClock
}

func TestTheInstantFollowsATransactionFromItsClaimToItsCommit(t *testing.T) {
	t.Parallel()
	ctx, shared := t.Context(), memory.New()
	gateway, caller, callee := &clockedStore{Store: shared}, &clockedStore{Store: shared}, &clockedStore{Store: shared}
	var latest kv.Instant
	hop := func(from, to *clockedStore, pass func()) {
		t.Helper()
		latest++
		from.Witness(latest)
		pass()
		if to.Instant() != latest {
			t.Errorf("the receiver's instant is %d, want %d", to.Instant(), latest)
		}
	}
	book := ledger.New(gateway, ledger.Retention{})
	defer book.Close()
	attempt := book.NewAttempt(ledger.Key("", "k"), ledger.Fingerprint{}, 0)
	attempt.MakeAtomic()
	_, _, err := book.ClaimFor(ctx, attempt)
	must.Pass(t, err)

	var handler, method *txn.Scope
	hop(gateway, caller, func() {
		handler = must.Get(txn.Join(ctx, txn.WatchQueues(caller, nil), book.AppendTransaction(nil, attempt, true)))
	})
	hop(caller, callee, func() {
		method = must.Get(txn.Join(ctx, txn.WatchQueues(callee, nil), must.Get(handler.Depart(ctx, kv.Writer{}, nil))))
	})
	hop(callee, caller, func() { must.Get(handler.CutReport(method.AppendReport(nil), nil)) })
	hop(caller, gateway, func() {
		must.Pass(t, book.Commit(attempt, ledger.AppendDecision(nil, caller, &kv.Decision{}), 1, []byte("answer")))
	})
}
