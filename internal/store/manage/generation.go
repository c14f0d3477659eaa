package manage

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A shard goes back in time only by a command that the managers log. One that finds that it has gone
// back stops, and serves again only in a new generation of the store, which every other shard has
// entered first. Nothing that vouches for a write outlasts its generation:
//
//   - The generation's number is a new version floor, so no process that may remember a lost write can write again.
//   - Each record with a TrimAfter, as the ledger's have, is trimmed and has a new revision.
//   - A write that is in doubt is Outdated.
//   - A step of a move is void.

// OpBegin puts a shard in a generation, and reports whether it serves. It is harmless to repeat.
var OpBegin = rpc.Op[kv.Generation, bool](47)

// Begin puts the given shards in a generation. Those that have stopped come last, so that none
// of them serves while another shard may still replay the answer to a write that it has lost.
// It fails at a stopped shard for which mayResume is false.
func (c *Client) Begin(ctx context.Context, next kv.Generation, shards []int, mayResume func(shard int) bool) error {
	var stopped []int
	for _, shard := range shards {
		serves, err := kv.CallShard(ctx, c.Client, shard, OpBegin, next)
		if err != nil {
			return err
		}
		if !serves && !mayResume(shard) {
			return fmt.Errorf("shard %d has just stopped; %s", shard+1, AfterStop)
		}
		if !serves {
			stopped = append(stopped, shard)
		}
	}
	next.Resume = true
	for _, shard := range stopped {
		serves, err := kv.CallShard(ctx, c.Client, shard, OpBegin, next)
		if err != nil {
			return err
		}
		if !serves {
			return fmt.Errorf("shard %d has gone back again meanwhile; see `placewell status`", shard+1)
		}
	}
	return nil
}

// AfterStop tells an operator what can be done about a shard that has stopped.
const AfterStop = "if its present rows are the ones to keep, run `placewell shard resume --accept-data-loss`"

// KeepToGeneration notes the store's generation. It returns a function that fails unless every shard still serves in that one.
func (c *Client) KeepToGeneration(ctx context.Context) (check func(context.Context) error, _ error) {
	first, err := c.generation(ctx)
	return func(ctx context.Context) error {
		now, err := c.generation(ctx)
		if err == nil && now != first {
			return kv.ErrOtherGeneration
		}
		return err
	}, err
}

func (c *Client) generation(ctx context.Context) (latest uint64, _ error) {
	m := c.Map()
	if m == nil {
		return 0, kv.ErrNoShards
	}
	topology := awaitAnswers(ctx, m, c.Inspector(ctx))
	for _, problem := range []string{topology.Fault(), topology.Silence()} {
		if problem != "" {
			return 0, errors.New(problem)
		}
	}
	for _, in := range topology.Shards {
		latest = max(latest, in.Settings.Generation)
	}
	return latest, nil
}
