package ledger

import (
	"context"

	"github.com/placewell/placewell/internal/kv"
)

// Inspect is Look for an operator, who need not know the request that used the key.
func Inspect(ctx context.Context, store kv.Store, key kv.Key) (Verdict, error) {
	r, err := store.Get(ctx, key)
	e, _ := decodeEntry(r.Value) // judge tells an unreadable entry from an absent one
	return judge(r, e.fingerprint), err
}
