//go:build scenarios

package scenario

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// filesIn describes everything under dir, by its path.
func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must.Pass(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		var content []byte
		if info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		}
		files[path] = fmt.Sprint(info.ModTime(), sha256.Sum256(content))
		return err
	}))
	return files
}

// refusesUpgrade starts a member on this release, and requires that it exits and leaves its directory as it was.
// It starts the member on the release of its cluster again, and returns the refusal.
func (r *rig) refusesUpgrade(m *local.Member, cluster *release) (refusal error) {
	r.t.Helper()
	must.Pass(r.t, m.Stop())
	before := filesIn(r.t, m.Dir)
	r.restartOn(today(), m)
	must.Eventually(r.t, m.Name+" exits", func() bool { refusal = m.Err(); return refusal != nil })
	r.says(refusal, "start it with the old binary")
	if !maps.Equal(before, filesIn(r.t, m.Dir)) {
		r.t.Errorf("%s has changed its directory", m.Name)
	}
	r.restartOn(cluster.binaries(r.t), m)
	if m.Gateway == "" {
		r.ok("await", m.Address)
	}
	return refusal
}

// stopAndUpgradeTo starts all members on a release at once, which checks none of their builds.
func (r *rig) stopAndUpgradeTo(e *release) {
	r.restartOn(e.binaries(r.t), r.Members()...)
	r.install(e.binaries(r.t), shapes...)
	for _, m := range slices.Concat(r.Managers, r.Shards[0]) {
		r.ok("await", m.Address)
	}
}

func TestUpgradeWaitsUntilNoEarlierBuildIsNeeded(t *testing.T) {
	r := newEarlierRig(t, v08)
	must.Pass(t, r.deploy(filepath.Join(v07.binaries(t), "old")))
	r.stopAndUpgradeTo(previous)
	manager := r.Managers[0]
	r.says(r.refusesUpgrade(manager, previous), "version 2 serves", v07.refusal(), "build the program with v0.9.0", "stop every member")
	r.says(r.refusesUpgrade(r.Shards[0][0], previous), "upgrade the managers first")
	r.says(r.refusesUpgrade(r.Machines[0], previous), "upgrade the managers first")

	// The managers are refused even if none is left to answer, since the other members run.
	for _, m := range r.Managers {
		m.Kill()
	}
	r.restartOn(today(), r.Managers...)
	for _, m := range r.Managers {
		must.Eventually(t, m.Name+" exits", func() bool { return m.Err() != nil })
		r.says(m.Err(), "version 2 serves")
	}
	r.restartOn(previous.binaries(t), r.Managers...)
	r.awaitProblem(v07.refusal())

	// A rollback passes over a build that is the same as the serving one, so one more deploy of that is not enough.
	for range 2 {
		must.Pass(t, r.deploy(r.binary("old")))
	}
	refusal := r.refusesUpgrade(manager, previous)
	r.awaitService()
	r.count(1, 2)
	r.says(refusal, "version 2 is the target of a rollback", v07.refusal())
	counts := regexp.MustCompile(`--again. (\d) times`).FindAllStringSubmatch(refusal.Error(), -1)
	for range must.Have(strconv.Atoi(counts[len(counts)-1][1]))(t) - 1 {
		must.Pass(t, r.deploy(r.binary("old")))
	}
	r.says(r.refusesUpgrade(manager, previous), "--again` once")
	must.Pass(t, r.deploy(r.binary("old")))
	r.restartOn(today(), manager)
	r.ok("await", manager.Address)
	r.count(1, 3)
}

// A build that only a rollback by number could reach does not hold up the upgrade.
func TestUpgradeKeepsTheRollbackToABuildOfThePreviousRelease(t *testing.T) {
	r := newEarlierRig(t, v08)
	must.Pass(t, r.deploy(filepath.Join(v07.binaries(t), "old")))
	r.stopAndUpgradeTo(previous)
	must.Pass(t, r.deploy(r.binary("old")))
	must.Pass(t, r.deploy(r.binary("both")))
	for _, m := range slices.Concat(r.Managers, r.Shards[0]) {
		r.restartOn(today(), m)
		r.ok("await", m.Address)
	}
	r.restartOn(today(), r.Machines...)
	r.awaitService()
	r.says(r.try("rollback", "2"), v07.refusal())
	r.ok("rollback", "3")
	r.count(1, 2)
}

