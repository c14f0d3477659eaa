package kv

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Probe checks that the servers are running and together form one unused shard.
func (c *Client) Probe(ctx context.Context, servers []string) error {
	if _, err := (*Map)(nil).Add(servers); err != nil {
		return err
	}
	var database string
	for i, address := range servers {
		d, err := repeatIfUnknown(func() (Description, error) { return c.Describe(ctx, address) })
		if i == 0 {
			database = d.Database
		}
		switch {
		case err != nil:
			return err
		case d.Used:
			return fmt.Errorf("%w: %s already holds a shard", ErrBadMap, address)
		case d.Database != database:
			return fmt.Errorf("%w: %s and %s do not use the same database", ErrBadMap, servers[0], address)
		case len(d.Replicas) > 0 && !SameServers(d.Replicas, servers):
			return fmt.Errorf("%w: %s was started with the replicas %v, not %v", ErrBadMap, address, d.Replicas, servers)
		}
	}
	return nil
}

// Describe asks whichever server is at an address what it is.
func (c *Client) Describe(ctx context.Context, address string) (d Description, err error) {
	anyone := target(ServerOnly, nil)
	anyone.ByName = false
	d, err = OpDescribe.CallOnce(ctx, c.dialer, address, anyone, struct{}{})
	if err != nil {
		err = fmt.Errorf("store server %s: %w", address, err)
	}
	return d, err
}

// callServer asks one server about itself. The server refuses anything that is a shard's work.
func callServer[Resp any](ctx context.Context, c *Client, address string, op rpc.Op[struct{}, Resp]) (Resp, error) {
	return callServerWith(ctx, c, address, op, struct{}{})
}

func callServerWith[Req, Resp any](ctx context.Context, c *Client, address string, op rpc.Op[Req, Resp], request Req) (reply Resp, err error) {
	reply, err = op.CallPooled(ctx, c.pool, address, request)
	if err != nil {
		err = fmt.Errorf("store server %s: %w", address, err)
	}
	return reply, err
}

// Install gives m to its shards, sets up the one being added, and returns when
// each owns what m says. The shards move the records among themselves and go on
// if the caller dies. After an error, call it again.
func (c *Client) Install(ctx context.Context, m *Map) error {
	if err := m.Validate(); err != nil {
		return err
	}
	c.SetMap(m)
	links := c.routes.Load().links
	if len(links) < len(m.Shards) {
		return fmt.Errorf("%w: a later map has fewer shards", ErrBadMap)
	}
	if m.Adding(len(m.Shards) - 1) {
		if err := c.found(ctx, m.Shards[len(m.Shards)-1]); err != nil {
			return err
		}
	}
	// Only shards of RowFormat move slots. A first shard has none to move, and is raised later.
	var format uint64
	if m.Layout() > 1 {
		if err := c.RequireRelease(ctx, m); err != nil {
			return err
		}
		format = RowFormat
	}
	for {
		settled := true
		// The newest goes first: no shard gives up a slot until it can take it.
		for _, i := range slices.Backward(m.Present()) {
			has, err := repeat(ctx, links[i], OpConfigure, Settings{Map: m, Index: i, Format: format})
			if err != nil {
				return err
			}
			settled = settled && has.Settled
		}
		if settled {
			return nil
		}
		if !sleep.For(ctx, maxPause) {
			return ctx.Err()
		}
	}
}

// SetUpNewest is the first step of Install, for a moving map that the client has. No record moves until the rest.
func (c *Client) SetUpNewest(ctx context.Context, m *Map) error {
	newest := len(m.Shards) - 1
	if err := c.found(ctx, m.Shards[newest]); err != nil {
		return err
	}
	return c.Configure(ctx, Settings{Map: m, Index: newest})
}

func (c *Client) found(ctx context.Context, servers []string) (err error) {
	for _, address := range servers {
		_, err = repeatIfUnknown(func() (struct{}, error) { return callServerWith(ctx, c, address, OpFound, Founding{servers}) })
		if err == nil {
			break
		}
	}
	return err
}

// repeatIfUnknown makes a call that is harmless to repeat, since a client gives up a connection at a short stall.
// A server that is down or paused ends it sooner, as a failed dial is a refusal.
func repeatIfUnknown[Resp any](call func() (Resp, error)) (reply Resp, err error) {
	const tries = 3
	for range tries {
		if reply, err = call(); !errors.Is(err, outcome.ErrUnknown) {
			break
		}
	}
	return reply, err
}

// RaiseFloor returns nil once every shard refuses writes from versions below the
// given one. A shard that is added later takes the floor over with its slots.
func (c *Client) RaiseFloor(ctx context.Context, version uint64) error {
	return c.configureAll(ctx, Settings{Floor: version})
}

// Fence returns nil once every shard whose rows have FencingFormat refuses the writes of one version.
func (c *Client) Fence(ctx context.Context, version uint64) error {
	return c.configureAll(ctx, Settings{Fence: version})
}

// FencingFormat is the first format of rows in which a shard can refuse a version above its floor.
const FencingFormat = 4

func (c *Client) configureAll(ctx context.Context, want Settings) error {
	for {
		r := c.routes.Load()
		var group errgroup.Group
		for _, l := range r.present {
			group.Go(func() error {
				has, err := repeat(ctx, l, OpConfigure, want)
				c.SetMap(has.Map)
				return err
			})
		}
		if err := group.Wait(); err != nil || len(c.routes.Load().links) == len(r.links) {
			return err
		}
	}
}
