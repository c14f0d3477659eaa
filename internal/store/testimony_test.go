package store_test

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// wantStopBeforeAbsence reads a confirmed record until the first shard has stopped.
func (c *cluster) wantStopBeforeAbsence(reader kv.Store, confirmed kv.Key) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	reading.Go(func() {
		for ctx.Err() == nil {
			if record, err := reader.Get(ctx, confirmed); err == nil && record.Revision == 0 {
				c.t.Error("a confirmed record reads as absent")
				cancel()
			}
		}
	})
	must.Eventually(c.t, "the shard has stopped", func() bool { return ctx.Err() != nil || c.stopped(0) })
}

// addCopiedShard adds a first shard, and returns a function that takes its disks back to the present. The managers learn nothing meanwhile.
func (c *cluster) addCopiedShard() (servers []*server, rewind func()) {
	servers = c.addRemindedShard(3, "")
	seen := c.shownMark()
	restartTogether(servers, func(dir string) error { return os.CopyFS(dir+".old", os.DirFS(dir)) })
	c.remind(seen, servers...)
	return servers, func() {
		restartTogether(servers, func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)) })
		c.remind(seen, servers...)
	}
}

func TestAReaderTestifiesForAWriterThatHasGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, rewind := c.addCopiedShard()
	writer, reader := c.client(pki.Process), c.store()
	overwrite(t, writer, anyKey, "confirmed")
	writer.Close()
	must.Have(reader.Get(t.Context(), anyKey))(t)
	rewind()
	c.resume(0)
	must.Eventually(t, "its testimony no longer counts", func() bool { return confirms(t, reader, kv.RetryTimeout) })
}

func TestAReceiptIsTestimony(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, rewind := c.addCopiedShard()
	sender, receiver, heard := c.client(pki.Node), c.client(pki.Process), make(revisions, 1)
	receiver.Inbox().Expect(1, heard)
	must.Eventually(t, "a posted write's receipt arrives", func() bool {
		_, _ = sender.Get(t.Context(), anyKey) // So it knows the leader.
		leader, _ := sender.Leader(anyKey)
		receiver.Leader(anyKey) // So it subscribes.
		sender.Post(kv.Write{Key: anyKey, Always: true}, leader, kv.Posting{Tag: 1, IfApplied: receiver.Inbox().Name})
		return len(heard) > 0
	})
	sender.Close()
	rewind()
	c.resume(0)
}

// A lingeringConn leads to a host that loses its power, so it ends only once something more has been written to it.
type lingeringConn struct {
	net.Conn
	dead  atomic.Bool
	reset context.Context
	end   context.CancelFunc
}

func (c *lingeringConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil {
		c.dead.Store(true)
		<-c.reset.Done()
	}
	return n, err
}

func (c *lingeringConn) Write(b []byte) (int, error) {
	if c.dead.Load() {
		c.end()
	}
	return c.Conn.Write(b)
}

func (c *lingeringConn) Close() error {
	c.end()
	return c.Conn.Close()
}

func TestAnIdleClientTestifiesThoughNothingClosesItsConnection(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, rewind := c.addCopiedShard()
	dialer, cut := c.dialer(pki.Process, clientHost), new(atomic.Bool)
	dialer.Network = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		conn := new(lingeringConn)
		if conn.reset, conn.end = context.WithCancel(t.Context()); cut.Load() {
			conn.end() // The host that has started again closes its own connections.
		}
		conn.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return conn, err
	}
	writer := manage.NewClient(dialer, 1)
	defer writer.Close()
	writer.SetMap(c.shards)
	overwrite(t, writer, anyKey, "confirmed")
	cut.Store(true)
	rewind()
	c.resume(0)
}

func TestAWitnessThatWasCutOffStopsTheShardWhenItReturns(t *testing.T) {
	t.Parallel()
	const witnessHost = "127.0.7.200"
	c := newCluster(t)
	_, rewind := c.addCopiedShard()
	writer := manage.NewClient(c.dialer(pki.Process, witnessHost), 1)
	defer writer.Close()
	writer.SetMap(c.shards)
	overwrite(t, writer, anyKey, "confirmed")
	c.network.block(func(from, to string) bool { return from == witnessHost || to == witnessHost })
	rewind()
	fill(t, c.store(), "unaware", 10)
	c.network.block(nil)
	c.wantStopBeforeAbsence(writer, anyKey)
}

func TestTestimonyStopsNoShardThatHasLostNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	before, seen, writer := c.useKeys("before"), c.shownMark(), c.store()
	for range 3 {
		overwrite(t, writer, anyKey, "confirmed")
		leader := c.serving(servers)
		restartTogether([]*server{leader}, func(string) error { return nil })
		c.remind(seen, leader)
	}
	restartTogether(servers, func(string) error { return nil })
	c.remind(seen, servers...)
	overwrite(t, writer, anyKey, "later")
	before.want(ledger.Answered, true)
}

func TestAReadersCredentialCannotStopAShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	only := c.addRemindedShard(1, "")[0]
	untrue := kv.Testimony{Commits: []kv.Mark{{Shard: c.shards.ID(0), Clock: 1}}}
	testify := func(role pki.Role) {
		target := rpc.Target{Role: pki.Store, Service: kv.Service}
		must.Have(kv.OpTestify.CallOnce(t.Context(), c.dialer(role, clientHost), only.config.Address, target, untrue))(t)
	}
	testify(pki.Reader)
	overwrite(t, c.store(), anyKey, "confirmed")
	testify(pki.Process)
	c.resume(0)
}
