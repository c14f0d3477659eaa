package kv

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpLastCommit returns the Mark of the last batch that the server itself has committed, once any
// commit that is under way has ended. It needs no database. A server that last saw another shard's rows refuses it.
var OpLastCommit = rpc.Op[struct{}, Mark](46)

// A Mark is a point in a shard's history: a generation, one start of its database, and the shard's time in a batch.
type Mark struct {
	// Shard is Unnamed while the rows have a format that a server of v0.6.0 may write.
	Shard      ShardID `cbor:",omitempty"`
	Generation uint64  `cbor:",omitempty"`
	// Clock is 0 if the server knows of no commit.
	Clock uint64
	Time  time.Duration
}

// CallRoll returns the last commit of each server of a shard, or the zero Mark for one that has not answered when ctx ends.
func (c *Client) CallRoll(ctx context.Context, shard ShardID, servers []string) []Mark {
	marks, _ := fanout.All(servers, func(address string) (Mark, error) {
		for a := (attempts{ctx: ctx, closed: c.ctx}); ; {
			if mark, err := c.lastCommit(ctx, shard, address); err == nil {
				return mark, nil
			} else if a.pause(err) != nil {
				return Mark{}, err
			}
		}
	})
	return marks
}

func (c *Client) lastCommit(ctx context.Context, shard ShardID, address string) (Mark, error) {
	conn, err := c.pool.GetFor(ctx, address, uint64(shard))
	if err != nil {
		return Mark{}, err
	}
	mark, err := OpLastCommit.Call(ctx, conn, struct{}{})
	if errors.Is(err, outcome.ErrRefused) && ctx.Err() == nil {
		conn.Close() // The next one looks the name up again.
	}
	return mark, err
}
