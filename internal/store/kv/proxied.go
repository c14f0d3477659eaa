package kv

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// A link that has directAfter replies within a second leaves the proxy for good. It is
// then too busy to save packets by sharing the node's, and would only pay for the hop.
const directAfter = 100

// proxyTimeouts bounds the wait for a node that is paused.
var proxyTimeouts = rpc.Patience{GiveUp: time.Second}

// A proxy is a process's way to the client of its node.
type proxy struct {
	address string
	pool    *rpc.Pool
}

// UseProxy has the client reach each shard through the node that serves at address, for as
// long as it sends that shard little and the node answers. It must precede SetMap.
func (c *Client) UseProxy(address string) {
	c.proxy = &proxy{address, rpc.NewPool(c.dialer, rpc.Target{Service: proxyService, Patience: proxyTimeouts})}
}

// askProxy returns once the search has ended, or the link must connect by itself.
func (s *search) askProxy() {
	a := attempts{ctx: s.ctx, closed: s.ctx}
	for failed := false; !s.direct.Load(); {
		conn, r, err := s.client.proxy.resolve(s.client.ctx, destination{Generation: s.generation, Shard: s.shard})
		switch {
		case err != nil:
			// One failure proves little, since a starting version is itself stopped for long spells.
			s.direct.CompareAndSwap(false, failed)
			failed = true
		case r.Problem == "":
			s.adopt(&path{conn: conn, prefix: r.Destination.append(nil), description: r.Description})
			return
		default:
			s.noteProblem(errors.New(r.Problem))
			if a.pause(errNoPath) != nil {
				return
			}
		}
	}
}

func (p *proxy) resolve(ctx context.Context, d destination) (conn *rpc.Conn, r resolution, err error) {
	ctx, cancel := context.WithTimeout(ctx, resolveFor+proxyTimeouts.GiveUp)
	defer cancel()
	if conn, err = p.pool.Get(ctx, p.address); err == nil {
		r, err = opResolve.Call(ctx, conn, d)
	}
	return conn, r, err
}

// countProxied is called now and then while a link with operations uses the proxy.
func (l *link) countProxied() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now, replies := time.Now(), l.replies.Load(); now.Sub(l.countedFrom) > time.Second {
		l.countedFrom, l.countedBefore = now, replies
	} else if replies-l.countedBefore >= directAfter {
		l.direct.Store(true)
	}
}
