package kv

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpLastCommit returns the Mark of the last batch that the server itself has committed, once any
// commit that is under way has ended. It needs no database.
var OpLastCommit = rpc.Op[struct{}, Mark](46)

// A Mark is a point in a shard's history: a generation, one start of its database, and the shard's time in a batch.
type Mark struct {
	Generation uint64 `cbor:",omitempty"`
	// Clock is 0 if the server knows of no commit.
	Clock uint64
	Time  time.Duration
}

// CallRoll returns the last commit of each server, or the zero Mark for one that has not answered when ctx ends.
func (c *Client) CallRoll(ctx context.Context, servers []string) []Mark {
	marks := make([]Mark, len(servers))
	var asking sync.WaitGroup
	for i, address := range servers {
		asking.Go(func() {
			for a := (attempts{ctx: ctx, closed: c.ctx}); ; {
				mark, err := callServer(ctx, c, address, OpLastCommit)
				if err == nil {
					marks[i] = mark
				}
				if err == nil || a.pause(err) != nil {
					return
				}
			}
		})
	}
	asking.Wait()
	return marks
}
