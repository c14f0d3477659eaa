package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// inspectFor is how long a shard has to describe itself.
const inspectFor = 2 * time.Second

var (
	// OpInspect is answered by any server, and in full by one that serves.
	OpInspect = rpc.Op[struct{}, Inspection](30)
	// OpReseal replaces the shard's seal, and reports whether it is now the one asked for.
	OpReseal = rpc.Op[Reseal, bool](31)
	// OpHold empties a shard that no client has written to, or sets up an empty one
	// as a given shard of a given map. It then serves nobody, and takes a backup's pages.
	OpHold = rpc.Op[Settings, Status](32)
	// OpClaim makes a shard serve every slot that its map gives it, without the rows of a
	// move that has not ended. The request lists those that other shards have yet to give it.
	OpClaim = rpc.Op[[]Span, struct{}](33)
)

// Inspection is a shard's own account of itself.
type Inspection struct {
	// Empty means that its servers run and hold no shard.
	Empty bool
	// Removed means that it has left the store, and was not asked.
	Removed bool `cbor:"-"`
	// Problem says why it gave no account.
	Problem string
	// Leader names the member of an embedded shard that serves, or that may.
	Leader string

	// The rest is set only if it serves, and then Settings has a Map.
	Settings Settings
	// Members are the present replicas of an embedded shard.
	Members []string
	// Forwarded means that followers have lately forwarded calls to it.
	Forwarded bool
	// Used means that clients have written records that it holds.
	Used bool
	// Held means that a restore has begun and not ended.
	Held bool
	// Lacking means that it does not own every slot that its map gives it.
	Lacking bool
	// Stopped means that it has gone back in time, and serves nothing until a new Generation begins.
	// Its encoded name is the one that v0.8.0 reads.
	Stopped bool `cbor:"Unconfirmed,omitempty"`
	// Rewound means that a recovery does not explain why it has stopped, so nobody may have accepted its loss.
	Rewound bool `cbor:",omitempty"`
	// Mark is where its rows stand, if they keep their history.
	Mark Mark `cbor:",omitzero"`
	// Doubtful means that the server needs a Verdict on the rows. Restarted means that it has trusted none since it started.
	Doubtful, Restarted bool `cbor:",omitempty"`
	// Database is the engine.Reading.Database of the server that gave the account.
	Database uint64 `cbor:",omitempty"`
	// Cluster and Start are those of its engine.Reading. A server of an empty shard gives them too.
	Cluster, Start uint64 `cbor:",omitempty"`
	// Unrecorded means that the database is a former standby which the rows do not name as synchronous.
	// Nameless means that its synchronous standby has no name that the rows could record.
	Unrecorded, Nameless bool `cbor:",omitempty"`
	// Split names two servers that use different databases, and Unheard one that did not show its own.
	Split, Unheard string `cbor:"-"`
	// Keeps lists the slots that it owns or is giving up.
	Keeps []Span
	// Seal is a note that the managers keep in the shard's log. It goes back in time
	// with the shard's records, and a restore removes it.
	Seal []byte
	// Restore says how far its latest restore has come.
	Restore RestoreMark `cbor:",omitzero"`
	// Backup says how far its continuous backup has come.
	Backup BackupProgress `cbor:",omitzero"`
	// Extent is what the leader last found in the backup's target, if it has looked.
	Extent *BackupExtent `cbor:",omitempty"`

	server string // that gave the account
}

// Answered reports whether the shard is set up and gave its account.
func (in Inspection) Answered() bool { return in.Settings.Map != nil }

// Reseal replaces the seal From by To.
type Reseal struct{ From, To []byte }

// Inspect asks some servers for the account of whichever shard they hold.
func (c *Client) Inspect(ctx context.Context, servers []string) Inspection {
	return c.inspect(ctx, Unnamed, servers)
}

// An Inspector returns the account of a shard, whose map lists the given servers.
// It gives another shard's only if none of them leads to the one that is wanted.
type Inspector func(want ShardID, servers []string) Inspection

