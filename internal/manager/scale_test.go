package manager_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var (
	fleetSize     = flag.Int("fleet", 0, "run TestScale with this many machines")
	fleetProfiles = flag.String("fleet-profiles", "", "a directory for the CPU profiles of TestScale, which then has no faults")
	fleetModules  = flag.Int("fleet-modules", 200, "how many modules TestScale runs, a quarter of which fit a machine")
	fleetPacket   = flag.Duration("fleet-packet", 0, "how long each of TestScale's managers takes over a packet")
	fleetCuts     = flag.Uint64("fleet-cuts", 1, "how many rollouts TestScale makes")
	rollouts      = flag.Int("rollouts", 0, "make TestManyRollouts compare the manager after this many and twice as many")
)

// childEnv makes the test binary run one manager, whose cost can then be measured, or a crowd.
const childEnv = "PLACEWELL_TEST_MANAGER"

type child struct {
	Dir, Address, Profile string
	Managers              []string
	Credential, Authority []byte
	Packet                time.Duration
	// A crowd has Puppets, which are numbered from First.
	First, Puppets int
	Memory         int64
	Zone           string
}

func TestMain(m *testing.M) {
	if text := os.Getenv(childEnv); text != "" {
		if err := runChild(text); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
	clock.FollowPackageTime()
	os.Exit(m.Run())
}

// runChild runs until its standard input closes.
func runChild(text string) error {
	var c child
	if err := json.Unmarshal([]byte(text), &c); err != nil {
		return err
	}
	credential, err := pki.Decode(c.Credential)
	if err != nil {
		return err
	}
	if file, err := os.Create(c.Profile); err == nil && pprof.StartCPUProfile(file) == nil {
		defer pprof.StopCPUProfile()
	}
	if c.Puppets > 0 {
		return runCrowd(c, credential)
	}
	authority, err := pki.DecodeAuthority(c.Authority)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Address)
	if err != nil {
		return err
	}
	dialer := &rpc.Dialer{Credential: credential}
	if c.Packet > 0 {
		slow := &slowNetwork{Listener: listener, packet: c.Packet}
		listener, dialer.Network = slow, slow.dial
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // only its end matters
		stop()
	}()
	return manager.Run(ctx, manager.Config{
		Dir: c.Dir, Listener: listener, Address: c.Address, Managers: c.Managers,
		Credential: credential, Dialer: dialer, Authority: authority,
	})
}

// spawnManager starts a manager as a process with two cores.
func (c *cluster) spawnManager(address string) *os.Process {
	config := child{Dir: c.TempDir(), Address: address, Managers: c.addresses, Credential: c.dialer(pki.Manager).Credential.Encode(), Authority: c.authority.Encode()}
	config.Packet = *fleetPacket
	process, _, _ := c.spawn(config)
	return process
}

func (c *cluster) spawn(config child) (*os.Process, io.Writer, io.Reader) {
	if *fleetProfiles != "" {
		config.Profile = filepath.Join(*fleetProfiles, cmp.Or(config.Address, fmt.Sprint("crowd", config.First))+".pprof")
	}
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", childEnv+"="+string(must(json.Marshal(config))(c.T)))
	cmd.Stderr = c.Output()
	stdin, stdout := must(cmd.StdinPipe())(c.T), must(cmd.StdoutPipe())(c.T)
	c.ok(cmd.Start())
	c.Cleanup(func() {
		stdin.Close()
		_ = cmd.Process.Signal(syscall.SIGCONT) // it may be stopped, or dead already
		_ = cmd.Wait()
	})
	return cmd.Process, stdin, stdout
}

