package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

// settled reports whether a group has a leader, and every other member follows it.
func settled(group []admin.Replica) bool {
	states := map[string]int{}
	for _, r := range group {
		states[r.State]++
	}
	return states["leader"] == 1 && states["follower"] == len(group)-1
}

func (c cluster) awaitSettled() {
	must.Eventually(c.t, "every replica has caught up", func() bool {
		s := c.status()
		return !slices.ContainsFunc(append(s.Shards, s.Managers), func(g []admin.Replica) bool { return !settled(g) })
	})
}

func TestReplaceReplicasAndAddShardUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3})
	finish := load(t, fresh, always(c.Machines[0].Gateway))

	old, manager := c.Managers[0], c.NewMember("manager", "manager4")
	old.Kill()
	c.add(manager, "--managers", addresses(manager, c.Managers[1], c.Managers[2]))
	contains(t, c.ok("replace", old.Address, manager.Address), "has the seat")

	shard, replica := c.Shards[0], c.NewMember("store", "store1d")
	c.add(replica, "--replicas", addresses(replica, shard[1], shard[2]))
	c.ok("replace", shard[0].Address, replica.Address)
	must.Pass(t, shard[0].Stop())

	second := []*local.Member{c.NewMember("store", "store2a"), c.NewMember("store", "store2b"), c.NewMember("store", "store2c")}
	for _, m := range second {
		c.add(m, "--replicas", addresses(second...))
	}
	c.ok("shard", "add", addresses(second...))
	c.awaitSettled()
	contains(t, c.ok("status"), manager.Address, replica.Address, "shard 2")

	// The new members count: each group outlives another of its first three.
	must.Pass(t, c.Managers[1].Stop())
	must.Pass(t, shard[1].Stop())
	c.ok("freeze")
	finish()
}

// Each key's record can be read while only the shard that "locate" names is running.
func TestLocateNamesTheShardWithTheRecord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2})
	url, keys := c.Machines[0].Gateway+"/count/", map[string][]string{}
	for key := range strings.FieldsSeq("one two three four five six seven eight") {
		send(retrying, http.MethodPost, url+key)
		servers := c.ok("shard", "locate", key)
		keys[strings.TrimSpace(servers)] = append(keys[strings.TrimSpace(servers)], key)
	}
	for i, shard := range c.Shards {
		held, other := keys[addresses(shard...)], c.Shards[1-i]
		if len(held) == 0 {
			t.Errorf("shard %d has none of %v", i+1, keys)
		}
		for _, m := range other {
			m.Pause()
		}
		for _, key := range held {
			expect(t, url+key, "1")
		}
		for _, m := range other {
			m.Resume()
		}
	}
}

func TestUpgradeManagersAndStoresUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3})
	finish := load(t, fresh, always(c.Machines[0].Gateway))
	for _, m := range slices.Concat(c.Managers, c.Shards[0]) {
		must.Pass(t, m.Stop())
		must.Pass(t, m.Start())
		c.ok("await", m.Address)
	}
	finish()
}

