package kv

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A record that is trimmed with age, as the ledger's are, may vouch for writes in any shard.
// So a shard that has lost writes tells all the others. Each then trims those records at
// once and gives them new revisions, and whoever holds one sees that it was interrupted.
// Until all have been told, the shard serves no record.

var (
	// OpLoss tells a shard that another has lost writes, and returns its map. It is harmless to repeat.
	OpLoss = rpc.Op[Loss, Settings](34)
	// OpCheckLoss has a shard check its own history, and reports whether it has lost writes
	// that another has yet to be told of.
	OpCheckLoss = rpc.Op[LossCheck, bool](44)
)

// A LossCheck describes the client's map.
type LossCheck struct {
	Shards int
	// Moving means that the last of them is being added.
	Moving bool
}

// A Loss is one occasion on which a shard lost writes. Its ID is not zero.
type Loss struct {
	Shard int
	ID    uint64
}

// ReportLoss tells one shard of the client's map about a loss, and adopts that shard's map.
func (c *Client) ReportLoss(ctx context.Context, to int, loss Loss) error {
	has, err := callShard(ctx, c, to, OpLoss, loss)
	c.SetMap(has.Map)
	return err
}

// ReportLossToAll also tells the shards that the client learns of on the way, since the
// shard with the loss may have forgotten that they were added. It returns how many there are.
func (c *Client) ReportLossToAll(ctx context.Context, loss Loss) (told int, _ error) {
	for told < len(c.routes.Load().links) {
		var group errgroup.Group
		for known := len(c.routes.Load().links); told < known; told++ {
			to := told
			group.Go(func() error { return c.ReportLoss(ctx, to, loss) })
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
	}
	return told, nil
}

// AwaitLosses returns once every shard knows of all that any has lost so far, or ctx ends.
// It reports which.
func (c *Client) AwaitLosses(ctx context.Context) (known bool) {
	return awaitLosses(ctx, c.routes.Load().links, (*link).awaitLossTold) == nil
}

// AwaitSilentLosses is AwaitLosses for the shards whose rows may be replaced with no command, which
// are all that are not known to be embedded. It reports whether there were any, and so whether an
// earlier read may be out of date. It refuses unless each of them has given its word when ctx ends.
func (c *Client) AwaitSilentLosses(ctx context.Context) (asked bool, err error) {
	links := c.routes.Load().links
	if len(links) < 2 { // a lone shard's records go back in time together
		return false, nil
	}
	links = slices.DeleteFunc(slices.Clone(links), (*link).embedded)
	return len(links) > 0, awaitLosses(ctx, links, (*link).awaitLossUnlessEmbedded)
}

func awaitLosses(ctx context.Context, links []*link, await func(*link, context.Context) error) error {
	var asking errgroup.Group
	for _, l := range links {
		asking.Go(func() error { return await(l, ctx) })
	}
	return asking.Wait()
}

func (l *link) embedded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.history.hasReplica || l.history.described && l.history.database == ""
}

// awaitLossUnlessEmbedded also asks the servers of a shard that has yet to serve this client what they are.
// Any replica can say so, though its shard is being added or has no leader.
func (l *link) awaitLossUnlessEmbedded(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.mu.Lock()
	servers, described := l.servers, l.history.described
	l.mu.Unlock()
	for i := 0; i < len(servers) && !described; i++ {
		go func() {
			if d, err := l.client.Describe(ctx, servers[i]); err == nil && d.Database == "" {
				l.mu.Lock()
				l.history.hasReplica = true
				l.mu.Unlock()
				cancel()
			}
		}()
	}
	if err := l.awaitLossTold(ctx); err != nil && !l.embedded() {
		return err
	}
	return nil
}

// awaitLossTold does not take silence for an answer, since a shard may serve reads from rows that it has yet to check.
func (l *link) awaitLossTold(ctx context.Context) error {
	const pollEvery = 10 * time.Millisecond
	for {
		var untold bool
		err := l.do(&attempts{ctx: ctx, closed: l.client.ctx}, func(p *path) (err error) {
			r := l.client.routes.Load()
			untold, err = callOn(ctx, p, OpCheckLoss, LossCheck{Shards: len(r.links), Moving: r.Moving})
			return err
		})
		switch {
		case err != nil:
			return outcome.Refused("store shard %d may have lost writes, and has not said otherwise: %s", l.shard, err.Error())
		case !untold:
			return nil
		case !sleep.For(ctx, pollEvery):
			return outcome.Refused("store shard %d may have lost writes, and is waiting for another shard", l.shard)
		}
	}
}
