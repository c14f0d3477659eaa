package ledger

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// An overtakenStore begins a generation just after a record is read, as another shard's loss does.
type overtakenStore struct{ *memory.Store }

func (s overtakenStore) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	r, err := s.Store.Get(ctx, key)
	if err == nil {
		_, _, err = s.Swap(ctx, kv.Write{Key: key, If: r.Revision, Value: r.Value})
	}
	return r, errors.Join(err, s.RaiseFloor(ctx, 2))
}

func TestASettlementThatMeetsALossStoresNoAnswer(t *testing.T) {
	ctx, store := t.Context(), memory.New()
	book := New(store, Retention{})
	defer book.Close()
	attempt, _, err := book.Claim(ctx, Key("", "k"), Fingerprint{}, time.Hour)
	must.Pass(t, err)
	must.Pass(t, book.Settle(attempt, 1, []byte{1, 2}))
	if got, err := SettleLater(ctx, overtakenStore{store}, attempt.Token(), 1, []byte{1, 0}); !errors.Is(err, kv.ErrFenced) {
		t.Errorf("settling work that may have been lost gave %v, %v", got, err)
	}
	if got, err := SettleLater(ctx, store, attempt.Token(), 3, []byte{1, 0}); got != Settled {
		t.Errorf("a version of the new generation gets %v, %v", got, err)
	}
}
