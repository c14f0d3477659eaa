package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/garbage"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// serverEnv makes the program a server. It reads its orders from standard input,
// and inherits its listener.
const serverEnv = "STORELOAD_SERVER"

type orders struct {
	Credential                      []byte
	Address, Dir, Postgres, Profile string
	Replicas                        []string
	CacheBytes                      int64
}

func serve(ctx context.Context) error {
	var o orders
	if err := json.NewDecoder(os.Stdin).Decode(&o); err != nil {
		return err
	}
	credential, err := pki.Decode(o.Credential)
	if err != nil {
		return err
	}
	if o.Profile != "" {
		out, err := os.Create(filepath.Join(o.Profile, filepath.Base(o.Dir)+".pprof"))
		if err != nil {
			return err
		}
		defer out.Close()
		if err := pprof.StartCPUProfile(out); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	garbage.LimitStore() // as the store command does
	// Only a restore ends a server that has not been signalled, and it then starts empty.
	for socket := os.NewFile(3, "listener"); err == nil && ctx.Err() == nil; {
		err = errors.Join(os.RemoveAll(o.Dir), o.run(ctx, credential, socket))
	}
	return err
}

func (o orders) run(ctx context.Context, credential *pki.Credential, socket *os.File) error {
	listener, err := net.FileListener(socket)
	if err != nil {
		return err
	}
	ctx, vacate := context.WithCancel(ctx)
	defer vacate()
	return store.Run(ctx, store.Config{
		Listener: listener, Credential: credential, Dialer: &rpc.Dialer{Credential: credential},
		Address: o.Address, Dir: o.Dir, Replicas: o.Replicas, Postgres: o.Postgres, CacheBytes: o.CacheBytes, Vacate: vacate,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
}

// A shard is the processes under test.
type shard struct {
	dir       string
	dialer    *rpc.Dialer
	meter     meter
	shards    *kv.Map
	servers   []*exec.Cmd
	backup    *archive.Archive
	databases []*localpg.Server
}

func (s *shard) start(ctx context.Context, o options) (err error) {
	if s.dir, err = os.MkdirTemp("", "storeload-"); err != nil {
		return err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	credential, err := authority.Issue(pki.Store, "storeload")
	if err != nil {
		return err
	}
	s.dialer = &rpc.Dialer{Credential: credential}
	for i := 0; i < o.shards && err == nil; i++ {
		err = s.addShard(ctx, o)
	}
	return err
}

func (s *shard) addShard(ctx context.Context, o options) (err error) {
	cpus := strings.Split(o.cpus, "/")
	o.cpus = cpus[len(s.shards.Present())%len(cpus)]
	each, count := orders{Credential: s.dialer.Credential.Encode(), Profile: o.profile, CacheBytes: int64(o.cache) << 20}, o.replicas
	if o.engine == "postgres" {
		if err := s.startDatabases(o.cpus); err != nil {
			return err
		}
		primary := s.databases[len(s.databases)-2]
		each.Postgres, count = primary.URL(primary.Address), 2
	} else if o.engine != "embedded" {
		return fmt.Errorf("there is no engine %q", o.engine)
	}
	var listeners []*net.TCPListener
	var addresses []string
	for range count {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	if each.Postgres == "" {
		each.Replicas = addresses
	}
	for i, listener := range listeners {
		each.Address, each.Dir = addresses[i], filepath.Join(s.dir, fmt.Sprint("server", len(s.servers)))
		if err := s.startServer(each, listener, o.cpus); err != nil {
			return err
		}
	}
	if s.shards, err = s.shards.Add(addresses); err != nil {
		return err
	}
	return s.install(ctx)
}

// install does what the managers do with a moving map.
func (s *shard) install(ctx context.Context) error {
	manager := manage.NewClient(s.dialer, rand.Uint64())
	defer manager.Close()
	err := manager.Install(ctx, s.shards)
	s.shards = s.shards.Settled()
	manager.SetMap(s.shards)
	for _, i := range s.shards.Present() {
		err = errors.Join(err, manager.Configure(ctx, kv.Settings{Map: s.shards, Index: i, Format: kv.RowFormat}))
	}
	return err
}

func (s *shard) startServer(o orders, listener *net.TCPListener, cpus string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	socket, err := listener.File()
	if err != nil {
		return err
	}
	defer socket.Close()
	cmd := exec.Command(self)
	if cpus != "" {
		cmd = exec.Command("taskset", "--cpu-list", cpus, self)
	}
	encoded, _ := json.Marshal(o) // Strings and bytes always encode.
	cmd.Stdin, cmd.Stderr, cmd.ExtraFiles = bytes.NewReader(encoded), os.Stderr, []*os.File{socket}
	// The allocator is set as `placewell store` sets it, unless the caller has set it.
	cmd.Env = slices.Concat([]string{"MALLOC_ARENA_MAX=1"}, os.Environ(), []string{serverEnv + "=1"})
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.servers = append(s.servers, cmd)
	return nil
}

func (s *shard) startDatabases(cpus string) error {
	primary, err := localpg.New("shared_buffers = 1GB", "max_wal_size = 4GB")
	if err != nil {
		return err
	}
	s.databases = append(s.databases, primary)
	standby, err := primary.NewStandby()
	if err != nil {
		return err
	}
	s.databases = append(s.databases, standby)
	for _, pid := range s.processes() {
		if cpus != "" {
			// A backend may have exited since it was listed.
			_ = exec.Command("taskset", "--pid", "--cpu-list", cpus, strconv.Itoa(pid)).Run()
		}
	}
	return nil
}

// client returns a client that has found the serving server.
func (s *shard) client() (*manage.Client, error) {
	client := manage.NewClient(&rpc.Dialer{Credential: s.dialer.Credential, Network: s.meter.dial}, rand.Uint64())
	client.SetMap(s.shards)
	_, err := client.Get(context.Background(), common())
	return client, err
}

// signalServing signals the serving server, and after wake, unless that is 0, lets it continue.
func (s *shard) signalServing(ctx context.Context, signal syscall.Signal, wake time.Duration) {
	pool := rpc.NewPool(s.dialer, rpc.Target{Role: pki.Store, Service: kv.Service})
	defer pool.Close()
	for i, address := range s.shards.Shards[0] {
		if conn, err := pool.Get(ctx, address); err == nil {
			if _, err = kv.OpAwait.Call(ctx, conn, struct{}{}); err == nil && s.servers[i].Process.Signal(signal) == nil {
				fmt.Printf("server %d: %v\n", i, signal)
				if wake > 0 {
					time.AfterFunc(wake, func() { _ = s.servers[i].Process.Signal(syscall.SIGCONT) }) // It may have been killed.
				}
				return
			}
		}
	}
	fmt.Println("no fault: no server was serving")
}

func (s *shard) close() (err error) {
	for _, cmd := range s.servers {
		// A server may have been killed or paused on purpose.
		_, _ = cmd.Process.Signal(syscall.SIGCONT), cmd.Process.Signal(syscall.SIGTERM)
	}
	for _, cmd := range s.servers {
		_ = cmd.Wait()
	}
	for _, database := range s.databases {
		err = errors.Join(err, database.Close())
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}
