package manage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// inspectFor is how long a shard has to describe itself.
const inspectFor = 2 * time.Second

var (
	// OpInspect is answered by any server, and in full by one that serves.
	OpInspect = rpc.Op[struct{}, kv.Inspection](30)
	// OpReseal replaces the shard's seal, and reports whether it is now the one asked for.
	OpReseal = rpc.Op[kv.Reseal, bool](31)
	// OpHold empties a shard that no client has written to, or sets up an empty one
	// as a given shard of a given map. It then serves nobody, and takes a backup's pages.
	OpHold = rpc.Op[kv.Settings, kv.Status](32)
	// OpClaim makes a shard serve every slot that its map gives it, without the rows of a
	// move that has not ended. The request lists those that other shards have yet to give it.
	OpClaim = rpc.Op[[]kv.Span, struct{}](33)
)

// Inspect asks some servers for the account of whichever shard they hold.
func (c *Client) Inspect(ctx context.Context, servers []string) kv.Inspection {
	return c.inspect(ctx, kv.Unnamed, servers)
}

// An Inspector returns the account of a shard, whose map lists the given servers.
// It gives another shard's only if none of them leads to the one that is wanted.
type Inspector func(want kv.ShardID, servers []string) kv.Inspection

// Inspector returns an Inspector that asks the servers. They need not be in the client's map.
func (c *Client) Inspector(ctx context.Context) Inspector {
	return func(want kv.ShardID, servers []string) kv.Inspection { return c.inspect(ctx, want, servers) }
}

// inspect follows the servers to a leader that is not among them.
func (c *Client) inspect(ctx context.Context, want kv.ShardID, servers []string) kv.Inspection {
	ctx, cancel := context.WithTimeout(ctx, inspectFor)
	defer cancel()
	replies := make(chan kv.Inspection, 2*kv.MaxServers)
	forwarded := make(chan kv.Inspection)
	var asked []string
	ask := func(address string) {
		if address == "" || slices.Contains(asked, address) || len(asked) == cap(replies) {
			return
		}
		asked = append(asked, address)
		go func() {
			var reply kv.Inspection
			conn, err := c.Pool().GetFor(ctx, address, uint64(cmp.Or(want, kv.ServerOnly)))
			if err == nil {
				reply, err = OpInspect.Call(ctx, conn, struct{}{})
			}
			switch {
			case err != nil:
				reply = kv.Inspection{Problem: fmt.Sprintf("store server %s: %v", address, err)}
			case want != kv.Unnamed && reply.Holder().Check(want, servers) != nil:
				conn.Close() // The next one looks the name up again.
			case !reply.Answered() && reply.Leader != "":
				go inspectThrough(ctx, conn, forwarded)
			}
			reply.Server = address
			replies <- reply
		}()
	}
	for _, address := range servers {
		ask(address)
	}
	found := kv.Inspection{Empty: true}
	var stranger kv.Inspection
	for heard := 0; heard < len(asked); {
		var reply kv.Inspection
		select {
		case reply = <-replies:
			heard++
		case reply = <-forwarded:
		}
		switch wrong := reply.Holder().Check(want, servers); {
		case want != kv.Unnamed && wrong != nil:
			found = kv.Inspection{Problem: wrong.Error()}
			if reply.Answered() {
				stranger = reply
			}
		case reply.Answered(), reply.Empty && reply.Members != nil:
			return c.compare(ctx, reply, slices.DeleteFunc(asked, func(address string) bool { return address == reply.Server }))
		case !reply.Empty:
			ask(reply.Leader)
			found = kv.Inspection{Problem: reply.Problem}
		case found.Empty:
			found.Cluster, found.Start = reply.Cluster, reply.Start
		}
	}
	if stranger.Answered() {
		return stranger
	}
	return found
}

// inspectThrough gives the leader's account as a follower gets it, unless ctx ends soon.
func inspectThrough(ctx context.Context, follower *rpc.Conn, account chan<- kv.Inspection) {
	if !sleep.For(ctx, kv.ForwardAfter) {
		return
	}
	if reply, err := kv.Forwarded(OpInspect).Call(ctx, follower, struct{}{}); err == nil && reply.Answered() {
		select {
		case account <- reply:
		case <-ctx.Done():
		}
	}
}

// ErrSealBroken marks a shard whose seal is not the one that was read.
var ErrSealBroken = errors.New("its records may have changed meanwhile")

// Reseal replaces the seal of a shard of the client's map.
func (c *Client) Reseal(ctx context.Context, shard int, from, to []byte) error {
	replaced, err := kv.CallShard(ctx, c.Client, shard, OpReseal, kv.Reseal{From: from, To: to})
	if err == nil && !replaced {
		err = fmt.Errorf("store shard %d: %w", shard+1, ErrSealBroken)
	}
	return err
}

// Configure raises the settings of the shard want.Index of the client's map.
func (c *Client) Configure(ctx context.Context, want kv.Settings) error {
	if want.Map == nil {
		_, err := kv.CallShard(ctx, c.Client, want.Index, kv.OpConfigure, want)
		return err
	}
	shards, err := c.shardsOf(want.Map)
	if err == nil {
		_, err = kv.Call(ctx, shards[want.Index], kv.OpConfigure, want)
	}
	return err
}

// Claim makes a shard of the client's map serve every slot that is meant for it,
// apart from those that others keep. The records that it lacks are given up for lost.
func (c *Client) Claim(ctx context.Context, shard int, kept ...kv.Span) error {
	_, err := kv.CallShard(ctx, c.Client, shard, OpClaim, kept)
	return err
}

// Hold sets up or empties an unused shard of the client's map, and voids any restore of it.
func (c *Client) Hold(ctx context.Context, shard int) error {
	m, shards := c.EveryShard()
	if err := c.found(ctx, m.Shards[shard]); err != nil {
		return err
	}
	status, err := kv.Call(ctx, shards[shard], OpHold, kv.Settings{Map: m, Index: shard})
	if err != nil {
		return err
	}
	return status.Err()
}
