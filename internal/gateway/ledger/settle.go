package ledger

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/store/kv"
)

// SettleLater stores an answer for the request of a token, if that has ended as Unknown. Retries
// must still match the request's own fingerprint. It is safe to repeat after any error.
func SettleLater(ctx context.Context, store kv.Store, token Token, version uint64, answer []byte) (Settlement, error) {
	if len(answer) > MaxAnswer {
		return 0, fmt.Errorf("the answer has %d bytes with its header, and the limit is %d", len(answer), MaxAnswer)
	}
	r, err := store.Get(ctx, token.key())
	for err == nil {
		if _, unreadable := decodeEntry(r.Value); r.Revision != 0 && unreadable != nil {
			return 0, unreadable
		}
		w, settlement := token.settle(r, version, answer)
		if settlement != open {
			return settlement, nil
		}
		var won bool
		if r, won, err = store.Swap(ctx, w); won {
			return Settled, nil
		}
	}
	return 0, err
}
