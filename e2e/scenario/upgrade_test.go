//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The servers and the first build are of the previous release. Each server is restarted
// on this one, as docs/upgrading.md says. No fault is recorded, so nothing may fail,
// and nothing may alarm the operator.
func TestUpgradeUnderLoad(t *testing.T) {
	source := previous.source(t)
	l := newTrial(t, 130, rolloutAt(105, workload.Convertible))
	cores.Lock()
	defer cores.Unlock()
	must.Pass(t, l.Compile(t.Context()))
	in := func(names ...string) string { return filepath.Join(l.Dir, filepath.Join(names...)) }
	must.Pass(t, os.WriteFile(in("workload.json"), l.File, 0o600))
	build := exec.Command("go", "run", "./cmd/trial", "build", in("workload.json"), in("earlier"), "--audit-dir", in("audit"))
	build.Dir, build.Stderr = source, t.Output()
	command := in("bin", program.Command)
	must.Pass(t, errors.Join(build.Run(), os.Rename(command, in("upgrade")),
		os.Rename(in("earlier", program.Command), command), os.Rename(in("earlier", "b1"), in("bin", "b1"))))
	l.FirstIsEarlier = true

	l.Script = func(ctx context.Context, faults *fault.Injector) error {
		if err := errors.Join(synth.Sleep(ctx, 3*time.Second), os.Rename(in("upgrade"), command)); err != nil {
			return err
		}
		c := faults.Cluster
		stopWatching := watchForAlarms(ctx, t, c)
		defer stopWatching()
		members := slices.Concat(c.Managers, c.Shards[0], c.Machines)
		for _, m := range members {
			name := m.Address
			if m.Gateway != "" {
				name = m.Name
			}
			if err := errors.Join(m.Stop(), m.Start()); err != nil {
				return err
			}
			said, err := c.Run(ctx, "await", name)
			if err != nil {
				return err
			}
			if strings.Contains(string(said), "recover") {
				t.Errorf("await %s suggested a recovery:\n%s", name, said)
			}
			faults.Operator.Say("%s is upgraded", m.Name)
		}
		if status, err := c.Run(ctx, "status"); !strings.Contains(string(status), fmt.Sprintf("members   %d on v0.10.0\n", len(members))) {
			t.Errorf("the status does not show every member as upgraded (%v):\n%s", err, status)
		}
		return reach(ctx, faults, 2, admin.Done)
	}
	r := must.Have(l.Run(t.Context()))(t)
	if r.Print(l.Out); r.Violations > 0 || r.Behind != "" {
		t.Fail()
	}
}

// watchForAlarms fails the test at the first status that reports a problem, until stop is called.
func watchForAlarms(ctx context.Context, t *testing.T, c *local.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for synth.Sleep(ctx, 200*time.Millisecond) == nil {
			status, err := c.Run(ctx, "status")
			text := string(status)
			if ctx.Err() == nil && (err != nil || strings.Contains(text, "\nPROBLEM") || strings.Contains(text, "recover")) {
				t.Errorf("a false alarm (%v):\n%s", err, text)
				return
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

// The lead of each group goes to its one upgraded member and back, with a deploy under each leader.
func TestUpgradeThatStopsHalfWay(t *testing.T) {
	r := newEarlierRig(t, previous)
	manager, store := r.Managers[0], r.Shards[0][0]
	r.restartOn(today(), manager, store)
	r.ok("await", manager.Address)
	r.ok("await", store.Address)
	r.install(previous.binaries(t), "placewell")
	r.giveLead(manager, r.Managers)
	r.giveLead(store, r.Shards[0])
	must.Pass(t, r.deploy(r.binary("both")))
	r.count(1, 2)
	r.install(today(), "placewell")
	if status := r.ok("status"); !strings.Contains(status, "2 on v0.10.0, 6 on v0.9.0") {
		t.Errorf("the status does not show the releases:\n%s", status)
	}

	// No format has been raised, so both can go back with their disks.
	r.restartOn(previous.binaries(t), manager, store)
	r.ok("await", manager.Address)
	r.ok("await", store.Address)
	r.awaitSweep()
	must.Pass(t, r.deploy(r.binary("new")))
	r.count(1, 3)
}

// The older command would drop the parts of a program's description that it does not know, and so would older members.
func TestUpgradeComesBeforeABuildOfThisRelease(t *testing.T) {
	r := newEarlierRig(t, previous)
	rebuilt := today() + "/old"
	r.install(today(), "placewell")
	r.says(r.deploy(rebuilt), "needs every manager to run v0.10.0")
	r.restartOn(today(), r.Managers...)
	r.awaitLog(managersUpgraded, r.Managers...)
	r.awaitService()
	r.says(r.deploy(rebuilt), "needs every node to run v0.10.0")
	r.install(previous.binaries(t), "placewell")
	r.says(r.deploy(rebuilt), "upgrade the command")
	must.Pass(t, r.deploy(r.binary("both")))
}

// The older node drops the parts of the program's description that it does not know. That is no fault of the program.
func TestUpgradeIsAskedOfANodeThatJoinsWithTheOlderRelease(t *testing.T) {
	r := newEarlierRig(t, previous)
	r.restartOn(today(), slices.Concat(r.Managers, r.Shards[0], r.Machines)...)
	r.awaitLog(managersUpgraded, r.Managers...)
	for _, machine := range r.Machines {
		r.ok("await", machine.Name)
	}
	must.Pass(t, r.deploy(today()+"/old"))

	late := r.Machines[1]
	r.restartOn(previous.binaries(t), late)
	r.install(today(), "placewell")
	must.Eventually(t, "the status asks for the node's upgrade", func() bool {
		return strings.Contains(r.ok("status"), "built with v0.10.0, and its node runs v0.9.0; upgrade the node")
	})
	r.restartOn(today(), late)
	r.ok("await", late.Name)
	r.awaitService()
	r.count(1, 2)
}

// giveLead restarts the other members of a group in turn, until the chosen one leads.
func (r *rig) giveLead(chosen *local.Member, group []*local.Member) {
	must.Eventually(r.t, chosen.Name+" leads", func() bool {
		for line := range strings.Lines(r.ok("status")) {
			for _, m := range group {
				if !strings.Contains(strings.Join(strings.Fields(line), " "), m.Address+" leader") {
					continue
				}
				if m == chosen {
					return true
				}
				must.Pass(r.t, errors.Join(m.Stop(), m.Start()))
				r.ok("await", m.Address)
			}
		}
		return false
	})
}
