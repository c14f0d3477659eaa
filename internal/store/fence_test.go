package store_test

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestAnAddedShardTakesTheFencesOverWithItsSlots(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.raiseFormat()
	must.Pass(t, c.manager.Fence(t.Context(), 2))
	c.addShard(1, "")
	s := c.store()
	for i := range 16 {
		key := kv.Key{Space: "fence", Name: fmt.Sprint(i)}
		_, _, err := s.Swap(t.Context(), kv.Write{Key: key, Version: 2})
		wantRefusal(t, err, kv.ErrFenced)
		swap(t, s, kv.Write{Key: key, Version: 1}, true)
	}
}