// The builds of v0.6.0 ran under v0.8.0, so its disks may hold a conversion that one of them left unfinished.
func TestUpgradeOfAStoppedClusterThatNeedsAnEarlierBuild(t *testing.T) {
	r := newEarlierRig(t, v06)
	r.restartOn(v08.binaries(t), r.Members()...)
	for _, m := range r.Managers {
		m.AddFlags("--rollback-window=1h")
	}
	r.restartOn(v08.binaries(t), r.Managers...)
	r.awaitService()
	r.expectBody("/contact/ann?name=Ann&phone=555", "{Ann 555}")
	must.Pass(t, r.deploy(r.binary("both")))
	r.expectBody("/contact/ann?name=Anne", "{Anne}")
	r.expectBody("/add/late/7", "7")
	r.says(r.refusesUpgrade(r.Managers[0], v08), v08.refusal(), "stop them all")

	r.restartOn(today(), r.Members()...)
	refusesBuildsOf(r, v06)
	r.count(1, 2)
	r.finishConversion(v06)
	r.count(1, 3)
	r.expectBody("/add/late/1", "8")
	r.expectBody("/contact/ann", "{Anne 555}")
}

// One member of each kind is upgraded straight from a release before the previous one. Then the cluster is, and old members return.
func TestUpgradeRefusesRetiredMembers(t *testing.T) {
	t.Parallel()
	for _, e := range []*release{v08, v07, v06, v05} {
		t.Run(e.name, func(t *testing.T) { refusesMembersOf(t, e) })
	}
}

// A manager's log may be behind, or older than any listing of a member, so it need not show that the upgrade must wait.
func TestUpgradeRefusesRetiredManagersWhateverTheLogHolds(t *testing.T) {
	r := newEmptyEarlierRig(t, v05)
	manager := r.Managers[0]
	must.Pass(t, manager.Stop())
	r.restartOn(today(), manager)
	must.Eventually(t, "the manager exits", func() bool { return manager.Err() != nil })
	r.says(manager.Err(), "runs "+v05.refusal(), "upgrade every member to v0.9.0")
	r.restartOn(v05.binaries(t), manager)
	r.ok("await", manager.Address)
}

func refusesMembersOf(t *testing.T, e *release) {
	r := newEarlierRig(t, e)
	store, machine := r.Shards[0][1], r.Machines[0]
	for _, m := range []*local.Member{r.Managers[0], store, machine} {
		r.says(r.refusesUpgrade(m, e), "runs "+e.refusal(), "upgrade every member to v0.9.0")
		r.awaitService()
	}
	r.count(1, 2)
	r.install(today(), "placewell")
	r.says(r.try("await", r.Managers[0].Address, "--timeout=2s"), e.refusal())

	store.Kill()
	machine.Kill()
	r.restartOn(today(), slices.DeleteFunc(r.Members(), func(m *local.Member) bool { return m == store || m == machine })...)
	r.awaitLog(managersUpgraded, r.Managers...)
	r.restartOn(e.binaries(t), store, machine)
	r.install(today(), "placewell")
	r.awaitLog("runs "+e.refusal(), machine)
	must.Eventually(t, "the status names the release of an old store server", func() bool {
		status, _ := r.run("status")
		return slices.ContainsFunc(strings.Split(string(status), "\n"), func(line string) bool {
			return strings.Contains(line, store.Address) && strings.Contains(line, "runs "+e.refusal())
		})
	})
}

// managersUpgraded names the release, since the same logs hold the line in which earlier managers raised their own format.
const managersUpgraded = "closed to earlier releases release=v0.10.0"
