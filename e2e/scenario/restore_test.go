//go:build scenarios

package scenario

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

const restoredKeys = 60

// ok runs a command that must succeed, and returns its output.
func (r *rig) ok(args ...string) string {
	r.t.Helper()
	return string(must.Have(r.run(args...))(r.t))
}

// says requires an error that has each of some phrases.
func (r *rig) says(err error, phrases ...string) {
	r.t.Helper()
	for _, phrase := range phrases {
		if err == nil || !strings.Contains(err.Error(), phrase) {
			r.t.Fatalf("got %v, want an error with %q", err, phrase)
		}
	}
}

func (r *rig) try(args ...string) error {
	_, err := r.run(args...)
	return err
}

// empty restarts members without their disks.
func (r *rig) empty(members ...*local.Member) {
	for _, m := range members {
		m.Kill()
		must.Pass(r.t, os.RemoveAll(m.Dir))
	}
	r.start(members...)
}

// start returns once the members are listening.
func (r *rig) start(members ...*local.Member) {
	for _, m := range members {
		must.Pass(r.t, m.Start())
	}
	for _, m := range members {
		must.Eventually(r.t, m.Name+" listens", func() bool { return listens(m.Address) })
	}
}

// newStores starts a store server for each name. With others, those are its fellow replicas.
func (r *rig) newStores(names []string, others ...*local.Member) (members []*local.Member) {
	for _, name := range names {
		members = append(members, r.NewMember("store", name))
	}
	for _, m := range members {
		m.AddFlags("--replicas", addressesOf(slices.Concat(members, others)))
		r.t.Cleanup(m.Kill)
	}
	r.start(members...)
	return members
}

func (r *rig) newShard(name string) []*local.Member {
	return r.newStores([]string{name + "a", name + "b", name + "c"})
}

func addressesOf(members []*local.Member) string {
	var list []string
	for _, m := range members {
		list = append(list, m.Address)
	}
	return strings.Join(list, ",")
}

// count adds n to every counter, each of which must then be at want.
func (r *rig) count(n, want int) {
	r.t.Helper()
	for key := range restoredKeys {
		if got := r.send(fmt.Sprintf("/add/%d/%d", key, n)); got.body != fmt.Sprint(want) {
			r.t.Fatalf("counter %d should be %d: %+v", key, want, got)
		}
	}
}

func (r *rig) backUp(what, name string) { r.ok("backup", what, r.file(name)) }
func (r *rig) restore(what, name string) error {
	if what == "store" {
		return r.try("restore", what, r.file(name), "--accept-data-loss")
	}
	return r.try("restore", what, r.file(name), "--keep-config")
}

// restoreManagers returns once the restored build serves.
func (r *rig) restoreManagers(name string, flags ...string) {
	r.empty(r.Managers...)
	r.ok(append([]string{"restore", "managers", r.file(name), "--keep-config"}, flags...)...)
	r.awaitRollout()
}

func (r *rig) awaitRollout() {
	must.Eventually(r.t, "the last rollout is done", func() bool {
		s := r.status()
		return s.Serving != 0 && s.Rollouts[len(s.Rollouts)-1].State == "done"
	})
	r.awaitService()
}

func (r *rig) awaitProblem(phrase string) {
	r.t.Helper()
	must.Eventually(r.t, "status shows the problem", func() bool {
		out := r.ok("status")
		return strings.Contains(out, "PROBLEM") && strings.Contains(out, phrase)
	})
}

// vouch gives the word that restored managers ask for on shards that have restarted too, and returns once every shard answers and none waits.
func (r *rig) vouch() {
	r.t.Helper()
	r.awaitProblem("placewell shard vouch")
	must.Eventually(r.t, "no shard waits for the operator", func() bool {
		_ = r.try("shard", "vouch") // It also fails if the build does not fit the records.
		store := r.status().Store
		return store.Silence == "" && !store.Asking && !strings.Contains(store.Fault, "placewell shard vouch")
	})
}

// sweep takes the counters from the old shape to only the new one.
func (r *rig) sweep() {
	must.Pass(r.t, r.deploy(r.binary("both")))
	r.awaitSweep()
}

