//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The states of a process, as in proc(5). One that has been reaped counts as dead.
const stopped, dead = "T", "Z"

func stateOf(pid int) string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return dead
	}
	stat, err := process.Stat()
	if err != nil {
		return dead
	}
	return stat.State
}

func isStopped(pid int) bool { return stateOf(pid) == stopped }

// catchThrottling returns a machine whose node it has frozen while that had a process stopped.
func catchThrottling(ctx context.Context, cluster *local.Cluster) (*local.Member, error) {
	machines := cluster.Machines
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		trees := make([][]int, len(machines))
		for i, m := range machines {
			trees[i] = local.Tree(m.PID())
		}
		for range 100 { // a stop is much shorter than a look at the trees
			for i, tree := range trees {
				if !slices.ContainsFunc(tree[1:], isStopped) {
					continue
				}
				_ = syscall.Kill(tree[0], syscall.SIGSTOP) // the trial reports a node that has exited
				if time.Sleep(5 * time.Millisecond); isStopped(tree[0]) && slices.ContainsFunc(tree[1:], isStopped) {
					return machines[i], nil
				}
				_ = syscall.Kill(tree[0], syscall.SIGCONT)
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil, errors.New("no process was seen to be throttled")
}

// residentOf returns the anonymous memory of a process, or 0 if it has exited.
func residentOf(pid int) uint64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // one that has just exited holds nothing
	return status.RssAnon
}

// catchExiting returns a machine whose node it has frozen while a process of version 1 was giving up its memory.
// The node paces that step by step, but may never stop the process, which can still write.
func catchExiting(ctx context.Context, cluster *local.Cluster) (*local.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var s admin.Status
	said, err := cluster.Run(ctx, "status", "--json")
	if err := errors.Join(err, json.Unmarshal(said, &s)); err != nil {
		return nil, err
	}
	hosts, most := map[int]*local.Member{}, map[int]uint64{}
	for _, m := range s.Machines {
		host := cluster.Machines[slices.IndexFunc(cluster.Machines, func(host *local.Member) bool { return host.Name == m.Name })]
		for _, p := range m.Processes {
			if p.Version == 1 {
				hosts[p.PID] = host
			}
		}
	}
	for synth.Sleep(ctx, time.Millisecond) == nil {
		for pid, host := range hosts {
			if isStopped(pid) {
				return nil, fmt.Errorf("%s has stopped a process that is leaving", host.Name)
			}
			resident := residentOf(pid)
			if most[pid] = max(most[pid], resident); resident == 0 || resident > most[pid]*2/3 {
				continue
			}
			_ = syscall.Kill(host.PID(), syscall.SIGSTOP) // the trial reports a node that has exited
			if time.Sleep(5 * time.Millisecond); isStopped(host.PID()) && residentOf(pid) > 0 {
				return host, nil
			}
			_ = syscall.Kill(host.PID(), syscall.SIGCONT)
		}
	}
	return nil, errors.New("no process was seen to give up its memory in steps")
}

// killNode kills a node but not its processes, which must end within the lease.
func killNode(ctx context.Context, m *local.Member) error {
	tree := local.Tree(m.PID())
	err := errors.Join(syscall.Kill(tree[0], syscall.SIGKILL), synth.Sleep(ctx, lease.DefaultLength))
	for _, pid := range tree[1:] {
		if state := stateOf(pid); state != dead {
			err = errors.Join(err, fmt.Errorf("process %d has outlived its node, in state %s", pid, state), syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	m.Kill()
	return errors.Join(err, m.Start())
}

// freezeNode leaves a frozen node so for longer than its lease. Its processes are not struck.
func freezeNode(ctx context.Context, m *local.Member) error {
	return errors.Join(synth.Sleep(ctx, 2*lease.DefaultLength), syscall.Kill(m.PID(), syscall.SIGCONT))
}

// A node stops and continues a version that starts beside another, and lets one that exits free its memory
// in steps. Here it is lost between the two signals, or between two steps. The rollout must end all the same.
func TestNodeLostWhileItHasAProcessStopped(t *testing.T) {
	t.Parallel()
	for step, catch := range map[string]func(context.Context, *local.Cluster) (*local.Member, error){
		admin.Starting: catchThrottling, admin.Draining: catchExiting,
	} {
		for name, lose := range map[string]func(context.Context, *local.Member) error{"killed": killNode, "frozen": freezeNode} {
			t.Run(step+"/"+name, func(t *testing.T) {
				l := newTrial(t, 60, rolloutAt(3, workload.Convertible))
				l.MemoryScale = 5                        // so that a start and an exit are worth throttling
				l.ManagerFlags = []string{"--standby=0"} // so that the exit follows the drain
				allDone(t, judge(t, l, func(ctx context.Context, in *fault.Injector) error {
					if err := reach(ctx, in, 2, step); err != nil {
						return err
					}
					m, err := catch(ctx, in.Cluster)
					if err != nil {
						return err
					}
					err = in.Blame("node "+name, []*local.Member{m}, func() error { return lose(ctx, m) })
					if err = errors.Join(err, reach(ctx, in, 2, admin.Done), synth.Sleep(ctx, lease.DefaultLength)); err != nil {
						return err
					}
					if slices.ContainsFunc(local.Tree(m.PID()), isStopped) {
						return fmt.Errorf("%s has left a process stopped", m.Name)
					}
					return nil
				}))
			})
		}
	}
}
