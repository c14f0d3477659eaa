package kv

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// These are the calls on which package manage builds the tools of operators, managers and servers.

// Pool returns the client's connections to servers.
func (c *Client) Pool() *rpc.Pool { return c.pool }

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

// CallServer asks one server about itself. The server refuses anything that is a shard's work.
func CallServer[Req, Resp any](ctx context.Context, c *Client, address string, op rpc.Op[Req, Resp], request Req) (reply Resp, err error) {
	reply, err = op.CallPooled(ctx, c.pool, address, request)
	if err != nil {
		err = fmt.Errorf("store server %s: %w", address, err)
	}
	return reply, err
}

// A Shard leads to whichever server serves one shard of a client's map. Once the client has
// the map of another store, calls to it fail. So work of several calls holds on to its Shards.
type Shard struct{ link *link }

// Shards returns the client's map, which is empty if it has none, and the shards that are present in it.
func (c *Client) Shards() (*Map, []Shard) {
	r := c.routes.Load()
	return &r.Map, shardsOf(r.present)
}

// EveryShard is Shards, with those that have been removed too, so that each is at its place in the map.
func (c *Client) EveryShard() (*Map, []Shard) {
	r := c.routes.Load()
	return &r.Map, shardsOf(r.links)
}

func shardsOf(links []*link) []Shard {
	shards := make([]Shard, len(links))
	for i, l := range links {
		shards[i] = Shard{l}
	}
	return shards
}

// Index returns the shard's place in the map.
func (s Shard) Index() int { return s.link.shard }

// Call runs an operation that is harmless to run twice, until the shard has answered it.
func Call[Req, Resp any](ctx context.Context, s Shard, op rpc.Op[Req, Resp], request Req) (Resp, error) {
	return repeat(ctx, s.link, op, request)
}

// CallShard is Call for a shard of the client's present map.
func CallShard[Req, Resp any](ctx context.Context, c *Client, shard int, op rpc.Op[Req, Resp], request Req) (reply Resp, err error) {
	links := c.routes.Load().links
	if shard >= len(links) {
		return reply, fmt.Errorf("%w: it has no shard %d", ErrBadMap, shard+1)
	}
	return repeat(ctx, links[shard], op, request)
}

// WithLeader tries use on a connection to the shard's leader itself, until that succeeds or the client gives up.
func (s Shard) WithLeader(ctx context.Context, use func(*rpc.Conn) error) error {
	return s.link.do(&attempts{ctx: ctx, closed: s.link.client.ctx}, func(p *path) error {
		if p.via != 0 {
			return errors.New("its leader cannot be reached from here")
		}
		return use(p.conn)
	})
}

// Retry tries until that succeeds, with the pauses and the patience of the client's own operations.
func (c *Client) Retry(ctx context.Context, try func() error) error {
	for a := (attempts{ctx: ctx, closed: c.ctx}); ; {
		err := try()
		if err == nil {
			return nil
		}
		if err := a.pause(err); err != nil {
			return err
		}
	}
}
