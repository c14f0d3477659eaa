package route

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// queueingReplica answers with its name, after a wait in a queue if slow holds that name.
func queueingReplica(t *testing.T, machine string, slow *atomic.Value) control.Peer {
	server := &rpc.Server{Credential: credential, Version: 1, Incarnation: serial.Add(1)}
	server.Handle(Service, []pki.Role{pki.Process}, func(context.Context, rpc.Peer) rpc.Handler {
		return func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
			if began := time.Now(); slow.Load() == machine {
				time.Sleep(300 * time.Millisecond)
				rpc.NoteQueuedSince(ctx, began)
			}
			return []byte(machine), nil
		}
	})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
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
	if got := must.Get(call(t.Context(), r, target)); got != owner {
		t.Fatalf("the first call went to %s, not %s", got, owner)
	}
	if got := r.pick(target, nil).peer.Machine; got == owner {
		t.Errorf("%s queued a call for 300 ms, and is still chosen", got)
	}
	eventually(t, "the key returns to its owner", func() bool { return r.pick(target, nil).peer.Machine == owner })
}

func TestAKeyWhoseOwnersAllLagUsesFourOfThem(t *testing.T) {
	r, slow := queueingOwners(t)
	for _, l := range r.table.Load().holders[2].links {
		slow.Store(l.peer.Machine)
		must.Get(l.usable().Call(t.Context(), 1, nil, nil))
	}
	if got := r.owners(r.table.Load(), 2, "k", nil, nil); len(got) != 4 {
		t.Errorf("it has %d owners", len(got))
	}
}
