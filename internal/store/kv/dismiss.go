package kv

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
)

// Dismissal returns the request that dismisses a holder at one shard. A shard refuses the writes of a
// holder that has a session. This write never wins, and as a later try it leaves a session behind, on any
// shard and whatever its key. So a dismissal lasts as long as the memory of a client's writes does.
func Dismissal(holder uint64) *Request {
	return &Request{
		Ticket: Ticket{Client: holder, Sequence: 1, Settled: 1, Try: 1},
		Write:  Write{Key: Key{Space: "/nothing"}, If: 1, Delete: true},
	}
}

// Dismiss implements Store.
func (c *Client) Dismiss(ctx context.Context, holder uint64) error {
	for {
		links := c.routes.Load().links
		if len(links) == 0 {
			return outcome.Refused("store: %w", errNoShards)
		}
		var group errgroup.Group
		for _, l := range links {
			group.Go(func() error {
				a := c.newAttempts(ctx)
				return l.do(&a, func(p *path) error {
					answer, err := exchange(ctx, p, OpSwap, 0, Dismissal(holder).Append)
					c.SetMap(answer.Map)
					return err
				})
			})
		}
		if err := group.Wait(); err != nil {
			return outcome.Unknown("%w", err)
		}
		if len(c.routes.Load().links) == len(links) {
			return nil
		}
	}
}
