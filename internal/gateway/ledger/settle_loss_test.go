package ledger

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// renumberingStore gives a record a new revision just after it is read, as another shard's loss does.
type renumberingStore struct{ kv.Store }

func (s renumberingStore) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	r, err := s.Store.Get(ctx, key)
	if err == nil {
		_, _, err = s.Swap(ctx, kv.Write{Key: key, If: r.Revision, Value: r.Value})
	}
	return r, err
}

func TestASettlementThatMeetsALossStoresNoAnswer(t *testing.T) {
	ctx, store := t.Context(), kv.NewMemory()
	book := New(store, Retention{})
	defer book.Close()
	attempt, _, err := book.Claim(ctx, Key("", "k"), Fingerprint{}, time.Hour)
	must.Pass(t, err)
	must.Pass(t, book.Settle(attempt, 1, []byte{1, 2}))
	var wrong error
	if got, err := SettleLater(ctx, renumberingStore{store}, attempt.Token(), 1, []byte{1, 0}); err == nil && got == Settled {
		wrong = errors.New("an answer was stored for work that may have been lost")
	}
	knownbug.Expect(t, "settle-stores-answer-after-loss", wrong)
}
