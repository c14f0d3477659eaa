package sim

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/pki"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const proxyAddress = "@node"

// nodeOf names the far end of a machine's local connections, so that they can be cut.
func nodeOf(machine string) string { return "node-of-" + machine }

// A localConn is a connection within a machine.
type localConn struct {
	net.Conn
	host *host
}

func (c localConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.host.network.reach(c.host.alive, c.host.address, nodeOf(c.host.address))
	return n, err
}

// A node is the client that a machine's processes share.
type node struct {
	*kv.Client
	host   *host
	server *rpc.Server
	// dialled counts the connections that its processes have opened to other hosts.
	dialled atomic.Int64
}

func (w *world) startNode(h *host) *node {
	n := &node{Client: kv.NewClient(w.dialer(pki.Node, h), w.random.Uint64()), host: h, server: new(rpc.Server)}
	n.ServeProxy(n.server)
	w.Cleanup(n.stop)
	return n
}

func (n *node) stop() {
	n.server.Close()
	n.Close()
}

// newProcess returns the client of a process on the node's machine, which has no map yet.
func (w *world) newProcess(n *node) *kv.Client {
	dialer := w.dialer(pki.Process, n.host)
	dialer.Network = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != proxyAddress {
			n.dialled.Add(1)
			return n.host.dial(ctx, network, address)
		}
		near, far := net.Pipe()
		go n.server.ServeConn(localConn{far, n.host})
		return near, nil
	}
	client := kv.NewClient(dialer, w.random.Uint64())
	client.UseProxy(proxyAddress)
	w.Cleanup(client.Close)
	return client
}

// pauseNode has a machine's node stop hearing its processes for a while. What they
// sent it arrives late, after they have sent it again by themselves.
func (w *world) pauseNode() { w.cutOff(nodeOf(pick(w, w.machines...).name)) }

func TestAProcessConnectsOnlyToTheShardsThatItKeepsBusy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newStore(t, 1, nearby)
		w.addShard()
		w.addShard()
		n, shards := w.startNode(w.network.join(w.Context(), "machine-0", nearby)), must.Have(w.operator().Stores(w.Context()))(w)
		n.SetMap(shards)
		process := w.newProcess(n)
		process.SetMap(shards)
		write := func(name string, version uint64) error {
			_, _, err := process.Swap(w.Context(), kv.Write{Key: kv.Key{Space: "links", Name: name}, Always: true, Version: version})
			return err
		}
		for i := range 300 {
			must.Pass(t, write(fmt.Sprint(i), 1))
			time.Sleep(5 * time.Millisecond)
		}
		must.Pass(t, w.withStore(w.Context(), func(admin *kv.Client) error { return admin.RaiseFloor(w.Context(), 2) }))
		if err := write("late", 1); err != kv.ErrFenced { //nolint:errorlint // It is returned as it is.
			t.Errorf("a write below the floor gave %v", err)
		}
		if dialled := n.dialled.Load(); dialled != 0 {
			t.Errorf("a process with quiet links opened %d connections", dialled)
		}

		for range 1000 {
			must.Pass(t, write("hot", 2))
		}
		// It has one connection to each server of that shard for calls, and one for receipts.
		if dialled := n.dialled.Load(); dialled != 2*groupSize || w.total(w.shards[shards.Owner(kv.Slot("hot"))], "relayed_total") == 0 {
			t.Errorf("a process with one busy link opened %d connections, or got no receipt", dialled)
		}
	})
}
