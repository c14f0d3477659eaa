package manage

import (
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A copy of a database holds the same shard as its original, and each server of a PostgreSQL shard has
// its own connection string. So one server's word is never taken for the shard's.

// othersWithin is how long an inspection of a shard that serves waits for the rest of its servers.
const othersWithin = 200 * time.Millisecond

// OpReconnect has a PostgreSQL server open new connections, to whichever database its connection string now leads to.
var OpReconnect = rpc.Op[struct{}, struct{}](203)

// Reconnect calls OpReconnect at each server of a topology's PostgreSQL shards, and reports whether it has any.
// A server that misses the call shows another database than the rest, or none.
func (c *Client) Reconnect(ctx context.Context, t *Topology) bool {
	ctx, cancel := context.WithTimeout(ctx, inspectFor)
	defer cancel()
	var servers []string
	for i, in := range t.Shards {
		if in.Database != 0 {
			servers = append(servers, t.Map.Shards[i]...)
		}
	}
	fanout.All(servers, func(address string) (struct{}, error) {
		return kv.CallServer(ctx, c.Client, address, OpReconnect, struct{}{})
	})
	return servers != nil
}

// accounts returns, by address, the account of each server that can read the shard's rows now.
func (c *Client) accounts(ctx context.Context, shard kv.ShardID, servers []string) map[string]kv.Inspection {
	return fanout.Answers(servers, func(address string) (in kv.Inspection, _ error) {
		conn, err := c.Pool().GetFor(ctx, address, uint64(shard))
		if err == nil {
			in, err = OpInspect.Call(ctx, conn, struct{}{})
		}
		if err == nil && in.Settings.ID() != shard {
			err = fmt.Errorf("it does not hold %v", shard)
		}
		return in, err
	})
}

// usesOtherThan is false for an account that names no database.
func usesOtherThan(in kv.Inspection, database uint64) bool {
	return in.Database != 0 && in.Database != database
}

// compare completes the account that one of a shard's servers gave with those of the others.
// If they use different databases, it prefers an account from one that has not stopped.
func (c *Client) compare(ctx context.Context, first kv.Inspection, others []string) kv.Inspection {
	if first.Database == 0 {
		return first
	}
	if !first.Stopped {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, othersWithin)
		defer cancel()
	}
	found, accounts := first, c.accounts(ctx, first.Settings.ID(), others)
	var split, unheard string
	for _, address := range others {
		switch in, heard := accounts[address]; {
		case !heard:
			unheard = address
		case usesOtherThan(in, first.Database):
			split = fmt.Sprintf("%s and %s", min(first.Server, address), max(first.Server, address))
			if found.Stopped {
				found = in
			}
		case found.Doubtful && !in.Doubtful:
			found = in
		}
	}
	found.Split, found.Unheard = split, unheard
	return found
}

// divided names a PostgreSQL shard whose servers are not known to share one database, where that matters, or returns "".
func (t *Topology) divided() string {
	for i, in := range t.Shards {
		switch {
		case in.Split != "":
			return fmt.Sprintf("%s is divided: its servers %s use different databases, and only the writes in one can be kept; "+
				"give every server the connection string of that one", t.Name(i), in.Split)
		case in.Stopped && in.Unheard != "":
			return fmt.Sprintf("%s has gone back in time, but its server %s does not show which database it uses; "+
				"start that server on the same database as the others, or `placewell replace` it, and then, %s", t.Name(i), in.Unheard, AfterStop)
		}
	}
	return ""
}
