//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const stall = "stall"

// strike is Injector.Hold, and can also make a member's syncs hang while all its
// other work goes on.
func strike(ctx context.Context, in *fault.Injector, do string, d time.Duration, m *local.Member) error {
	if do != stall {
		return in.Hold(ctx, do, d, m)
	}
	return in.Blame(do, []*local.Member{m}, func() error {
		strace := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(m.PID()),
			"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=60s")
		strace.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := local.Spawn(strace); err != nil {
			return err
		}
		err := errors.Join(synth.Sleep(ctx, d), strace.Process.Kill())
		if ended := strace.Wait(); strace.ProcessState.Exited() {
			return fmt.Errorf("strace stalled nothing: %w", ended)
		}
		return err
	})
}

// The trial is strict, so no request and no deploy may fail.
func TestLeaderLostInEachStepOfARollout(t *testing.T) {
	t.Parallel()
	steps := []string{atCommand, admin.Starting, admin.Scheduled, atCut, admin.Draining}
	for _, do := range []string{workload.Kill, workload.Pause, workload.Partition, stall} {
		t.Run(do, func(t *testing.T) {
			var events []object
			for range steps {
				events = append(events, rolloutAt(1, workload.Same))
			}
			leaders := map[string]bool{}
			judge(t, newTrial(t, 125, events...), func(ctx context.Context, in *fault.Injector) error {
				for i, step := range steps {
					leader, err := in.Leader(ctx, in.Cluster.Managers)
					if err != nil {
						return err
					}
					leaders[leader.Name] = true
					if err := reach(ctx, in, uint64(2+i), step); err != nil {
						return err
					}
					if err := errors.Join(strike(ctx, in, do, 4*time.Second, leader), in.AwaitReplicas(ctx, check.Recovery)); err != nil {
						return err
					}
				}
				return nil
			})
			if len(leaders) < 2 {
				t.Error("no fault unseated the leader")
			}
		})
	}
}
