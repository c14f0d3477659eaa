//go:build scenarios

package scenario

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// The disks, the backups and the programs are of an earlier release, whose shards
// have no seal and were not told of every map.
func TestRestoresOfWhatAnEarlierReleaseStored(t *testing.T) {
	if *earlier == "" {
		t.Skip("run scripts/check-upgrade, or give -earlier DIR")
	}
	upgrade, dir := filepath.Join(os.Getenv(binariesEnv), "placewell"), t.TempDir()
	const unruly = "./internal/scenario/testdata/unruly"
	for name, pkg := range map[string]string{"placewell": "./cmd/placewell", "old": unruly, "both": unruly, "new": unruly} {
		build := exec.Command("go", "build", "-ldflags=-w -X main.shape="+name, "-o", filepath.Join(dir, name), pkg)
		build.Dir, build.Stderr = *earlier, t.Output()
		must.Pass(t, build.Run())
	}
	t.Setenv(binariesEnv, dir)
	r := newRig(t, local.Options{Machines: 2, Lease: shortLease, ManagerFlags: []string{"--rollback-window=1s"}})
	r.count(1, 1)
	r.backUp("managers", "managers")
	r.backUp("store", "store")
	second := r.newShard("second")
	r.ok("shard", "add", addressesOf(second))
	heir := r.newStores([]string{"heir"}, second[1:]...)[0]
	r.ok("replace", second[0].Address, heir.Address)
	second[0].Kill()
	r.sweep()

	stores := slices.Concat(r.Shards[0], second[1:], []*local.Member{heir})
	for _, m := range slices.Concat(r.Members(), stores) {
		m.Kill()
	}
	must.Pass(t, os.Remove(r.binary("placewell")))
	must.Pass(t, os.Symlink(upgrade, r.binary("placewell")))
	r.start(slices.Concat(stores, r.Machines)...)
	r.empty(r.Managers...)
	_ = r.restore("managers", "managers") // It gives the verdict only if the shards have their leaders by then.
	r.awaitProblem("counters")
	must.Pass(t, r.deploy(r.binary("new")))
	r.awaitService()
	r.count(1, 2)

	for _, m := range r.Machines {
		m.Kill()
	}
	r.ok("shard", "forget", "--accept-data-loss")
	r.ok("shard", "add", addressesOf(r.newShard("other")))
	r.says(r.restore("store", "store"), "counters", "state.From")
	r.start(r.Machines...)
	r.sweep()
	must.Pass(t, r.deploy(r.binary("new")))
	r.count(1, 2)
}
