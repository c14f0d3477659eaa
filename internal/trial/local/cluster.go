// Package local runs a whole cluster on one Linux host. Every member is a
// separate process, started with the placewell command as on a real machine.
//
// Each member has its own loopback address from a random block, so several
// clusters can run at once and a packet filter can tell members apart. Members
// die with the process that started them, however that ends.
package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Every port is below the range from which Linux picks source ports, and is one that
// other programs seldom take: a listener on every address shuts all members out of its port.
const (
	listenPort  = 7400
	gatewayPort = 7480
	metricsPort = 7490
	// portsPerSeat separates the ports of members with one address.
	portsPerSeat = 100
	// MaxMembers is the size of a cluster's block of addresses.
	MaxMembers = 4000
	// ShardReplicas is the number of replicas of an embedded shard.
	ShardReplicas = 3
)

// Options describes a cluster. Counts that are 0 mean 1.
type Options struct {
	// Binary is the path of the placewell command.
	Binary string
	// Dir holds credentials, disks and logs, and must be new or empty. If it is
	// "", a temporary directory is used and removed.
	Dir                        string
	Managers, Shards, Machines int
	// Zones, unless it is 0, is the number of zones over which each kind of member is spread in turn.
	Zones int
	// Postgres holds a connection string for each shard, in place of Shards.
	Postgres []string
	// PostgresNoFailover lets those databases run without a synchronous standby.
	PostgresNoFailover bool
	// Cores and ModuleMemoryMiB go to each node, unless they are 0.
	Cores           int
	ModuleMemoryMiB float64
	// Lease replaces the default length of a lease, unless it is 0.
	Lease time.Duration
	// FirstGateway, if set, is the HOST:PORT of the first machine's gateway.
	FirstGateway string
	// NodeFlags are added to each node's command line, and ManagerFlags to each manager's.
	NodeFlags, ManagerFlags []string
}

// Cluster is a running cluster, with nothing deployed.
type Cluster struct {
	Dir      string
	Managers []*Member
	Shards   [][]*Member
	Machines []*Member

	binary      string
	block       netip.Addr // the address last given out
	reservation net.Listener
	release     func()
}

// Start starts every member, bootstraps the managers and adds the shards.
// The context bounds only the start.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	o.Managers, o.Shards, o.Machines = cmp.Or(o.Managers, 1), cmp.Or(o.Shards, 1), cmp.Or(o.Machines, 1)
	if min(o.Managers, o.Shards, o.Machines) < 0 || o.Managers+o.Shards*ShardReplicas+len(o.Postgres)+o.Machines > MaxMembers {
		return nil, fmt.Errorf("a local cluster has 1 or more of each kind of member, and at most %d in all", MaxMembers)
	}
	c := &Cluster{Dir: o.Dir, binary: o.Binary, release: func() {}}
	if c.Dir == "" {
		if c.Dir, c.release, err = TempDir("placewell-"); err != nil {
			return nil, err
		}
	}
	defer func() {
		if err != nil {
			// A member's exit says more than the failure that it caused.
			for _, m := range slices.Backward(c.Members()) {
				err = cmp.Or(m.Err(), err)
			}
			c.Close()
		}
	}()
	if c.Dir, err = filepath.Abs(c.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	if err := c.reserveBlock(); err != nil {
		return nil, err
	}
	c.layOut(o)
	if _, err := output(c.command(ctx, "init", c.Dir, "--managers", Addresses(c.Managers))); err != nil {
		return nil, err
	}
	if err := startAll(ctx, slices.Concat(c.Managers, slices.Concat(c.Shards...))); err != nil {
		return nil, err
	}
	if _, err := c.Run(ctx, "bootstrap"); err != nil {
		return nil, err
	}
	for _, shard := range c.Shards {
		if _, err := c.Run(ctx, "shard", "add", Addresses(shard)); err != nil {
			return nil, err
		}
	}
	if err := startAll(ctx, c.Machines); err != nil {
		return nil, err
	}
	return c, nil
}

// reserveBlock picks a block of addresses that no other cluster has, and keeps it
// until Close by listening on its first, which no member gets.
func (c *Cluster) reserveBlock() (err error) {
	for range 100 {
		c.block = netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), byte(16 * rand.N(16)), 0})
		if c.reservation, err = net.Listen("tcp", netip.AddrPortFrom(c.block, listenPort).String()); err == nil {
			return nil
		}
	}
	return fmt.Errorf("finding free loopback addresses: %w", err)
}

