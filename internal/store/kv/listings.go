package kv

import (
	"context"

	"github.com/placewell/placewell/internal/base/outcome"
)

// list reads one page.
func (c *Client) list(ctx context.Context, from Listing) (Answer, error) {
	select {
	case c.listings <- struct{}{}:
		defer func() { <-c.listings }()
	case <-ctx.Done():
		return Answer{}, outcome.Refused("store: waiting for other scans: %w", ctx.Err())
	}
	return c.run(ctx, &operation{listing: &from, op: OpList, slot: from.Slot})
}