func TestBackUpAndRestore(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Lease: shortLease})
	gateway := c.Machines[0].Gateway
	send(retrying, http.MethodPost, gateway+"/count/kept", client.KeyHeader, "before")
	c.ok("backup", "managers", "managers.zip")
	c.ok("backup", "managers", "salvaged.zip", "--from", c.Managers[0].Address)
	c.ok("backup", "store", "store.backup")
	c.ok(c.deployment(`greeting = "two"`)...)
	send(retrying, http.MethodPost, gateway+"/count/kept")

	t.Log("the managers alone are lost")
	c.wipe(c.Managers...)
	contains(t, c.fails("status"), "those that answer are empty")
	contains(t, c.fails("restore", "managers", "store.backup"), "not a whole backup")
	c.ok("restore", "managers", "managers.zip", "--keep-config")
	first := expect(t, gateway+"/greet", awaitGreeting(t, gateway, "one"))
	expect(t, gateway+"/count/kept", "2")
	contains(t, c.fails("restore", "managers", "managers.zip", "--keep-config"), "exists already")
	contains(t, c.ok("remove", "--unlisted"), "no machine that they do not list")

	t.Log("everything is lost")
	c.Machines[0].Kill()
	c.wipe(slices.Concat(c.Managers, c.Shards[0])...)
	c.ok("restore", "managers", "salvaged.zip", "--keep-config", "--forget-shards")
	c.ok("shard", "add", addresses(c.Shards[0]...))
	c.ok("restore", "store", "store.backup")
	c.wipe(c.Machines...)
	second := expect(t, gateway+"/greet", awaitGreeting(t, gateway, "one"))
	if replay := send(retrying, http.MethodPost, gateway+"/count/kept", client.KeyHeader, "before"); replay.body != "1" {
		t.Errorf("a key from before the backup: %v", replay)
	}
	expect(t, gateway+"/count/kept", "1")
	if first <= 2 || second <= first {
		t.Errorf("after version 2 came %d, and then %d", first, second)
	}
}

func awaitGreeting(t *testing.T, gateway, greeting string) string {
	t.Helper()
	must.Eventually(t, "the program says "+greeting, func() bool { return send(fresh, http.MethodGet, gateway+"/greet").body == greeting })
	return greeting
}

func TestRecoverFromLostMajority(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Lease: shortLease})
	gateway := c.Machines[0].Gateway
	dead, emptied := c.Managers[0], c.Managers[1]
	dead.Kill()
	emptied.Kill()
	// At worst the survivor is the one manager that had not yet fetched the binary.
	for _, file := range must.Get(filepath.Glob(filepath.Join(c.Managers[2].Dir, "binaries", "sha256", "*"))) {
		must.Pass(t, os.Remove(file))
	}

	stdout, stderr, err := c.try("status", "--json")
	var s status
	if err == nil || json.Unmarshal([]byte(stdout), &s) != nil || s.Managers[0].State != "unreachable" || s.Managers[2].Waiting == "" {
		t.Errorf("without a leader, status gave %v: %s", err, stdout)
	}
	contains(t, stderr, "no manager leads", "recover")
	must.Eventually(t, "the lease has ended", func() bool { return !healthy(gateway) })

	contains(t, c.fails("recover", dead.Address, emptied.Address), "--accept-data-loss")
	c.wipe(emptied)
	c.ok("recover", dead.Address, emptied.Address, "--accept-data-loss")
	expect(t, gateway+"/greet", "one")
	c.wipe(dead)
	c.awaitSettled()
	must.Eventually(t, "the binary is back from the node", func() bool {
		_, _, err := c.try("backup", "managers", "managers.zip")
		return err == nil
	})
	c.ok(c.deployment(`greeting = "two"`)...)
	if version := expect(t, gateway+"/greet", "two"); version < 2 {
		t.Errorf("version %d serves", version)
	}
}

func TestRecoverAfterPowerCutKillsOneOfEachGroup(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Lease: shortLease})
	count := c.Machines[0].Gateway + "/count/a"
	send(retrying, http.MethodPost, count)
	for _, m := range c.Members() {
		m.Kill()
	}
	for _, m := range slices.Concat(c.Managers[1:], c.Shards[0][1:], c.Machines) {
		must.Pass(t, m.Start())
		must.Eventually(t, m.Name+" runs", func() bool { return listening(m.Address) })
	}
	contains(t, c.fails("status"), "waiting for "+c.Managers[0].Address)
	c.ok("recover", c.Managers[0].Address, "--accept-data-loss")
	contains(t, c.ok("status"), "waiting for "+c.Shards[0][0].Address)
	c.ok("recover", c.Shards[0][0].Address, "--accept-data-loss")
	expect(t, count, "1")
}
