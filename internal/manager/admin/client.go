package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// DefaultPatience is how long a command goes on trying without an answer.
const DefaultPatience = 30 * time.Second

// askEvery is the pause before a question to the leader is repeated.
const askEvery = 100 * time.Millisecond

// Client gives commands to a cluster. It finds the leading manager, and follows
// a change of leader in the middle of a command. One that it cannot reach, it reaches through
// a follower. It is safe for concurrent use.
type Client struct {
	// Dialer holds an admin credential.
	Dialer   *rpc.Dialer
	Managers []string
	// SigningKey is needed only to found or restore the managers.
	SigningKey *pki.Authority
	// Remembered may be later than Managers. Only a bootstrap or a restore ignores it.
	Remembered Addresses
	// Patience replaces DefaultPatience.
	Patience time.Duration

	home     enrol.Home
	homeOnce sync.Once

	mu sync.Mutex
	// link keeps the leader's address after its connection has been dropped.
	link finder.Path
}

// Close drops the connection to the leader.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.link.Close()
}

// Status returns the state of the cluster.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call(ctx, c, OpStatus, struct{}{})
}

// Dashboard returns the document at a relative URL of the dashboard.
func (c *Client) Dashboard(ctx context.Context, reference string) (Document, error) {
	return call(ctx, c, OpDashboard, reference)
}

// History returns the latest rollouts, oldest first.
func (c *Client) History(ctx context.Context) ([]Rollout, error) {
	return call(ctx, c, OpHistory, struct{}{})
}

// Explain says why a module of the serving version is where it is.
func (c *Client) Explain(ctx context.Context, module string) (planner.Explanation, error) {
	return call(ctx, c, OpExplain, module)
}

// Freeze forbids, or allows again, every move but repairs and drains.
func (c *Client) Freeze(ctx context.Context, on bool) (Controls, error) {
	return call(ctx, c, OpControl, Control{Freeze: true, Undo: !on})
}

// KeepApart forbids, or allows again, two modules to share a process.
func (c *Client) KeepApart(ctx context.Context, a, b string, on bool) (Controls, error) {
	return call(ctx, c, OpControl, Control{Apart: [2]string{a, b}, Undo: !on})
}

// Drain has every module moved off a machine, or lets it run modules again. It
// returns at once; Status shows the machine as drained when it is empty.
func (c *Client) Drain(ctx context.Context, machine string, on bool) (Controls, error) {
	return call(ctx, c, OpControl, Control{Drain: machine, Undo: !on})
}

// DrainZone moves all work and every lead out of a zone, or lets them return.
func (c *Client) DrainZone(ctx context.Context, zone string, on bool) (Controls, error) {
	return call(ctx, c, OpControl, Control{DrainZone: zone, Undo: !on})
}

// Remove takes machines that are down off the list, and revokes their certificates.
func (c *Client) Remove(ctx context.Context, machines ...string) error {
	return send(ctx, c, OpRemove, machines)
}

// RemoveUnlisted tells restored managers that every machine which they do not list is switched off.
func (c *Client) RemoveUnlisted(ctx context.Context) error {
	return send(ctx, c, OpRemoveUnlisted, struct{}{})
}

// Stores returns the shard map, which is nil until a shard has been added.
func (c *Client) Stores(ctx context.Context) (*kv.Map, error) {
	return call(ctx, c, OpStores, struct{}{})
}

// AddShard adds running, empty store servers as a shard, and returns once its
// share of the data has moved to it. The store serves throughout.
func (c *Client) AddShard(ctx context.Context, servers []string) error {
	stores, err := call(ctx, c, OpAddShard, servers)
	for err == nil && stores.Moving {
		if !sleep.For(ctx, askEvery) {
			return ctx.Err()
		}
		stores, err = call(ctx, c, OpAddShard, servers) // It fails if a shard is lost meanwhile.
	}
	return err
}

func call[Req, Resp any](ctx context.Context, c *Client, op rpc.Op[Req, Resp], request Req) (reply Resp, err error) {
	err = c.withLeader(ctx, func(conn *rpc.Conn, _ string) error {
		reply, err = op.Call(ctx, conn, request)
		return err
	})
	return reply, err
}

// send is call for an op that gives no reply.
func send[Req any](ctx context.Context, c *Client, op rpc.Op[Req, struct{}], request Req) error {
	_, err := call(ctx, c, op, request)
	return err
}

// sendUpgraded is send for what only a leader of this release can do.
func sendUpgraded[Req, Resp any](ctx context.Context, c *Client, what string, op rpc.Op[Req, Resp], request Req) error {
	_, err := callUpgraded(ctx, c, what, op, request)
	return err
}

func callUpgraded[Req, Resp any](ctx context.Context, c *Client, what string, op rpc.Op[Req, Resp], request Req) (reply Resp, _ error) {
	err := c.withLeader(ctx, func(conn *rpc.Conn, leader string) error {
		err := requireUpgraded(what, leader, conn.Release())
		if err == nil {
			reply, err = op.Call(ctx, conn, request)
		}
		return err
	})
	return reply, err
}

// requireUpgraded refuses on behalf of a leader that cannot, since it ignores the fields that it does not know.
func requireUpgraded(what, leader string, runs release.Number) error {
	if runs < release.Current {
		return fmt.Errorf("%s needs every manager to run %s, and %s runs %s", what, release.Current, leader, runs)
	}
	return nil
}

// understoodBy returns an error if a leader would ignore a part of the deploy.
func (d Deploy) understoodBy(leader string, runs release.Number) error {
	if d.Release.Program.Release < release.Current {
		return nil
	}
	return requireUpgraded("a program that is built with "+release.Current.String(), leader, runs)
}

// withLeader repeats do until a leader has given it a definite answer.
func (c *Client) withLeader(ctx context.Context, do func(conn *rpc.Conn, leader string) error) error {
	patience := cmp.Or(c.Patience, DefaultPatience)
	var giveUp time.Time
	for {
		conn, leader, err := c.connect(ctx, patience)
		if err != nil {
			return err
		}
		err = do(conn, leader)
		if !unanswered(err) {
			return err
		}
		c.drop(conn)
		if giveUp.IsZero() {
			giveUp = time.Now().Add(patience)
		}
		if time.Now().After(giveUp) || !sleep.For(ctx, askEvery) {
			return err
		}
	}
}

// unanswered reports whether err is not a leader's verdict.
func unanswered(err error) bool {
	return errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrUnknown)
}

func (c *Client) connect(ctx context.Context, patience time.Duration) (*rpc.Conn, string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link.Conn == nil {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		target := rpc.Target{Role: pki.Manager, Service: Service, AnyCluster: true}
		found, err := finder.Finder{Dialer: c.Dialer, Target: target, Managers: c.everyAddress, Meet: c.Home().Meet}.Find(ctx, c.link.Address)
		if err != nil {
			return nil, "", err
		}
		c.link = found
		// A server that the command names, or that the leader lists, may be another cluster's.
		c.Dialer.Credential.SetMembership(pki.Visitor(c.Home().Tie().ID))
	}
	return c.link.Conn, c.link.Address, nil
}

func (c *Client) drop(conn *rpc.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	conn.Close()
	if c.link.Conn == conn {
		c.link.Close()
	}
}

// dialer returns one that reaches the leader in the way that the client last did.
func (c *Client) dialer() *rpc.Dialer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.link.Dialer(c.Dialer)
}
