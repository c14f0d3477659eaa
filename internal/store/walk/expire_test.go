package walk

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A tendedStore notes when each space was first tended. The pages of one take an hour.
type tendedStore struct {
	kv.Store
	mu    sync.Mutex
	first map[string]time.Time
}

func (s *tendedStore) Tend(ctx context.Context, chore kv.Chore) (kv.Page, error) {
	space := chore.Page.Next.From.Space
	s.mu.Lock()
	if _, seen := s.first[space]; !seen && !kv.IsIndex(space) {
		s.first[space] = time.Now()
	}
	s.mu.Unlock()
	if space == "table0" && !sleep.For(ctx, time.Hour) {
		return kv.Page{}, ctx.Err()
	}
	return s.Store.Tend(ctx, chore)
}

func TestTheExpiriesOfManyTablesBeginInTurnAndPassALargeOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tables = 20
		store, keepFor := &tendedStore{Store: memory.New(), first: map[string]time.Time{}}, map[string]time.Duration{}
		for i := range tables {
			keepFor[fmt.Sprint("table", i)] = 24 * time.Hour
		}
		stop := StartExpiries(store, keepFor)
		time.Sleep(time.Minute)
		stop()
		starts := map[time.Time]bool{}
		for _, at := range store.first {
			starts[at] = true
		}
		if len(starts) != tables {
			t.Errorf("%d of %d tables were tended, and they began at %d different times", len(store.first), tables, len(starts))
		}
	})
}
