package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestEveryShardRefusesADismissedHolder(t *testing.T) {
	t.Parallel()
	const former, successor = 101, 103
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	paused, other := c.client(pki.Process), c.store()
	paused.SetMap(c.shards)
	writes := func(holder uint64, want error) {
		t.Helper()
		for i := range 20 {
			w := kv.Write{Key: kv.Key{Space: "t", Name: fmt.Sprint(i)}, Always: true, Holder: holder}
			if _, _, err := paused.Swap(t.Context(), w); !errors.Is(err, want) {
				t.Fatalf("write %d of holder %d gave %v, not %v", i, holder, err, want)
			}
		}
	}
	writes(former, nil)
	must.Pass(t, other.Dismiss(t.Context(), former))
	must.Pass(t, other.Dismiss(t.Context(), former))
	writes(former, kv.ErrDismissed)
	writes(successor, nil)
	writes(0, nil)

	c.addShard(1, "")
	paused.SetMap(c.shards)
	writes(former, kv.ErrDismissed)
	writes(successor, nil)
}
