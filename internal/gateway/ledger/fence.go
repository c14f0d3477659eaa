package ledger

import (
	"context"

	"github.com/placewell/placewell/internal/store/kv"
)

// Fence keeps a key from the versions below version, unless a request has used it. The standing is Free
// if it has done so, and otherwise that of the request. A read would not do, since such a
// version's claim may be on its way.
func (l *Ledger) Fence(ctx context.Context, key kv.Key, version uint64) (Standing, error) {
	w := kv.Write{Key: key, Expiry: kv.Expiry{DeleteAfter: l.retention.Keys}}
	w.Value, _ = entry{state: released, number: version}.encode()
	for {
		r, won, err := l.store.Swap(ctx, w)
		if err != nil || won {
			return Free, err
		}
		if verdict := judge(r, Fingerprint{}); verdict.Standing != Free {
			return verdict.ForOwner().Standing, nil
		}
		if tombstone, err := decodeEntry(r.Value); err == nil && tombstone.number >= version {
			return Free, nil
		}
		w.If = r.Revision
	}
}

// FencedFrom reports whether a version must release the key that it has claimed, and run nothing.
func (a *Attempt) FencedFrom(version uint64) bool { return version < a.floor }