// awaitSweep makes the second deploy, which a build of this release needs once its rollback window has closed.
func (r *rig) awaitSweep() {
	must.Eventually(r.t, "the sweep ends", func() bool {
		if tables, _ := r.run("tables"); strings.Contains(string(tables), "due to be swept") {
			must.Pass(r.t, r.deploy(r.binary("both"), "--again"))
		}
		return r.deploy(r.binary("new"), "--dry-run") == nil
	})
}

func newRestoreRig(t *testing.T, shards int) *rig {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 2, Shards: shards, Lease: shortLease, ManagerFlags: []string{"--rollback-window=1s"}})
	r.count(1, 1)
	return r
}

func TestManagersOlderThanAShardAndAReplacement(t *testing.T) {
	r := newRestoreRig(t, 1)
	r.backUp("managers", "managers")
	second, first := r.newShard("second"), r.Shards[0]
	r.ok("shard", "add", addressesOf(second))
	heir := r.newStores([]string{"heir"}, first[1:]...)[0]
	r.ok("replace", first[0].Address, heir.Address)
	first[0].Kill()
	r.count(1, 2)

	r.restoreManagers("managers")
	r.ok("shard", "add", addressesOf(r.newShard("third")))
	must.Pass(t, r.deploy(r.binary("old")))
	r.count(1, 3)
	s := r.status()
	if len(s.Stores.Shards) != 3 || !slices.Contains(s.Stores.Shards[0], heir.Address) || s.Store.Problem() != "" {
		t.Errorf("the store is %+v: %+v", s.Stores, s.Store)
	}
}

func TestManagersThatKnowNoLiveStoreServer(t *testing.T) {
	r := newRestoreRig(t, 1)
	r.backUp("managers", "managers")
	shard := slices.Clone(r.Shards[0])
	for i, old := range r.Shards[0] {
		shard[i] = r.newStores([]string{fmt.Sprint("heir", i)}, slices.Delete(slices.Clone(shard), i, i+1)...)[0]
		r.ok("replace", old.Address, shard[i].Address)
		old.Kill()
	}
	r.empty(r.Managers...)
	must.Pass(t, r.restore("managers", "managers"))
	r.awaitProblem("does not answer")
	r.says(r.deploy(r.binary("old"), "--dry-run"), "does not answer")
	r.ok("shard", "add", addressesOf(shard))
	r.awaitRollout()
	r.count(1, 2)
}

// The managers have no backup at all, and the store would fence their version 1.
func TestNewManagersTakeOverAStore(t *testing.T) {
	r := newRestoreRig(t, 2)
	must.Pass(t, r.deploy(r.binary("old")))
	r.empty(r.Managers...)
	r.ok("bootstrap")
	r.ok("shard", "add", addressesOf(r.Shards[1]))
	r.says(r.deploy(r.binary("new")), "counters", "cannot read")
	must.Pass(t, r.deploy(r.binary("old")))
	r.awaitService()
	r.count(1, 2)
}

func TestStoreOlderThanASweep(t *testing.T) {
	r := newRestoreRig(t, 2)
	r.backUp("store", "store")
	r.sweep()
	must.Pass(t, r.deploy(r.binary("new")))

	r.empty(slices.Concat(r.Shards...)...)
	r.says(r.restore("store", "store"), "counters", "state.From")
	r.awaitProblem("counters")
	r.says(r.deploy(r.binary("new")), "counters", "cannot read")
	r.sweep()
	must.Pass(t, r.deploy(r.binary("new")))
	r.count(1, 2)
}

// Every server is lost, and the build that the managers restore can still convert.
func TestBackupsFromEitherSideOfASweep(t *testing.T) {
	r := newRestoreRig(t, 1)
	r.backUp("store", "store")
	r.sweep()
	r.backUp("managers", "managers")
	for _, m := range r.Machines {
		m.Kill()
	}
	r.empty(slices.Concat(r.Managers, r.Shards[0])...)
	r.ok("restore", "managers", r.file("managers"), "--keep-config", "--forget-shards")
	r.ok("shard", "add", addressesOf(r.Shards[0]))
	must.Pass(t, r.restore("store", "store"))
	r.start(r.Machines...)
	r.awaitSweep()
	must.Pass(t, r.deploy(r.binary("new")))
	r.count(1, 2)
}

