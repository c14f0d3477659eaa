//go:build scenarios

package scenario

import (
	"context"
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
func catchThrottling(ctx context.Context, machines []*local.Member) (*local.Member, error) {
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

// A node stops and continues a version that starts or exits beside another. Here
// it is lost between the two signals. The rollout must end all the same.
func TestNodeLostWhileItHasAProcessStopped(t *testing.T) {
	t.Parallel()
	for _, step := range []string{admin.Starting, admin.Draining} {
		for name, lose := range map[string]func(context.Context, *local.Member) error{"killed": killNode, "frozen": freezeNode} {
			t.Run(step+"/"+name, func(t *testing.T) {
				l := newTrial(t, 60, rolloutAt(3, workload.Convertible))
				l.MemoryScale = 5                        // so that a start and an exit are worth throttling
				l.ManagerFlags = []string{"--standby=0"} // so that the exit follows the drain
				allDone(t, judge(t, l, func(ctx context.Context, in *fault.Injector) error {
					if err := reach(ctx, in, 2, step); err != nil {
						return err
					}
					m, err := catchThrottling(ctx, in.Cluster.Machines)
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