// TestScale runs five real managers against many puppets and modules, and
// reports what each phase costs the leader.
func TestScale(t *testing.T) {
	if *fleetSize == 0 {
		t.Skip("it is a measurement; pass -fleet 5000")
	}
	c := newCluster(t, 5, lease.DefaultLength)
	c.memory = int64(*fleetModules/4) * moduleMemory
	processes := map[string]*os.Process{}
	for _, address := range c.addresses {
		processes[address] = c.spawnManager(address)
	}
	c.ok(c.Bootstrap(t.Context()))
	leader := func() *os.Process { return processes[must(c.Status(t.Context()))(t).Leader] }

	var crowds []crowd
	var admits control.Version
	phase := func(name string, run func()) {
		before, began := map[int]usage{}, time.Now()
		for _, p := range processes {
			before[p.Pid] = c.usage(p)
		}
		run()
		seconds, p := time.Since(began).Seconds(), leader()
		now, h := c.usage(p), c.health(crowds)
		t.Logf("%5d machines, %-13s %5.1f s, leader %.2f cores, %4d MiB, %4d sockets, %6.0f B/s a machine; held %v; least lease left %v",
			*fleetSize, name, seconds, (now.cpu-before[p.Pid].cpu)/seconds, now.memory>>20, now.sockets,
			float64(h.Bytes)/seconds/float64(*fleetSize), h.Hold.Round(100*time.Microsecond),
			min(h.Slack, lease.DefaultLength).Round(time.Millisecond))
		if h.Slack <= 0 || h.Blind > 0 {
			t.Errorf("%s: a lease had %v left, and %d orders left a module with no peer", name, h.Slack, h.Blind)
		}
		admits = h.Admits
	}
	deploy := func(binary string) func() {
		d := build(*fleetModules, "")
		for i := chainLength - 1; i < len(d.Release.Program.Modules); i += len(d.Release.Program.Modules) / 5 {
			d.Release.Program.Modules[i].Keyed = true
		}
		return func() { c.equal(c.deploy(binary, d).State, admin.Done) }
	}
	// A lease that has not been renewed since the fault has ended by the time this looks.
	outlast := func(name string, fault func(*os.Process)) {
		phase(name, func() {
			fault(leader())
			time.Sleep(lease.DefaultLength + time.Second)
		})
		if admits != 1+*fleetCuts {
			t.Errorf("%s: some gateway admits to version %d", name, admits)
		}
	}
	phase("join", func() { crowds = c.spawnCrowds(*fleetSize) })
	phase("first deploy", deploy("b1"))
	phase("learning", func() { time.Sleep(30 * time.Second) })
	for i := range *fleetCuts {
		phase("rollout", deploy(fmt.Sprint("b", 2+i)))
	}
	phase("steady", func() { time.Sleep(20 * time.Second) })
	lost := slices.DeleteFunc(slices.Clone(crowds), func(c crowd) bool { return c.config.Zone != "zone0" })
	crowds = slices.DeleteFunc(crowds, func(c crowd) bool { return c.config.Zone == "zone0" })
	phase("zone lost", func() {
		for _, crowd := range lost {
			c.ok(crowd.process.Kill())
		}
		time.Sleep(lease.DefaultLength + 5*time.Second)
	})
	phase("zone returns", func() {
		for _, crowd := range lost {
			crowds = append(crowds, c.spawnCrowd(crowd.config))
		}
		time.Sleep(25 * time.Second)
	})
	if *fleetProfiles != "" {
		return // A leader that is killed writes no profile.
	}
	outlast("all reconnect", func(*os.Process) {
		for _, crowd := range crowds {
			must(fmt.Fprintln(crowd.ask, hangUp))(t)
		}
	})
	outlast("leader killed", func(p *os.Process) { c.ok(p.Kill()) })
	outlast("leader frozen", func(p *os.Process) { c.ok(p.Signal(syscall.SIGSTOP)) })
}

type usage struct {
	cpu             float64
	memory, sockets int
}

func (c *cluster) usage(p *os.Process) usage {
	proc := must(procfs.NewProc(p.Pid))(c.T)
	stat := must(proc.Stat())(c.T)
	targets, _ := proc.FileDescriptorTargets()
	sockets := slices.DeleteFunc(targets, func(target string) bool { return !strings.HasPrefix(target, "socket:") })
	return usage{stat.CPUTime(), stat.ResidentMemory(), len(sockets)}
}

// TestManyRollouts shows that rollouts leave nothing behind in a manager.
func TestManyRollouts(t *testing.T) {
	if *rollouts == 0 {
		t.Skip("it is slow; pass -rollouts 200")
	}
	c := newCluster(t, 1, shortLease/2)
	c.startManager(c.addresses[0])
	c.ok(c.Bootstrap(t.Context()))
	c.join(4)
	path := c.binary("b")
	type footprint struct{ Goroutines, Descriptors, HeapKiB, BackupBytes int }
	var half, end footprint
	for i := 1; i <= 2**rollouts; i++ {
		must(c.Deploy(t.Context(), path, build(45, fmt.Sprint(i)), nil))(t)
		if i%*rollouts != 0 {
			continue
		}
		var backup bytes.Buffer
		c.ok(c.Backup(t.Context(), &backup))
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		descriptors := must(must(procfs.Self())(t).FileDescriptorsLen())(t)
		half, end = end, footprint{runtime.NumGoroutine(), descriptors, int(memory.HeapAlloc >> 10), backup.Len()}
		t.Logf("after %d rollouts: %+v", i, end)
	}
	grew := func(before, after int) bool { return after > before+before/4 }
	if grew(half.Goroutines, end.Goroutines) || grew(half.Descriptors, end.Descriptors) ||
		grew(half.HeapKiB, end.HeapKiB) || grew(half.BackupBytes, end.BackupBytes) {
		t.Errorf("%+v grew to %+v", half, end)
	}
}
