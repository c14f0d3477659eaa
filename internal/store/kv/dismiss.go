package kv

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
)

// Dismissal returns the request that dismisses a holder at one shard. A shard refuses the writes of a
// holder that has a session. This write never wins, and as a later try it leaves a session behind, on any
// shard and whatever its key. Unlike other sessions, that one never expires.
func Dismissal(holder uint64) *Request {
	return &Request{
		Ticket: Ticket{Client: holder, Sequence: 1, Settled: 1, Try: 1},
		Write:  Write{Key: Key{Space: nowhere}, If: 1, Delete: true},
	}
}

// nowhere is a space with no records.
const nowhere = "/nothing"

// Dismisses reports whether r is a Dismissal, and not a holder's question about one.
func (r *Request) Dismisses() bool { return r.Key.Space == nowhere && r.Holder == 0 }

// mostChecked bounds the holders that a client remembers to have checked.
const mostChecked = 1024

// checkedHolders holds each holder that was found not to be dismissed once a shard had been added.
type checkedHolders struct {
	mu    sync.Mutex
	known map[holderAt]bool
}

type holderAt struct {
	holder uint64
	link   *link
}

func (c *checkedHolders) has(h holderAt) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.known[h]
}

func (c *checkedHolders) add(h holderAt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) >= mostChecked {
		c.known = map[holderAt]bool{}
	}
	c.known[h] = true
}

// checkHolder comes before a holder's write to a shard. That shard has not heard of the dismissals from before
// it was added, but the first shard has heard of all. So the first is asked once, by a write that cannot win.
func (c *Client) checkHolder(a *attempts, holder uint64, to *link) error {
	if holder == 0 || to.shard == 0 || c.checked.has(holderAt{holder, to}) {
		return nil
	}
	probe := Dismissal(holder).Write
	probe.Holder = holder
	answer, err := c.routes.Load().links[0].write(a, &Request{Write: probe})
	switch {
	case err != nil:
		return outcome.Refused("%s", err.Error())
	case answer.Status == Dismissed:
		return ErrDismissed
	}
	c.checked.add(holderAt{holder, to})
	return nil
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
