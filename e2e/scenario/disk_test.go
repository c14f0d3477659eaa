//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const roomy = "size=2g"

// diskDirs lists where the members of a trial will keep their files.
func diskDirs(l *trial.Local) (dirs []string) {
	names := []string{"store1a", "store1b", "store1c"}
	for i := range max(l.Managers, l.Machines) {
		names = append(names, fmt.Sprint("manager", i+1), fmt.Sprint("machine", i+1))
	}
	for _, name := range names {
		dirs = append(dirs, filepath.Join(filepath.Dir(l.Logs()), name))
	}
	return dirs
}

// ownDisks gives each member of a trial a file system to itself.
func ownDisks(t *testing.T, l *trial.Local) *trial.Local {
	for _, dir := range diskDirs(l) {
		must.Pass(t, errors.Join(os.MkdirAll(dir, 0o700), unix.Mount("disk", dir, "tmpfs", 0, roomy)))
		t.Cleanup(func() { must.Pass(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	}
	return l
}

// fill shrinks the members' disks to what they hold, while during runs.
func fill(in *fault.Injector, during func() error, members ...*local.Member) error {
	return in.Blame("full disk", members, func() (err error) {
		for _, m := range members {
			for shrunk := error(unix.EINVAL); errors.Is(shrunk, unix.EINVAL); { // it has grown meanwhile
				var disk unix.Statfs_t
				err = errors.Join(err, unix.Statfs(m.Dir, &disk))
				shrunk = unix.Mount("", m.Dir, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", max(1, disk.Blocks-disk.Bfree)))
			}
			if os.WriteFile(filepath.Join(m.Dir, "probe"), make([]byte, 1<<20), 0o600) == nil {
				err = errors.Join(err, fmt.Errorf("the disk of %s is not full", m.Name))
			}
		}
		err = errors.Join(err, during())
		for _, m := range members {
			err = errors.Join(err, unix.Mount("", m.Dir, "", unix.MS_REMOUNT, roomy))
		}
		return err
	})
}

// One rollout begins and ends with a full disk at the leading manager, the
// shard's leader and a machine.
func TestOneFullDiskOfEachKind(t *testing.T) {
	r := judge(t, ownDisks(t, newTrial(t, 50, rolloutAt(3, workload.Convertible))), func(ctx context.Context, in *fault.Injector) error {
		manager, err := in.Leader(ctx, in.Cluster.Managers)
		if err != nil {
			return err
		}
		store, err := in.Leader(ctx, in.Cluster.Shards[0])
		if err != nil {
			return err
		}
		return fill(in, func() error { return reach(ctx, in, 2, admin.Done) }, in.Cluster.Machines[0], manager, store)
	})
	if allDone(t, r); r.NotDone > 0 {
		t.Errorf("%d requests were not done", r.NotDone)
	}
}

// Requests and the first deploy may fail, but all must heal without a restart.
func TestEveryDiskFull(t *testing.T) {
	r := judge(t, ownDisks(t, newTrial(t, 70, rolloutAt(3, workload.Same), rolloutAt(25, workload.Convertible))),
		func(ctx context.Context, in *fault.Injector) error {
			err := fill(in, func() error { return synth.Sleep(ctx, 15*time.Second) }, in.Cluster.Members()...)
			return errors.Join(err, in.AwaitReplicas(ctx, check.Recovery))
		})
	r.Rollouts = r.Rollouts[1:]
	allDone(t, r)
}
