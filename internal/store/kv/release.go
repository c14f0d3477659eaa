package kv

import (
	"context"

	"github.com/placewell/placewell/internal/base/release"
)

// Release asks which release a server runs.
func (c *Client) Release(ctx context.Context, address string) (release.Number, error) {
	conn, err := c.pool.Get(ctx, address)
	if err != nil {
		return 0, err
	}
	return conn.Release(), nil
}
