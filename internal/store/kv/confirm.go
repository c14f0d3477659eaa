package kv

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// Confirm gives m to each server of a PostgreSQL shard that says that the shard awaits it after a loss.
// Inspect and Configure reach any one server, and one of v0.5.0 neither reports that wait nor ends it.
// A server that does not answer is left for the next call.
func (c *Client) Confirm(ctx context.Context, m *Map, shard int) error {
	var group errgroup.Group
	for _, address := range m.Shards[shard] {
		group.Go(func() error {
			if in, _ := callServer(ctx, c, address, OpInspect); !in.Unconfirmed || in.Held {
				return nil
			}
			conn, err := c.pool.GetFor(ctx, address, uint64(m.ID(shard)))
			if err == nil {
				_, err = OpConfigure.Call(ctx, conn, Settings{Map: m, Index: shard})
			}
			return err
		})
	}
	return group.Wait()
}
