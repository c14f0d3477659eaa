package admin

import (
	"context"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpVouch ends the wait of the shards that have restarted while machines are silent; see kv.Verdict.
var OpVouch = rpc.Op[struct{}, struct{}](200)

// Vouch calls OpVouch.
func (c *Client) Vouch(ctx context.Context) error {
	return sendUpgraded(ctx, c, "vouching for a shard", OpVouch, struct{}{})
}
