package manage

import (
	"context"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpTransfer carries rows from one shard to another. It is harmless to repeat.
var OpTransfer = rpc.Op[kv.Transfer, kv.Progress](60)

// Transfer sends a page to the given shard of the client's map.
func (c *Client) Transfer(ctx context.Context, shard int, page kv.Transfer) (kv.Progress, error) {
	page.Instant = c.Instant()
	progress, err := kv.CallShard(ctx, c.Client, shard, OpTransfer, page)
	c.Witness(progress.Instant)
	return progress, err
}
