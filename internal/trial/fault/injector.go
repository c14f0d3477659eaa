// Package fault causes a workload's faults on a local cluster, with signals, file
// operations and the kernel's packet filter. The product has no hook for any of it.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Injector causes the faults of one run. Call Prepare, Run and Record in turn.
type Injector struct {
	Workload *workload.Workload
	Cluster  *local.Cluster
	Operator *operator.Operator
	// Network may be nil if the workload has no partition.
	Network *Network
	Seed    uint64

	origin time.Time

	mu      sync.Mutex // held while a fault strikes or heals
	random  *rand.Rand
	states  map[*local.Member]*state
	faults  []history.Fault
	struck  []blow
	cutOffs []history.CutOff
	beyond  string
}

func oldCopy(m *local.Member) string { return m.Dir + ".old" }

// Prepare copies the disks that an event may put back. A member is stopped while
// it is copied, so the copy is what a crash would have left.
func (in *Injector) Prepare() error {
	in.random, in.states = rand.New(rand.NewPCG(in.Seed, 1<<63)), map[*local.Member]*state{}
	for _, m := range in.Cluster.Members() {
		in.states[m] = new(state)
	}
	copied := map[*local.Member]bool{}
	for _, e := range in.Workload.Events {
		for _, m := range in.candidates(e.Who) {
			if e.Do != workload.OldDisk || copied[m] {
				continue
			}
			copied[m] = true
			m.Pause()
			time.Sleep(20 * time.Millisecond) // for the system calls under way
			err := copyDisk(oldCopy(m), m.Dir)
			m.Resume()
			if err != nil {
				return fmt.Errorf("copying the disk of %s: %w", m.Name, err)
			}
		}
	}
	return nil
}

func copyDisk(to, from string) error {
	return errors.Join(os.Mkdir(to, 0o700), os.CopyFS(to, os.DirFS(from)))
}

func (in *Injector) candidates(t workload.Target) (members []*local.Member) {
	switch t.Kind {
	case workload.Leader, workload.Managers:
		return in.Cluster.Managers
	case workload.Stores:
		for _, shard := range in.Cluster.Shards {
			members = append(members, shard...)
		}
		return members
	}
	return in.Cluster.Machines
}

// Run causes each fault at its time after origin, and returns when all have healed.
// A script, if there is one, runs meanwhile and may call Hold and Blame.
func (in *Injector) Run(ctx context.Context, origin time.Time, script func(context.Context, *Injector) error) error {
	in.origin = origin
	healing, ctx := errgroup.WithContext(ctx)
	if script != nil {
		healing.Go(func() error { return script(ctx, in) })
	}
	healing.Go(func() error {
		for _, e := range in.Workload.Events {
			if !e.IsFault() {
				continue
			}
			if err := synth.Sleep(ctx, time.Until(origin.Add(workload.Seconds(e.AtS)))); err != nil {
				return err
			}
			var heal func() error
			members, processes, err := in.choose(ctx, e)
			if err == nil {
				heal, err = in.strike(e, members, processes)
			}
			if err != nil {
				return fmt.Errorf("%s %s: %w", e.Do, e.Target, err)
			}
			if e.ForS != nil {
				healing.Go(func() error {
					if err := synth.Sleep(ctx, workload.Seconds(*e.ForS)); err != nil {
						return err
					}
					return heal()
				})
			}
		}
		return nil
	})
	return healing.Wait()
}

