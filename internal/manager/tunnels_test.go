package manager_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/tunnel"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// blind returns a dialer whose packets to one address are lost.
func (c *cluster) blind(role pki.Role, hidden string) *rpc.Dialer {
	d := c.dialer(role)
	dial := d.Network
	d.Network = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == hidden {
			<-ctx.Done()
			return nil, errors.New("no answer")
		}
		return dial(ctx, network, address)
	}
	return d
}

func TestNodesAndOperatorsReachTheLeaderThroughAFollower(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, lease.DefaultLength)
		leader := c.status().Leader
		c.Close()
		c.Client = &admin.Client{Dialer: c.blind(pki.Admin, leader), Managers: c.addresses}
		defer c.Close()
		c.nodeDialer = c.blind(pki.Node, leader)
		c.addPuppet("n3")
		c.lists("n0 up, n1 up, n2 up, n3 up")

		c.equal(c.deploy("b1", build(3, "")).State, admin.Done)
		c.equal(c.deploy("b2", build(3, "")).State, admin.Done)
		c.allAdmit(2)
		c.ok(c.Backup(t.Context(), io.Discard))
		c.servedThroughout()
	})
}

func TestATunnelLeadsOnlyToTheLeader(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 0, lease.DefaultLength)
		leader := c.status().Leader
		followers := slices.DeleteFunc(slices.Clone(c.addresses), func(address string) bool { return address == leader })
		carrier := must(c.nodeDialer.Dial(t.Context(), followers[0], rpc.Target{Role: pki.Manager, Service: control.FleetService}))(t)
		defer carrier.Close()
		for _, address := range append(followers, "") {
			_, err := tunnel.Dial(t.Context(), carrier, address)
			c.mentions(err, "does not follow")
		}
		// The leader sees the node's own certificate, and not the follower's.
		raw := must(tunnel.Dial(t.Context(), carrier, leader))(t)
		_, err := c.nodeDialer.Connect(t.Context(), raw, rpc.Target{Role: pki.Manager, Service: admin.Service})
		c.mentions(err, `not "node"`)
	})
}
