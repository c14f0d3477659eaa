package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/simnet"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	groupSize = 3
	// nearby is the latency of a host in the data centre.
	nearby = 200 * time.Microsecond
)

// A world is one seeded run. Only the test's own goroutine changes its fields.
type world struct {
	*testing.T
	seed      uint64
	random    *rand.Rand
	dir       string
	authority *pki.Authority
	network   *simnet.Network
	latency   time.Duration // of the servers
	began     time.Time

	managers []*server
	shards   [][]*server
	servers  int // how many were ever made
	machines []*machine
	workload workload
	model    *model

	adminDialer    *rpc.Dialer
	managerBackups []string
	storeBackups   []storeBackup
	// lossAccepted is when a recovery or reset of a shard last ended.
	lossAccepted time.Time
	// mayPredate is set while a survivor may be older than the last shard.
	mayPredate bool
}

// A server is a manager or a store replica, which keeps its address when it restarts.
type server struct {
	role    pki.Role
	address string
	members []string
	metrics *metrics.Registry
	// crash stops it, unless it is down.
	crash func()
}

func newWorld(t *testing.T, seed uint64) *world {
	w := newStore(t, seed, nearby)
	// No build is deployed, so the machines' first version takes its number from a generation.
	w.do("shard resume", func(ctx context.Context) error { return w.operator().BeginGeneration(ctx, admin.Resumed) })
	w.lossAccepted = time.Now()
	w.startMachines()
	return w
}

// newStore returns a world with managers and one shard, and no machines yet.
func newStore(t *testing.T, seed uint64, latency time.Duration) *world {
	w := &world{
		T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), dir: scratch(t), authority: must.Have(pki.NewAuthority())(t),
		network: simnet.New(seed), latency: latency, began: time.Now(), model: newModel(),
	}
	w.workload = workload{keys: pick(w, 1, 8, 200, 200), keyed: pick(w, 0, 0.5, 1), pause: pick(w, 100*time.Millisecond, 300*time.Millisecond)}
	w.note("workload %+v", w.workload)
	w.managers = w.startGroup(pki.Manager)
	// A distant operator makes each procedure last over many writes.
	w.adminDialer = w.dialer(pki.Admin, w.network.Join(t.Context(), "operator", pick(w, nearby, 20*time.Millisecond)))
	w.do("bootstrap", w.operator().Bootstrap)
	w.addShard()
	return w
}

// scratch returns a directory, in memory if there is room. Simulated time stands
// still during a sync, so a real disk makes a run several times slower.
func scratch(t *testing.T) string {
	const memory, room = "/dev/shm", 4 << 30
	if usage, err := vfs.Default.GetDiskUsage(memory); err != nil || usage.AvailBytes < room {
		return t.TempDir()
	}
	dir := must.Have(os.MkdirTemp(memory, "placewell-sim-"))(t)
	t.Cleanup(func() { must.Pass(t, os.RemoveAll(dir)) })
	return dir
}

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

// wait lets a random time of up to limit pass.
func (w *world) wait(limit time.Duration) { time.Sleep(time.Duration(w.random.Int64N(int64(limit)))) }

func (w *world) note(format string, args ...any) {
	w.Helper()
	w.Logf("%7.3f s: %s", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...))
}

// operator returns a client for one command, as each run of the program has.
func (w *world) operator() *admin.Client {
	client := &admin.Client{Dialer: w.adminDialer, Managers: addresses(w.managers), SigningKey: w.authority}
	w.Cleanup(client.Close)
	return client
}

// begin starts an operator's command, and returns a function that requires it to succeed.
func (w *world) begin(what string, command func(context.Context) error) (finish func()) {
	w.note("%s", what)
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		result <- command(ctx)
	}()
	return func() {
		if err := <-result; err != nil {
			w.Fatalf("%s failed: %v", what, err)
		}
	}
}

func (w *world) do(what string, command func(context.Context) error) { w.begin(what, command)() }

func (w *world) dialer(role pki.Role, h *simnet.Host) *rpc.Dialer {
	return &rpc.Dialer{Credential: must.Have(w.authority.Issue(role, "simulated"))(w), Network: h.Dial}
}

// withStore gives use a new client with the managers' map, as each of the operator's commands has.
func (w *world) withStore(ctx context.Context, use func(*manage.Client) error) error {
	shards, err := w.operator().Stores(ctx)
	if err != nil {
		return err
	}
	client := manage.NewClient(w.adminDialer, rand.Uint64())
	defer client.Close()
	client.SetMap(shards)
	return use(client)
}

func addresses(servers []*server) (all []string) {
	for _, s := range servers {
		all = append(all, s.address)
	}
	return all
}

func (w *world) newServer(role pki.Role) *server {
	w.servers++
	return &server{role: role, address: fmt.Sprintf("%s-%d:7400", role, w.servers)}
}

func (w *world) startGroup(role pki.Role) (group []*server) {
	for range groupSize {
		group = append(group, w.newServer(role))
	}
	for _, s := range group {
		s.members = addresses(group)
		w.start(s)
	}
	return group
}

func (w *world) start(s *server) {
	h := w.network.Join(w.Context(), s.address, w.latency)
	dialer, dir, logger := w.dialer(s.role, h), filepath.Join(w.dir, s.address), slog.New(slog.DiscardHandler)
	if *replay >= 0 {
		logger = slog.New(slog.NewTextHandler(w.Output(), nil)).With("server", s.address)
	}
	members, registry, ended := s.members, new(metrics.Registry), make(chan error, 1)
	s.metrics = registry
	go func() {
		var err error
		if s.role == pki.Manager {
			err = manager.Run(h.Alive, manager.Config{
				Dir: dir, Listener: h, Address: h.Address, Managers: members, Credential: dialer.Credential, Authority: w.authority, Dialer: dialer, Logger: logger,
				HoldLeads: true,
			})
		} else {
			err = store.Run(h.Alive, store.Config{
				Dir: dir, Listener: h, Address: h.Address, Replicas: members, Credential: dialer.Credential, Dialer: dialer, Logger: logger,
				CacheBytes: 1 << 20, Metrics: registry, Register: must.Get(enrol.OpenBlocklist(dir, dialer.Credential)).Serve,
			})
		}
		ended <- err
	}()
	// Its connections end first, so it can neither hand over nor answer.
	s.crash = sync.OnceFunc(func() {
		running := h.Alive.Err() == nil
		h.Kill()
		if err := <-ended; err != nil && (running && !errors.Is(err, net.ErrClosed)) {
			w.Errorf("%s: %v", h.Address, err)
		}
	})
	w.Cleanup(s.crash)
}

// destroy crashes the servers at one instant, and deletes their disks. It returns
// a time by which their last replies had arrived, and before which nothing replaces them.
func (w *world) destroy(servers ...*server) (lostAt time.Time) {
	lostAt = time.Now().Add(replicated)
	w.note("%v are lost with their disks", addresses(servers))
	var crashes sync.WaitGroup
	for _, s := range servers {
		crashes.Go(s.crash)
	}
	crashes.Wait()
	for _, s := range servers {
		must.Pass(w, os.RemoveAll(filepath.Join(w.dir, s.address)))
	}
	time.Sleep(time.Until(lostAt))
	return lostAt
}

// wipe destroys the servers, and starts them again with empty disks.
func (w *world) wipe(servers ...*server) (lostAt time.Time) {
	lostAt = w.destroy(servers...)
	for _, s := range servers {
		w.start(s)
	}
	return lostAt
}
