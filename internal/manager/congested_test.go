package manager_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager"
	"github.com/placewell/placewell/internal/transport/pki"
)

// A congestedLink delays all that one manager reads.
type congestedLink struct {
	net.Listener
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	delay   atomic.Int64 // a time.Duration
}

func (l *congestedLink) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return congestedConn{conn, l}, err
}

func (l *congestedLink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := l.connect(ctx, network, address)
	return congestedConn{conn, l}, err
}

type congestedConn struct {
	net.Conn
	link *congestedLink
}

func (c congestedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	time.Sleep(time.Duration(c.link.delay.Load()))
	return n, err
}

func congestibleCluster(t *testing.T, machines int) (*cluster, map[string]*congestedLink) {
	c, links := newCluster(t, 3, lease.DefaultLength), map[string]*congestedLink{}
	for _, address := range c.addresses {
		link, dialer := &congestedLink{Listener: c.listen(address)}, c.dialer(pki.Manager)
		links[address] = link
		link.connect, dialer.Network = dialer.Network, link.dial
		config := manager.Config{
			Dir: t.TempDir(), Listener: link, Address: address, Managers: c.addresses,
			Credential: dialer.Credential, Dialer: dialer, Authority: c.authority, Lease: c.lease, Logger: c.logger(address),
		}
		c.start(func(ctx context.Context) {
			if err := manager.Run(ctx, config); err != nil {
				t.Errorf("manager %s: %v", address, err)
			}
		})
	}
	c.ok(c.Bootstrap(t.Context()))
	c.join(machines)
	return c, links
}

func TestALeaderWithACongestedLinkGivesWay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, links := congestibleCluster(t, 3)
		leader := c.status().Leader
		links[leader].delay.Store(int64(250 * time.Millisecond))
		for _, p := range c.puppets { // TCP has backed off
			p.with(func() { p.deaf = true })
		}
		c.eventually("another manager leads", func() bool {
			status, err := c.Status(t.Context())
			return err == nil && status.Leader != leader
		})
		links[leader].delay.Store(0)
	})
}

func TestOneSickMachineMovesTheLeadOfDistantManagersOnlyOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, links := congestibleCluster(t, 6)
		leader, changes := c.status().Leader, 0
		for _, link := range links {
			link.delay.Store(int64(55 * time.Millisecond))
		}
		sick := c.puppets[0]
		for second := range 90 {
			sick.with(func() { sick.deaf = second%10 < 7 })
			time.Sleep(time.Second)
			if status, err := c.Status(t.Context()); err == nil && status.Leader != leader {
				leader = status.Leader
				changes++
			}
		}
		if changes != 1 {
			t.Errorf("the lead moved %d times", changes)
		}
		for _, link := range links {
			link.delay.Store(0)
		}
		time.Sleep(time.Second) // for the delayed reads
	})
}
