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
	if conn.Release() == release.Previous {
		if _, err := OpInspect.Call(ctx, conn, struct{}{}); OpInspect.LackedBy(err) {
			return release.Retired, nil
		}
	}
	return conn.Release(), nil
}
