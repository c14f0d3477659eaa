//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

var earlier = flag.String("earlier", "", "a checkout of an earlier release, for the tests of upgrades")

// The servers and the first build are of an earlier release. Each server is restarted
// on this one, as docs/operations.md says. No fault is recorded, so nothing may fail.
func TestUpgradeUnderLoad(t *testing.T) {
	if *earlier == "" {
		t.Skip("run scripts/check-upgrade, or give -earlier DIR")
	}
	l := newTrial(t, 130, rolloutAt(105, workload.Convertible))
	must.Pass(t, l.Compile(t.Context()))
	in := func(names ...string) string { return filepath.Join(l.Dir, filepath.Join(names...)) }
	must.Pass(t, os.WriteFile(in("workload.json"), l.File, 0o600))
	build := exec.Command("go", "run", "./cmd/trial", "build", in("workload.json"), in("earlier"), "--audit-dir", in("audit"))
	build.Dir, build.Stderr = *earlier, t.Output()
	command := in("bin", program.Command)
	must.Pass(t, errors.Join(build.Run(), os.Rename(command, in("upgrade")),
		os.Rename(in("earlier", program.Command), command), os.Rename(in("earlier", "b1"), in("bin", "b1"))))

	l.Script = func(ctx context.Context, faults *fault.Injector) error {
		if err := errors.Join(synth.Sleep(ctx, 3*time.Second), os.Rename(in("upgrade"), command)); err != nil {
			return err
		}
		c := faults.Cluster
		for _, m := range slices.Concat(c.Managers, c.Shards[0], c.Machines) {
			name := m.Address
			if m.Gateway != "" {
				name = m.Name
			}
			if err := errors.Join(m.Stop(), m.Start()); err != nil {
				return err
			}
			if _, err := c.Run(ctx, "await", name); err != nil {
				return err
			}
			faults.Operator.Say("%s is upgraded", m.Name)
		}
		return reach(ctx, faults, 2, admin.Done)
	}
	r := must.Have(l.Run(t.Context()))(t)
	if r.Print(l.Out); r.Violations > 0 || r.Behind != "" {
		t.Fail()
	}
}