// layOut gives each member its address and its command line.
func (c *Cluster) layOut(o Options) {
	for i := range o.Managers {
		m := c.NewMember("manager", fmt.Sprintf("manager%d", i+1), o.ManagerFlags...)
		if o.Lease != 0 {
			m.AddFlags("--lease", o.Lease.String())
		}
		m.PutInZone(i, o.Zones)
		c.Managers = append(c.Managers, m)
	}
	for i, url := range o.Postgres {
		m := c.NewMember("store", fmt.Sprintf("store%d", i+1), "--postgres", url)
		if o.PostgresNoFailover {
			m.AddFlags("--postgres-no-failover")
		}
		c.Shards = append(c.Shards, []*Member{m})
	}
	for i := 0; i < o.Shards && len(o.Postgres) == 0; i++ {
		var shard []*Member
		for j := range ShardReplicas {
			shard = append(shard, c.NewMember("store", fmt.Sprintf("store%d%c", i+1, 'a'+j)))
		}
		for j, m := range shard {
			m.AddFlags("--replicas", Addresses(shard))
			m.PutInZone(i+j, o.Zones)
		}
		c.Shards = append(c.Shards, shard)
	}
	for i := range o.Machines {
		m := c.NewMember("node", fmt.Sprintf("machine%d", i+1))
		if i == 0 && o.FirstGateway != "" {
			m.Gateway = "http://" + o.FirstGateway
			m.AddFlags("--http", o.FirstGateway)
		}
		if o.Cores > 0 {
			m.AddFlags("--cores", strconv.Itoa(o.Cores))
		}
		if o.ModuleMemoryMiB > 0 {
			m.AddFlags("--module-memory-mib", strconv.FormatFloat(o.ModuleMemoryMiB, 'f', -1, 64))
		}
		m.AddFlags(o.NodeFlags...)
		m.PutInZone(i, o.Zones)
		c.Machines = append(c.Machines, m)
	}
}

// NewMember returns a "manager", "store" or "node" with an address and a disk of
// its own. It is not started, and is in none of the cluster's lists.
func (c *Cluster) NewMember(role, name string, extra ...string) *Member {
	c.block = c.block.Next()
	m := c.MemberAt(role, name, c.block, 0)
	m.AddFlags(extra...)
	return m
}

func startAll(ctx context.Context, members []*Member) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(32)
	for _, m := range members {
		g.Go(func() error {
			if err := m.Start(); err != nil {
				return err
			}
			return m.AwaitListening(ctx)
		})
	}
	return g.Wait()
}

// Addresses lists where the members listen, as a command line takes it.
func Addresses(members []*Member) string {
	var list []string
	for _, m := range members {
		list = append(list, m.Address)
	}
	return strings.Join(list, ",")
}

// Members lists the managers, the stores and the machines.
func (c *Cluster) Members() []*Member {
	return slices.Concat(c.Managers, slices.Concat(c.Shards...), c.Machines)
}

// Gateways lists the URL of each machine's gateway.
func (c *Cluster) Gateways() []string {
	var urls []string
	for _, m := range c.Machines {
		urls = append(urls, m.Gateway)
	}
	return urls
}

// Credential is the path of the operator's credential.
func (c *Cluster) Credential() string { return filepath.Join(c.Dir, "admin.json") }

// Run gives an operator's command, such as "status", and returns what it printed.
func (c *Cluster) Run(ctx context.Context, args ...string) ([]byte, error) {
	return Operate(ctx, c.binary, c.Credential(), args...)
}

// Operate is Run for any cluster, given the placewell command and a credential.
func Operate(ctx context.Context, binary, credential string, args ...string) ([]byte, error) {
	c := Cluster{binary: binary}
	return output(c.command(ctx, append(slices.Clip(args), "--credential", credential)...))
}

func (c *Cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	cmd.SysProcAttr = dieWithParent()
	return cmd
}

// output runs a command to its end. An error carries the last that it said.
func output(cmd *exec.Cmd) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := Spawn(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if _, exited := errors.AsType[*exec.ExitError](err); exited && stderr.Len() > 0 {
		err = errors.New(lastLines(stderr.Bytes(), 3))
	}
	if err != nil {
		return stdout.Bytes(), fmt.Errorf("placewell %s: %w", cmd.Args[1], err)
	}
	return stdout.Bytes(), nil
}

func lastLines(text []byte, n int) string {
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-n):], "\n")
}

// Close kills every member and its processes, and removes a temporary Dir.
func (c *Cluster) Close() {
	var wg sync.WaitGroup
	all := readProcesses()
	for _, m := range c.Members() {
		wg.Go(func() { m.kill(all); m.forgetMarks() })
	}
	wg.Wait()
	if c.reservation != nil {
		c.reservation.Close()
	}
	c.release()
}
