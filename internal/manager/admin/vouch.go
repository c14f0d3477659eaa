package admin

import (
	"context"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpVouch is the operator's word that the shards which wait for it have lost no write.
var OpVouch = rpc.Op[struct{}, struct{}](200)

// Vouch calls OpVouch.
func (c *Client) Vouch(ctx context.Context) error {
	return sendUpgraded(ctx, c, "vouching for a shard", OpVouch, struct{}{})
}
