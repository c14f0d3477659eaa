package manager_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/simnet"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	moduleMemory = 10 << 20
	chainLength  = 10
	// shortLease keeps tests quick that have no election to outlast.
	shortLease = time.Second
	patience   = time.Minute
)

// A cluster is real managers in this process, and puppets for nodes.
type cluster struct {
	*testing.T
	*admin.Client
	network    *simnet.Network // nil in real time
	authority  *pki.Authority
	former     *pki.Authority
	nodeDialer *rpc.Dialer
	lease      time.Duration
	memory     int64
	addresses  []string
	dirs       map[string]string
	stops      map[string]func()
	puppets    []*puppet
	printed    io.Writer // if set, gets the servers' output in place of the test's
}

// newCluster starts nothing.
func newCluster(t *testing.T, managers int, length time.Duration) *cluster {
	c := &cluster{T: t, lease: length, memory: 100 * moduleMemory, dirs: map[string]string{}, stops: map[string]func(){}}
	if simulating.Load() {
		c.network = simnet.New(1)
	}
	c.authority = must(pki.NewAuthority())(t)
	c.nodeDialer = c.dialer(pki.Node)
	for range managers {
		c.addresses = append(c.addresses, c.freeAddress())
	}
	c.Client = &admin.Client{Dialer: c.dialer(pki.Admin), Managers: c.addresses, SigningKey: c.authority}
	t.Cleanup(c.Close)
	return c
}

// startCluster returns a cluster whose machines have joined.
func startCluster(t *testing.T, managers, machines int, length time.Duration) *cluster {
	if !simulating.Load() {
		t.Parallel()
	}
	c := newCluster(t, managers, length)
	for _, address := range c.addresses {
		c.startManager(address)
	}
	c.ok(c.Bootstrap(t.Context()))
	c.join(machines)
	return c
}

func (c *cluster) join(machines int) {
	for i := range machines {
		c.addPuppet(fmt.Sprint("n", i))
	}
	c.eventually("the machines join", func() bool { return len(c.status().Machines) == machines })
}

// start runs work until the test ends or stop is called.
func (c *cluster) start(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	stop = func() {
		cancel()
		<-done
	}
	c.Cleanup(stop)
	return stop
}

func (c *cluster) logger(address string) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmp.Or(c.printed, c.Output()), nil)).With("server", address)
}

// startManager starts one on the disk that it had before, if any.
func (c *cluster) startManager(address string) {
	if c.dirs[address] == "" {
		c.dirs[address] = c.TempDir()
	}
	dialer := c.dialer(pki.Manager)
	config := manager.Config{
		Dir: c.dirs[address], Listener: c.listen(address), Address: address, Managers: c.addresses,
		Credential: dialer.Credential, Dialer: dialer, Authority: c.authority, Former: c.former, Lease: c.lease, Logger: c.logger(address),
	}
	c.stops[address] = c.start(func(ctx context.Context) {
		if err := manager.Run(ctx, config); err != nil {
			c.Errorf("manager %s: %v", address, err)
		}
	})
}

func (c *cluster) stopLeader() (address string) {
	address = c.status().Leader
	c.stops[address]()
	return address
}

// build returns a program whose routes each call a chain of modules.
func build(modules int, config string) admin.Deploy {
	program := control.Program{Protocol: control.Protocol, Release: release.Current}
	for i := range modules {
		program.Modules = append(program.Modules, control.Module{Name: fmt.Sprint("m", i)})
		program.Methods = append(program.Methods, control.Method{Name: fmt.Sprintf("m%d.Run", i), Module: i})
		if i%chainLength == 0 {
			program.Routes = append(program.Routes, control.Route{Pattern: fmt.Sprint("/r", i), Module: i, Timeout: 3 * time.Second})
		}
	}
	return admin.Deploy{Release: control.Release{Program: program, Config: []byte(config)}, JudgeFor: -1}
}

// binary returns the path of a file that stands for an executable.
func (c *cluster) binary(content string) string {
	path := filepath.Join(c.TempDir(), "binary")
	c.ok(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (c *cluster) deploy(binary string, d admin.Deploy) admin.Rollout {
	c.Helper()
	return c.begin(binary, d)()
}

// begin returns once a deploy has been accepted. Its result waits for it to be done.
func (c *cluster) begin(binary string, d admin.Deploy) (wait func() admin.Rollout) {
	path, seen := c.binary(binary), make(chan struct{}, 1)
	var rollout admin.Rollout
	var err error
	done := make(chan struct{})
	c.start(func(ctx context.Context) {
		defer close(done)
		ctx, cancel := context.WithTimeout(ctx, 3*patience)
		defer cancel()
		rollout, err = c.Deploy(ctx, path, d, func(admin.Rollout) {
			select {
			case seen <- struct{}{}:
			default:
			}
		})
	})
	select {
	case <-seen:
	case <-done:
	}
	return func() admin.Rollout {
		c.Helper()
		if <-done; rollout.State != admin.Dropped && err != nil {
			c.Fatalf("%v: %+v", err, rollout)
		}
		return rollout
	}
}

func (c *cluster) status() admin.Status { return must(c.Status(c.Context()))(c.T) }

func (c *cluster) machine(name string) admin.Machine {
	machines := c.status().Machines
	return machines[slices.IndexFunc(machines, func(m admin.Machine) bool { return m.Name == name })]
}

// reaches waits for the latest rollout to be in a state.
func (c *cluster) reaches(state string) (latest admin.Rollout) {
	c.Helper()
	c.eventually("the rollout is "+state, func() bool {
		history := must(c.History(c.Context()))(c.T)
		latest = history[len(history)-1]
		return latest.State == state
	})
	return latest
}

func (c *cluster) allAdmit(version control.Version) {
	c.Helper()
	c.eventually(fmt.Sprint("every gateway admits to ", version), func() bool {
		return !slices.ContainsFunc(c.puppets, func(p *puppet) bool { return p.admits() != version })
	})
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(10*time.Millisecond + time.Duration(len(c.puppets))*200*time.Microsecond) {
		if time.Now().After(end) {
			c.Fatalf("timed out before %s", what)
		}
	}
}

func (c *cluster) ok(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) equal(got, want any) {
	c.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		c.Fatalf("got %v, want %v", got, want)
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
