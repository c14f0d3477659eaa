package admin

import (
	"context"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpRearrange begins a Rearrangement unless the map has it already, and returns the map.
var OpRearrange = rpc.Op[Rearrangement, *kv.Map](60)

// A Rearrangement removes a shard, or moves some slots to one. Shards count from 0.
type Rearrangement struct {
	Shard  int
	Remove bool
	Slots  kv.Span
}

// Rearrange returns once the slots have moved. The store serves throughout.
func (c *Client) Rearrange(ctx context.Context, change Rearrangement) error {
	for layout := 0; ; {
		stores, err := call(ctx, c, OpStores, struct{}{})
		if err != nil || layout != 0 && stores.Layout() > layout {
			return err // Another operator's change has followed, and asking again might undo it.
		}
		stores, err = call(ctx, c, OpRearrange, change) // It fails if a shard is lost meanwhile.
		switch {
		case err != nil || !stores.Moving:
			return err
		case !sleep.For(ctx, askEvery):
			return ctx.Err()
		}
		layout = stores.Layout()
	}
}
