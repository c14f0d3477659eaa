package table_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A wiredStore keeps the last write as a server would have parsed it.
type wiredStore struct {
	kv.Store
	last kv.Request
}

func (s *wiredStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	sent := kv.Request{Write: w, Instant: 1}
	if err := s.last.Parse(sent.Append(nil)); err != nil {
		return kv.Record{}, false, err
	}
	return s.Store.Swap(ctx, w)
}

func TestAWriteTellsTheStoreHowLongItsUpdatesTake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const work = 60 * time.Millisecond
		store := &wiredStore{Store: memory.New()}
		must.Have(blue.Update(process(t, table.Config{Store: store}), "slow", func(n *int, _ bool) error {
			time.Sleep(work)
			return increment(n, true)
		}))(t)
		if store.last.Work != work {
			t.Errorf("the store was told of %v, want %v", store.last.Work, work)
		}
	})
}