func (in *Injector) strike(e workload.Event, members []*local.Member, processes []*os.Process) (heal func() error, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	f := history.Fault{Do: e.Do, Target: e.Target, Start: time.Since(in.origin)}
	for _, m := range members {
		if f.Members = append(f.Members, m.Name); m.Gateway != "" {
			f.Machines = append(f.Machines, history.Machine{Name: m.Name, Gateway: m.Gateway, IPs: []string{m.IP.String()}})
		}
	}
	f.Confined = e.Who.Kind != workload.OneModule && len(f.Machines) == len(members)
	what := fmt.Sprintf("%s %s (%s)", e.Do, e.Target, strings.Join(f.Members, " "))
	in.Operator.Say("%s", what)
	var undo func() error
	switch {
	case e.Who.Kind == workload.OneModule && (e.Do == workload.Kill || e.Do == workload.Pause):
		members, undo = nil, signal(processes, e.Do)
	case e.Do == workload.Partition:
		undo, err = in.partition(members, e.From)
	case e.Do == workload.Pause:
		undo = in.pause(members)
	case e.Do == workload.Kill || e.Do == workload.Wipe || e.Do == workload.OldDisk:
		undo, err = in.kill(members, e.Do)
	default:
		undo = func() error { return nil } // a script causes it
	}
	if f.End = f.Start; e.ForS == nil {
		for _, m := range members {
			in.states[m].lost = true
			if e.Do == workload.Pause && m.Gateway != "" {
				f.End = history.Never // its port goes on accepting clients
			}
		}
	}
	index := len(in.faults)
	in.faults = append(in.faults, f)
	in.struck = append(in.struck, blow{index, members, e.ForS == nil})
	in.takeStock()
	return func() error {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.Operator.Say("end of %s", what)
		err := undo()
		in.faults[index].End = time.Since(in.origin)
		return err
	}, err
}

// signal strikes a module's processes. Killed ones are the runtime's to restart.
func signal(processes []*os.Process, do string) (undo func() error) {
	send := func(s syscall.Signal) {
		for _, p := range processes {
			_ = p.Signal(s) // fails only if it has exited
		}
	}
	if do == workload.Kill {
		send(syscall.SIGKILL)
	} else {
		send(syscall.SIGSTOP)
	}
	return func() error { send(syscall.SIGCONT); return nil }
}

// change adds to one of the members' counts of faults.
func (in *Injector) change(members []*local.Member, f func(*state)) {
	for _, m := range members {
		f(in.states[m])
	}
	in.takeStock()
}

func atOnce(members []*local.Member, f func(*local.Member) error) error {
	var g errgroup.Group
	for _, m := range members {
		g.Go(func() error { return f(m) })
	}
	return g.Wait()
}

func (in *Injector) pause(members []*local.Member) (undo func() error) {
	_ = atOnce(members, func(m *local.Member) error { m.Pause(); return nil })
	in.change(members, func(s *state) { s.paused++ })
	return func() error {
		in.change(members, func(s *state) { s.paused-- })
		return atOnce(members, func(m *local.Member) error {
			if in.states[m].paused == 0 {
				m.Resume()
			}
			return nil
		})
	}
}

func (in *Injector) kill(members []*local.Member, do string) (undo func() error, err error) {
	err = atOnce(members, func(m *local.Member) error {
		if err := m.Err(); err != nil {
			return err
		}
		if m.Kill(); do == workload.Kill {
			return nil
		}
		if err := os.RemoveAll(m.Dir); err != nil || do == workload.Wipe {
			return err
		}
		return copyDisk(m.Dir, oldCopy(m))
	})
	in.change(members, func(s *state) { s.down++ })
	return func() error {
		in.change(members, func(s *state) { s.down-- })
		return atOnce(members, func(m *local.Member) (err error) {
			if s := in.states[m]; s.down == 0 {
				if err = m.Start(); s.paused > 0 {
					m.Pause()
				}
			}
			return err
		})
	}, err
}

func (in *Injector) partition(members []*local.Member, from string) (undo func() error, err error) {
	peers := in.Cluster.Members()
	if from == workload.Managers {
		peers = in.Cluster.Managers
	}
	heal, err := in.Network.Cut(addresses(members), addresses(peers))
	in.change(members, func(s *state) { s.cut++ })
	return func() error {
		in.change(members, func(s *state) { s.cut-- })
		return heal()
	}, err
}

func addresses(members []*local.Member) (list []netip.Addr) {
	for _, m := range members {
		list = append(list, m.IP)
	}
	return list
}
