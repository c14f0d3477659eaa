package route

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// slowListener's connections are not read while slow holds their machine's name, or "all".
type slowListener struct {
	net.Listener
	machine string
	slow    *atomic.Value
}

type slowConn struct {
	net.Conn
	from slowListener
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, l}, err
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for slices.Contains([]any{c.from.machine, "all"}, c.from.slow.Load()) {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

// queueingReplica answers with its name. It is late to start if slow holds that name, and waits for its own calls if slow holds "store".
func queueingReplica(t *testing.T, machine string, slow *atomic.Value) control.Peer {
	server := &rpc.Server{Credential: credential, Version: 1, Incarnation: serial.Add(1)}
	server.Handle(Service, []pki.Role{pki.Process}, func(context.Context, rpc.Peer) rpc.Handler {
		return func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
			if began := time.Now(); slow.Load() == "store" {
				time.Sleep(300 * time.Millisecond)
				rpc.NoteQueued(ctx, time.Since(began))
			}
			return []byte(machine), nil
		}
	})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(slowListener{listener, machine, slow}) }()
	t.Cleanup(func() { server.Close() })
	return control.Peer{Machine: machine, Address: listener.Addr().String(), Incarnation: server.Incarnation}
}

// queueingOwners returns a router that is connected to six of them.
func queueingOwners(t *testing.T) (r *Router, slow *atomic.Value) {
	slow = new(atomic.Value)
	var owners []control.Peer
	for i := range 6 {
		owners = append(owners, queueingReplica(t, fmt.Sprint("owner", i), slow))
	}
	r = routerFor(t, testRoutes, nil, nil, owners)
	r.keyFrequency[2] = nil // so that only lag can move a key
	awaitLinks(t, r)
	return r, slow
}

func TestALaggingOwnerGivesWayAndReturns(t *testing.T) {
	r, slow := queueingOwners(t)
	target := Target{Method: 1, Module: 2, Keyed: true, Key: "k"}
	owner := r.pick(target, nil).peer.Machine
	slow.Store(owner)
	answered := make(chan string)
	go func() { answered <- must.Get(call(t.Context(), r, target)) }()
	eventually(t, "the key leaves an owner that does not answer", func() bool { return r.pick(target, nil).peer.Machine != owner })
	slow.Store("")
	if got := <-answered; got != owner {
		t.Fatalf("the first call went to %s, not %s", got, owner)
	}
	eventually(t, "the key returns to its owner", func() bool { return r.pick(target, nil).peer.Machine == owner })
}

func TestAKeyWhoseOwnersAllLagUsesFourOfThem(t *testing.T) {
	r, slow := queueingOwners(t)
	slow.Store("all")
	defer slow.Store("")
	for _, l := range r.table.Load().holders[2].links {
		go func() { _, _ = l.conn.Load().Call(t.Context(), 1, nil, nil) }() // it only has to wait
	}
	eventually(t, "the key has four owners", func() bool { return len(r.owners(r.table.Load(), 2, r.keyHash(2, "k"), nil, nil)) == 4 })
}

func TestAnOwnerThatWaitsForTheStoreKeepsItsKeys(t *testing.T) {
	r, slow := queueingOwners(t)
	target := Target{Method: 1, Module: 2, Keyed: true, Key: "k"}
	slow.Store("store")
	owner := must.Get(call(t.Context(), r, target))
	if got := r.pick(target, nil).peer.Machine; got != owner {
		t.Errorf("the key moved from %s to %s", owner, got)
	}
}
