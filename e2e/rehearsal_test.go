package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

// beside starts an empty manager with the cluster's signing key, and returns an operator whose credential lists only that one.
func (c cluster) beside(manager *local.Member) operator {
	dir := c.t.TempDir()
	for _, role := range []string{"manager", "admin"} {
		c.ok("credential", role, filepath.Join(dir, role+".json"), "--credential", filepath.Join(c.Dir, "manager.json"), "--managers", manager.Address)
	}
	manager.AddFlags("--credential", filepath.Join(dir, "manager.json"))
	c.wipe(manager)
	c.t.Cleanup(manager.Kill)
	return operator{c.t, c.dir, filepath.Join(dir, "admin.json")}
}

// backUpManagers waits a round, in which the managers log the servers that they have just listed.
func (c cluster) backUpManagers(spares ...*local.Member) {
	c.awaitState(admin.ServerSpare, spares...)
	c.awaitState(admin.ServerSpare, c.spares("store", "a")...)
	c.ok("backup", "managers", "managers.zip")
}

func TestARehearsalGetsNoServerOfTheRealCluster(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	manager, store := c.spares("manager", "a")[0], c.spares("store", "a")[0]
	c.backUpManagers(manager, store)
	own := c.NewMember("manager", "rehearsal")
	rehearsal := c.beside(own)
	contains(t, rehearsal.fails("restore", "managers", "managers.zip"), "still runs", "--forget-shards")
	rehearsal.ok("restore", "managers", "managers.zip", "--forget-shards")
	for _, s := range rehearsal.status().Servers {
		if s.Address != own.Address {
			t.Errorf("the rehearsal lists the real server %s as %s", s.Address, s.State)
		}
	}

	// The command would wait half a minute for the servers to change their minds.
	credential := must.Have(must.Have(enrol.Load(rehearsal.credential, pki.Admin))(t).Credential())(t)
	command := &admin.Client{Dialer: &rpc.Dialer{Credential: credential}, Managers: []string{own.Address}}
	defer command.Close()
	contains(t, fmt.Sprint(command.AddShard(t.Context(), strings.Split(addresses(c.Shards[0]...), ","))), "another cluster")
	shards := manage.NewClient(command.Dialer, 1)
	defer shards.Close()
	_, err := shards.Describe(t.Context(), store.Address)
	contains(t, fmt.Sprint(err), "another cluster")
}

func TestARehearsalAtASparesAddressGetsNoRealNode(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	spare, node := c.spares("manager", "a")[0], c.Machines[0]
	c.backUpManagers(spare)
	must.Eventually(t, "the node knows the spare", func() bool { return slices.Contains(savedManagers(node), spare.Address) })
	c.Managers[0].Kill()
	rehearsal := c.beside(spare)
	rehearsal.ok("restore", "managers", "managers.zip", "--forget-shards")
	must.Eventually(t, "the node has reached the rehearsal", func() bool {
		if rehearsal.status().machine(node.Name).State == "up" {
			t.Fatal("the real node has joined the rehearsal")
		}
		return strings.Contains(logOf(node), "another cluster")
	})
}

func TestManagersRestoredElsewhereTakeOverForGood(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	spare, node := c.spares("manager", "a")[0], c.Machines[0]
	c.backUpManagers(spare)
	must.Eventually(t, "the node knows the spare", func() bool { return slices.Contains(savedManagers(node), spare.Address) })
	c.Managers[0].Kill()
	restored := c.beside(c.NewMember("manager", "restored"))
	contains(t, restored.fails("restore", "managers", "managers.zip"), "--take-over", "--forget-shards")
	restored.ok("restore", "managers", "managers.zip", "--take-over")
	must.Eventually(t, "every member follows the restored manager", func() bool {
		now := restored.status()
		silent := slices.ContainsFunc(now.Servers, func(s admin.Server) bool { return s.State == admin.ServerSilent && s.Address != c.Managers[0].Address })
		return now.machine(node.Name).State == "up" && now.Store.Problem() == "" && !silent
	})

	must.Pass(t, c.Managers[0].Start())
	former := operator{t, c.dir, filepath.Join(t.TempDir(), "former.json")}
	c.ok("credential", "admin", former.credential, "--credential", filepath.Join(c.Dir, "manager.json"))
	must.Eventually(t, "the store refuses the former manager", func() bool { return strings.Contains(former.status().Store.Silence, "another cluster") })
}

func savedManagers(m *local.Member) []string { return enrol.Member{Dir: m.Dir}.Managers() }

func TestAServerMayKnowItsManagersByAnotherName(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	file, alias := filepath.Join(t.TempDir(), "store.json"), strings.Replace(c.Managers[0].Address, ":", ":0", 1)
	c.ok("credential", "store", file, "--credential", filepath.Join(c.Dir, "manager.json"), "--managers", alias)
	c.awaitState(admin.ServerSpare, c.add(c.NewMember("store", "aliased"), "--credential", file))
}

func TestABackupFromBeforeARestoreDoesNotTakeTheRunningClustersPlace(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	c.ok("backup", "managers", "managers.zip")
	c.wipe(c.Managers...)
	c.ok("restore", "managers", "managers.zip")
	contains(t, c.beside(c.NewMember("manager", "rehearsal")).fails("restore", "managers", "managers.zip"), "still runs")
}