func TestShardRecoveredToBeforeASweep(t *testing.T) {
	r := newRestoreRig(t, 2)
	survivor, lost := r.Shards[1][0], r.Shards[1][1:]
	r.ok("await", survivor.Address)
	must.Pass(t, survivor.Stop())
	r.sweep()
	must.Pass(t, r.deploy(r.binary("new")))
	r.empty(lost...)
	r.start(survivor)
	r.says(r.try("recover", lost[0].Address, lost[1].Address, "--accept-data-loss"), "counters", "state.From")
	r.sweep()
	must.Pass(t, r.deploy(r.binary("new")))
	for key := range restoredKeys { // The survivor may have lacked the very last writes.
		if got := r.send(fmt.Sprintf("/add/%d/0", key)); got.outcome != "done" || got.body != "1" && key < restoredKeys/2 {
			t.Fatalf("counter %d: %+v", key, got)
		}
	}
}

func TestManagersOlderThanTheStoresSchemas(t *testing.T) {
	r := newRestoreRig(t, 1)
	r.backUp("managers", "managers")
	r.sweep()
	r.empty(r.Managers...)
	r.says(r.restore("managers", "managers"), "counters", "main.tenths", "does not match the store")
	r.awaitProblem("counters")
	r.says(r.deploy(r.binary("old")), "counters", "cannot read")
	must.Pass(t, r.deploy(r.binary("new")))
	r.awaitService()
	r.count(1, 2)
	if problem := r.status().Store.Problem(); problem != "" {
		t.Error(problem)
	}
}

func TestEveryDiskOfAShardIsLost(t *testing.T) {
	r := newRestoreRig(t, 2)
	r.backUp("store", "store")
	r.count(1, 2)
	lost := r.Shards[1]
	r.empty(lost...)
	r.awaitProblem("restore store")
	r.says(r.try("shard", "add", addressesOf(lost)), "has lost its records", "restore store")
	r.says(r.try("recover", lost[0].Address, lost[1].Address, "--accept-data-loss"), "no disk left", "restore store")
	r.says(r.restore("store", "store"), r.Shards[0][0].Address, "start them empty")

	t.Log("the backup goes into the same servers, while the nodes run")
	r.empty(r.Shards[0]...)
	must.Pass(t, r.restore("store", "store"))
	r.count(1, 2)

	t.Log("the store goes on without a backup")
	r.empty(lost...)
	r.says(r.try("shard", "reset"), "--accept-data-loss")
	r.ok("shard", "reset", "--accept-data-loss")
	for key := range restoredKeys {
		want := "3"
		if strings.Contains(r.ok("shard", "locate", fmt.Sprint(key)), lost[0].Address) {
			want = "1"
		}
		if got := r.send(fmt.Sprintf("/add/%d/1", key)); got.body != want {
			t.Fatalf("counter %d should be %s: %+v", key, want, got)
		}
	}

	t.Log("the backup goes into fewer, other servers, while the nodes and the old shards run")
	r.ok("shard", "forget", "--accept-data-loss")
	r.ok("shard", "add", addressesOf(r.newShard("other")))
	must.Pass(t, r.restore("store", "store"))
	r.count(1, 2)
	r.says(r.try("shard", "add", addressesOf(lost)), "a later one has replaced")
	must.Pass(t, r.deploy(r.binary("old")))
}

func listens(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestAPostgresShardIsLost(t *testing.T) {
	t.Parallel()
	lost, empty := postgres(t), postgres(t)
	r := newRig(t, local.Options{Lease: shortLease, Postgres: []string{lost.URL(lost.Address)}, PostgresNoFailover: true})
	r.count(1, 1)
	r.backUp("store", "store")
	server := r.Shards[0][0]
	server.Kill()
	server.AddFlags("--postgres", empty.URL(empty.Address))
	r.start(server)
	r.awaitProblem("restore store")
	r.says(r.try("shard", "add", server.Address), "has lost its records")
	must.Pass(t, r.restore("store", "store"))
	r.count(1, 2)
}
