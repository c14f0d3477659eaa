package store_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// clientHost is where every client dials from.
const clientHost = "127.0.0.1"

// A cluster is some shards, whose servers run in this process, and their manager.
type cluster struct {
	t         *testing.T
	authority *pki.Authority
	network   *network
	manager   *manage.Client
	grantor   *manage.Grantor
	shards    *kv.Map
	hosts     int
	dir       string
	// failsOver is set by a test that promotes a standby. Other databases may run alone.
	failsOver bool
	// machinesSilent keeps the managers from giving any kv.Verdict.
	machinesSilent atomic.Bool
	// managersRestored makes their mark stale in the reminders that are begun from now on.
	managersRestored bool
	// fence is the kv.Reminder.Fence that the managers have logged, and logFrozen keeps them from logging another.
	fence     atomic.Pointer[kv.Mark]
	logFrozen atomic.Bool
	// generations counts those that the test has begun.
	generations atomic.Uint64
	// required is the Generations of the reminders.
	required atomic.Pointer[kv.Generations]
	// detours gives the address at which clients that are made from now on reach a server, in place of its own.
	detours map[string]string
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, authority: must.Have(pki.NewAuthority())(t), network: newNetwork(t), dir: t.TempDir()}
	c.manager = c.client(pki.Manager)
	c.grantor = manage.NewGrantor(c.manager, context.Context.Err)
	return c
}

func (c *cluster) dialer(role pki.Role, host string) *rpc.Dialer {
	dialer := &rpc.Dialer{Credential: must.Have(c.authority.Issue(role, host))(c.t), From: host}
	if c.detours != nil && host == clientHost {
		dialer.Network = detoured(c.detours)
	}
	return dialer
}

func detoured(detours map[string]string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, cmp.Or(detours[address], address))
	}
}

// client returns a client with the present map, which is not sent later ones.
func (c *cluster) client(role pki.Role) *manage.Client {
	client := manage.NewClient(c.dialer(role, clientHost), rand.Uint64())
	c.t.Cleanup(client.Close)
	client.SetMap(c.shards)
	return client
}

func (c *cluster) store() kv.Store { return c.client(pki.Process) }

// A server keeps its address and directory when it is restarted.
type server struct {
	t       *testing.T
	config  store.Config
	backend atomic.Value // the address behind the proxy
	// stop ends the server, and stopReminders what cluster.remind has begun.
	stop, stopReminders func()
}

func (s *server) host() string { return hostOf(s.config.Address) }

func (s *server) start() {
	s.stopReminders()
	s.config.Metrics = new(metrics.Registry)
	s.config.Listener = must.Have(net.Listen("tcp", s.host()+":0"))(s.t)
	s.backend.Store(s.config.Listener.Addr().String())
	ctx, cancel := context.WithCancel(context.Background())
	ended, config := make(chan struct{}), s.config
	s.stop = func() { cancel(); <-ended }
	config.Vacate = sync.OnceFunc(func() {
		go func() {
			s.stop()
			must.Pass(s.t, os.RemoveAll(config.Dir))
			s.start()
		}()
	})
	go func() {
		defer close(ended)
		if err := store.Run(ctx, config); err != nil {
			s.t.Errorf("server %s: %v", config.Address, err)
		}
	}()
}

// startServers starts a shard's servers, on the embedded engine if database is empty.
func (c *cluster) startServers(count int, database string) (servers []*server, addresses []string) {
	for range count {
		c.hosts++
		host, s := fmt.Sprintf("127.0.7.%d", c.hosts), &server{t: c.t, stopReminders: func() {}}
		s.backend.Store("")
		dialer := c.dialer(pki.Store, host)
		s.config = store.Config{
			Address: c.network.proxy(c.t, host, func() string { return s.backend.Load().(string) }),
			Dir:     filepath.Join(c.dir, host), Dialer: dialer, Credential: dialer.Credential, Postgres: database, CacheBytes: 8 << 20,
			PostgresNoFailover: !c.failsOver,
			Logger:             slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("host", host),
		}
		servers, addresses = append(servers, s), append(addresses, s.config.Address)
	}
	for _, s := range servers {
		if database == "" {
			s.config.Replicas = addresses
		}
		s.start()
		c.t.Cleanup(func() { s.stop() })
	}
	return servers, addresses
}

// addShard does what the manager does.
func (c *cluster) addShard(count int, database string) []*server {
	c.t.Helper()
	servers, addresses := c.startServers(count, database)
	must.Pass(c.t, c.manager.Probe(c.t.Context(), addresses))
	next := must.Have(c.shards.Add(addresses))(c.t)
	must.Pass(c.t, c.manager.Install(c.t.Context(), next))
	c.shards = next.Settled()
	c.manager.SetMap(c.shards)
	for i := range c.shards.Shards {
		must.Pass(c.t, c.manager.Configure(c.t.Context(), kv.Settings{Map: c.shards, Index: i}))
	}
	return servers
}

// beginGeneration does what the manager does for `shard resume`.
func (c *cluster) beginGeneration(ctx context.Context) error {
	next := kv.Generation{Number: c.generations.Add(1), Map: c.manager.Map()}
	return c.manager.Begin(ctx, next, next.Map.Present(), func(int) bool { return true })
}

func (c *cluster) stopped(shard int) bool {
	return c.manager.Inspect(c.t.Context(), c.manager.Map().Shards[shard]).Stopped
}

// resume requires the shard to stop, and has it serve again.
func (c *cluster) resume(shard int) {
	c.t.Helper()
	must.Eventually(c.t, "the shard has stopped", func() bool { return c.stopped(shard) })
	must.Pass(c.t, c.beginGeneration(c.t.Context()))
}

// serving returns the first of the servers that can serve.
func (c *cluster) serving(servers []*server) (found *server) {
	pool := rpc.NewPool(c.dialer(pki.Admin, clientHost), rpc.Target{Role: pki.Store, Service: kv.Service})
	defer pool.Close()
	must.Eventually(c.t, "a server serves", func() bool {
		for _, found = range servers {
			ctx, cancel := context.WithTimeout(c.t.Context(), 300*time.Millisecond)
			conn, err := pool.Get(ctx, found.config.Address)
			if err == nil {
				_, err = kv.OpAwait.Call(ctx, conn, struct{}{})
			}
			if cancel(); err == nil {
				return true
			}
		}
		return false
	})
	return found
}

// startPostgres starts a primary, or skips the test outside CI if it cannot.
func startPostgres(t *testing.T) *localpg.Server {
	t.Helper()
	primary, err := localpg.New("shared_buffers = 16MB")
	if errors.Is(err, localpg.ErrNotInstalled) && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	must.Pass(t, err)
	t.Cleanup(func() { must.Pass(t, primary.Close()) })
	return primary
}

func promote(t *testing.T, standby *localpg.Server) {
	t.Helper()
	next := must.Have(standby.Promote())(t)
	t.Cleanup(func() { must.Pass(t, next.Close()) })
}

func startStandby(t *testing.T, primary *localpg.Server) *localpg.Server {
	t.Helper()
	standby := must.Have(primary.NewStandby())(t)
	t.Cleanup(func() { must.Pass(t, standby.Close()) })
	return standby
}
