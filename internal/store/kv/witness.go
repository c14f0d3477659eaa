package kv

import (
	"context"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A database that starts from older files has nothing in it to say so, and the servers that
// knew better may be gone. So such a shard keeps another informed of how far it has come.

// OpWitness has a shard note another's progress. It returns the last Time that it
// heard under an earlier Clock, or 0. It is harmless to repeat.
var OpWitness = rpc.Op[Progress, uint64](45)

// Progress is a time, in milliseconds, that a shard has committed under one start of its database.
type Progress struct {
	Shard       int
	Clock, Time uint64
}

// TellWitness sends OpWitness to the first shard other than p's own.
func (c *Client) TellWitness(ctx context.Context, p Progress) (earlier uint64, err error) {
	witness := 0
	if p.Shard == 0 {
		witness = 1
	}
	links := c.routes.Load().links
	if witness >= len(links) {
		return 0, errNoShards
	}
	err = links[witness].do(&attempts{ctx: ctx, closed: c.ctx}, func(to *path) (err error) {
		if to.conn.Release() >= release.Current { // a server of v0.5.0 has witnessed nothing
			earlier, err = callOn(ctx, to, OpWitness, p)
		}
		return err
	})
	return earlier, err
}
