package fault

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// strike causes a fault and records it. The record starts before any host strikes, and a
// cut-off only after they all have, so that neither can accuse the runtime falsely.
func (in *Injector) strike(e workload.Event, v victims, elsewhere func() error) (heal func() error, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	f := in.describe(e, v.members)
	what := fmt.Sprintf("%s %s (%s)", f.Do, e.Target, strings.Join(f.Members, " "))
	in.Operator.Say("%s", what)
	soFar := append(slices.Clone(in.SoFar()), f)
	soFar[len(soFar)-1].End = history.Never
	in.soFar.Store(&soFar)
	if elsewhere != nil {
		if err := elsewhere(); err != nil {
			return nil, err
		}
	}
	members := v.members
	var undo func() error
	switch {
	case e.Do == workload.Sick:
		members = nil
		undo, err = sicken(v.members, e, len(soFar))
	case e.Who.Kind == workload.OneModule && (e.Do == workload.Kill || e.Do == workload.Pause):
		members, undo = nil, signal(v.processes, e.Do)
	case e.Do == workload.Partition || e.Do == workload.Loss:
		undo, err = in.dropPackets(e, v)
	case e.Do == workload.Slow:
		undo = in.slow(members, rhythmOf(e))
	case e.Do == workload.Pause:
		undo = in.pause(members)
	case e.Do == workload.Kill || e.Do == workload.Wipe || e.Do == workload.OldDisk:
		undo, err = in.kill(members, e.Do)
	default:
		undo = func() error { return nil } // a script causes it
	}
	if f.End = f.Start; e.ForS == nil && !impairs(e) {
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
		healed := slices.Clone(in.SoFar())
		healed[len(soFar)-1] = in.faults[index]
		in.soFar.Store(&healed)
		return err
	}, err
}

// impairs reports whether the event leaves its target able to do its part, if worse.
func impairs(e workload.Event) bool {
	return e.Do == workload.Slow || e.Do == workload.Loss ||
		e.Do == workload.Partition && !slices.Contains([]string{workload.All, workload.Managers}, cmp.Or(e.From, workload.All))
}

// describe returns the record of a fault that starts now.
func (in *Injector) describe(e workload.Event, members []*local.Member) history.Fault {
	f := history.Fault{Do: e.Do, Target: e.Target, Start: time.Since(in.origin)}
	f.OneZone = e.Who.IsZone() && e.Who.Count(0) == 1
	for _, m := range members {
		if f.Members = append(f.Members, m.Name); m.Gateway != "" {
			f.Machines = append(f.Machines, Identity(m))
		}
	}
	f.Confined = e.Who.Kind != workload.OneModule && len(f.Machines) == len(members)
	switch e.Do {
	case workload.Sick:
		// A request that hangs names only its first callee, so it is traced by its route and not by a machine.
		if f.Do, f.Confined = e.Module+" "+e.How, false; e.How == synth.Blocks || e.How == synth.Deadlocks {
			f.Routes = in.Workload.RoutesThrough(e.Module)
		}
	case workload.Slow:
		f.Tolerated = e.Who.Kind == workload.Stores // A slow shard may delay requests, and must fail none.
	case workload.Partition:
		// A machine that still reaches the other managers must serve on.
		f.Tolerated = e.From == workload.Leader && f.Confined && len(in.Cluster.Managers) > 1
		if impairs(e) {
			f.Do += " from " + e.From
		}
		if e.Way == workload.In || e.Way == workload.Out {
			f.Do += " " + e.Way
		}
	}
	return f
}

// Identity returns the names by which a request's attempts may mention a machine.
func Identity(m *local.Member) history.Machine {
	return history.Machine{Name: m.Name, Gateway: m.Gateway, IPs: []string{m.IP.String()}, Ports: m.Ports}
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
		if err := m.Err(); err != nil || m.Remote {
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
