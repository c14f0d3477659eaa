package fleet

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestANodeIsWarnedOfLostWritesAndKeepsItsOrders(t *testing.T) {
	inBubble(t, []string{"a", "b"}, func(f fixture) {
		l, said, last := f.Connect(), status("a", 1), uint64(0)
		warn := func(lost ...kv.ShardID) (got control.Orders) {
			must.Pass(f.T, l.Tell(said))
			f.Snapshot().Nodes[0].Warn(lost)
			ctx, cancel := context.WithTimeout(f.Context(), time.Second)
			defer cancel()
			if encoded, err := l.Watch(ctx, last); err == nil {
				must.Pass(f.T, cbor.Unmarshal(encoded, &got))
				last = got.Sequence
			}
			return got
		}
		for _, lost := range [][]kv.ShardID{{1}, {1, 2}} {
			if got := warn(lost...); !got.Warning || !slices.Equal(got.LostWrites, lost) {
				f.Fatalf("a node with no orders from this leader got %+v", got)
			}
		}
		if got := warn(1, 2); got.Sequence != 0 {
			f.Fatalf("the warning was repeated: %+v", got)
		}
		f.Snapshot().Nodes[0].Order(control.Orders{Closed: true})
		if got := warn(3); got.Warning || !got.Closed || len(got.LostWrites) != 1 {
			f.Fatalf("a node with orders got %+v", got)
		}
	})
}