// Inspector returns an Inspector that asks the servers. They need not be in the client's map.
func (c *Client) Inspector(ctx context.Context) Inspector {
	return func(want ShardID, servers []string) Inspection { return c.inspect(ctx, want, servers) }
}

// inspect follows the servers to a leader that is not among them.
func (c *Client) inspect(ctx context.Context, want ShardID, servers []string) Inspection {
	ctx, cancel := context.WithTimeout(ctx, inspectFor)
	defer cancel()
	replies := make(chan Inspection, 2*MaxServers)
	forwarded := make(chan Inspection)
	var asked []string
	ask := func(address string) {
		if address == "" || slices.Contains(asked, address) || len(asked) == cap(replies) {
			return
		}
		asked = append(asked, address)
		go func() {
			var reply Inspection
			conn, err := c.pool.GetFor(ctx, address, uint64(cmp.Or(want, ServerOnly)))
			if err == nil {
				reply, err = OpInspect.Call(ctx, conn, struct{}{})
			}
			switch {
			case err != nil:
				reply = Inspection{Problem: fmt.Sprintf("store server %s: %v", address, err)}
			case want != Unnamed && reply.holder().check(want, servers) != nil:
				conn.Close() // The next one looks the name up again.
			case !reply.Answered() && reply.Leader != "":
				go inspectThrough(ctx, conn, forwarded)
			}
			reply.server = address
			replies <- reply
		}()
	}
	for _, address := range servers {
		ask(address)
	}
	found := Inspection{Empty: true}
	var stranger Inspection
	for heard := 0; heard < len(asked); {
		var reply Inspection
		select {
		case reply = <-replies:
			heard++
		case reply = <-forwarded:
		}
		switch wrong := reply.holder().check(want, servers); {
		case want != Unnamed && wrong != nil:
			found = Inspection{Problem: wrong.Error()}
			if reply.Answered() {
				stranger = reply
			}
		case reply.Answered(), reply.Empty && reply.Members != nil:
			return c.compare(ctx, reply, slices.DeleteFunc(asked, func(address string) bool { return address == reply.server }))
		case !reply.Empty:
			ask(reply.Leader)
			found = Inspection{Problem: reply.Problem}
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
func inspectThrough(ctx context.Context, follower *rpc.Conn, account chan<- Inspection) {
	if !sleep.For(ctx, forwardAfter) {
		return
	}
	if reply, err := Forwarded(OpInspect).Call(ctx, follower, struct{}{}); err == nil && reply.Answered() {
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
	replaced, err := callShard(ctx, c, shard, OpReseal, Reseal{From: from, To: to})
	if err == nil && !replaced {
		err = fmt.Errorf("store shard %d: %w", shard+1, ErrSealBroken)
	}
	return err
}

// Configure raises the settings of the shard want.Index of the client's map.
func (c *Client) Configure(ctx context.Context, want Settings) error {
	_, err := callShard(ctx, c, want.Index, OpConfigure, want)
	return err
}

// Claim makes a shard of the client's map serve every slot that is meant for it,
// apart from those that others keep. The records that it lacks are given up for lost.
func (c *Client) Claim(ctx context.Context, shard int, kept ...Span) error {
	_, err := callShard(ctx, c, shard, OpClaim, kept)
	return err
}

// Hold sets up or empties an unused shard of the client's map, and voids any restore of it.
func (c *Client) Hold(ctx context.Context, shard int) error {
	m := &c.routes.Load().Map
	if err := c.found(ctx, m.Shards[shard]); err != nil {
		return err
	}
	status, err := callShard(ctx, c, shard, OpHold, Settings{Map: m, Index: shard})
	if err != nil {
		return err
	}
	return status.Err()
}

func callShard[Req, Resp any](ctx context.Context, c *Client, shard int, op rpc.Op[Req, Resp], request Req) (reply Resp, err error) {
	links := c.routes.Load().links
	if shard >= len(links) {
		return reply, fmt.Errorf("%w: it has no shard %d", ErrBadMap, shard+1)
	}
	return repeat(ctx, links[shard], op, request)
}
