package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// Probe checks that the servers are running and together form one unused shard.
func (c *Client) Probe(ctx context.Context, servers []string) error {
	if _, err := (*kv.Map)(nil).Add(servers); err != nil {
		return err
	}
	var database string
	for i, address := range servers {
		d, err := repeatIfUnknown(func() (kv.Description, error) { return c.Describe(ctx, address) })
		if i == 0 {
			database = d.Database
		}
		switch {
		case err != nil:
			return err
		case d.Used:
			return fmt.Errorf("%w: %s already holds a shard", kv.ErrBadMap, address)
		case d.Database != database:
			return fmt.Errorf("%w: %s and %s do not use the same database", kv.ErrBadMap, servers[0], address)
		case len(d.Replicas) > 0 && !kv.SameServers(d.Replicas, servers):
			return fmt.Errorf("%w: %s was started with the replicas %v, not %v", kv.ErrBadMap, address, d.Replicas, servers)
		}
	}
	return nil
}

// Install gives m to its shards, sets up the one being added, and returns when
// each owns what m says. The shards move the records among themselves and go on
// if the caller dies. After an error, call it again.
func (c *Client) Install(ctx context.Context, m *kv.Map) error {
	if err := m.Validate(); err != nil {
		return err
	}
	c.SetMap(m)
	shards, err := c.shardsOf(m)
	if err != nil {
		return err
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
		format = kv.RowFormat
	}
	for {
		settled := true
		// The newest goes first: no shard gives up a slot until it can take it.
		for _, i := range slices.Backward(m.Present()) {
			has, err := kv.Call(ctx, shards[i], kv.OpConfigure, kv.Settings{Map: m, Index: i, Format: format})
			if err != nil {
				return err
			}
			settled = settled && has.Settled
		}
		if settled {
			return nil
		}
		if !sleep.For(ctx, kv.RetryPause) {
			return ctx.Err()
		}
	}
}

// SetUpNewest is the first step of Install, for a moving map that the client has. No record moves until the rest.
func (c *Client) SetUpNewest(ctx context.Context, m *kv.Map) error {
	newest := len(m.Shards) - 1
	if err := c.found(ctx, m.Shards[newest]); err != nil {
		return err
	}
	return c.Configure(ctx, kv.Settings{Map: m, Index: newest})
}

// shardsOf returns the shards that may be given m. An empty shard takes any map that adds it, even one of another store.
func (c *Client) shardsOf(m *kv.Map) ([]kv.Shard, error) {
	switch latest, shards := c.EveryShard(); {
	case latest.Store() != m.Store():
		return nil, fmt.Errorf("%w: a later map is of another store", kv.ErrBadMap)
	case len(shards) < m.Size():
		return nil, fmt.Errorf("%w: a later map has fewer shards", kv.ErrBadMap)
	default:
		return shards, nil
	}
}

func (c *Client) found(ctx context.Context, servers []string) (err error) {
	for _, address := range servers {
		_, err = repeatIfUnknown(func() (struct{}, error) {
			return kv.CallServer(ctx, c.Client, address, kv.OpFound, kv.Founding{Servers: servers})
		})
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
	return c.configureAll(ctx, kv.Settings{Floor: version})
}

// Fence returns nil once every shard whose rows have FencingFormat refuses the writes of one version.
func (c *Client) Fence(ctx context.Context, version uint64) error {
	return c.configureAll(ctx, kv.Settings{Fence: version})
}

func (c *Client) configureAll(ctx context.Context, want kv.Settings) error {
	for {
		asked, present := c.Shards()
		var group errgroup.Group
		for _, shard := range present {
			group.Go(func() error {
				has, err := kv.Call(ctx, shard, kv.OpConfigure, want)
				c.SetMap(has.Map)
				return err
			})
		}
		if err := group.Wait(); err != nil || c.Map().Size() == asked.Size() {
			return err
		}
	}
}
