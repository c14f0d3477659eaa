package ledger

import (
	"context"

	"github.com/placewell/placewell/internal/store/kv"
)

// Inspect is Look for an operator, who need not know the request that used the key.
// It returns a verdict for that request, and one for each redirect that was followed.
func Inspect(ctx context.Context, store kv.Store, key kv.Key) ([]Verdict, error) {
	for chain := []Verdict(nil); ; {
		r, err := store.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		v, err := conclude(ctx, store, key, judge(r, Fingerprint{}), Fingerprint{})
		if err != nil {
			return nil, err
		}
		if v.found.state.binds() {
			key = anonymous(key)
			continue
		}
		if v.Standing != Free {
			v = v.ForOwner()
		}
		if chain = append(chain, v); !v.Redirected() {
			return chain, nil
		}
		key = v.Next(key)
	}
}
