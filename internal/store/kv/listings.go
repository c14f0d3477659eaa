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
	a := c.newAttempts(ctx)
	return c.atOwner(&a, from.Slot, func(l *link, epoch uint64) (Answer, error) {
		from.Epoch = epoch
		return l.ask(&a, OpList, &from.Instant, from.Append)
	})
}
