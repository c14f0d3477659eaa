package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/trial/local"
)

// healAfter is short, so a busy host may have members replaced that the test has not killed. Only the results are checked.
const healAfter = "3s"

// unfounded returns a cluster whose managers are empty and in the given zones, and whose other members are empty and stopped.
func unfounded(t *testing.T, zones ...string) cluster {
	c := startEmpty(t, local.Options{Managers: len(zones), ManagerFlags: []string{"--heal-after", healAfter}})
	for _, m := range c.Members() {
		m.Kill()
		must.Pass(t, os.RemoveAll(m.Dir))
	}
	for i, m := range c.Managers {
		c.add(m, "--zone", zones[i])
	}
	return c
}

// spares starts a server in each zone, and tells it nothing else.
func (c cluster) spares(role string, zones ...string) (spares []*local.Member) {
	for _, zone := range zones {
		m := c.NewMember(role, fmt.Sprint(role, "-", zone, "-", len(must.Get(os.ReadDir(c.Dir+"/logs")))), "--zone", zone)
		if role == "manager" {
			m.AddFlags("--heal-after", healAfter)
		}
		spares = append(spares, c.add(m))
	}
	return spares
}

// awaitStatus waits through any time without a leader.
func (c cluster) awaitStatus(what string, holds func(status) bool) {
	c.t.Helper()
	must.Eventually(c.t, what, func() bool {
		var s status
		out, _, err := c.try("status", "--json")
		return err == nil && json.Unmarshal([]byte(out), &s) == nil && holds(s)
	})
}

func (s status) server(m *local.Member) admin.Server {
	if i := slices.IndexFunc(s.Servers, func(server admin.Server) bool { return server.Address == m.Address }); i >= 0 {
		return s.Servers[i]
	}
	return admin.Server{}
}

func (c cluster) awaitState(state string, members ...*local.Member) {
	c.t.Helper()
	c.awaitStatus(addresses(members...)+" are each a "+state, func(s status) bool {
		return !slices.ContainsFunc(members, func(m *local.Member) bool { return s.server(m).State != state })
	})
}

// awaitLayout waits until the managers and each shard are whole, and in zones that match.
func (c cluster) awaitLayout(matches func(zones string) bool) {
	c.t.Helper()
	c.awaitStatus("every group is whole and in its zones", func(s status) bool {
		return !slices.ContainsFunc(append(s.Shards, s.Managers), func(group []admin.Replica) bool {
			var zones []string
			for _, r := range group {
				zones = append(zones, r.Zone)
			}
			return !settled(group) || !matches(strings.Join(slices.Sorted(slices.Values(zones)), ""))
		})
	})
}

func spread(zones string) bool { return zones == "abc" }

func (c cluster) awaitNotice(kind, text string) {
	c.t.Helper()
	c.awaitStatus("a notice says: "+text, func(s status) bool {
		return slices.ContainsFunc(s.Notices, func(n notice.Notice) bool { return n.Kind == kind && strings.Contains(n.Text, text) })
	})
}

func (c cluster) serveProbe() (gateway string) {
	c.add(c.Machines[0])
	c.awaitStatus("the machine is up", func(s status) bool { return len(s.Machines) == 1 })
	c.ok(c.deployment(`greeting = "one"`)...)
	return c.Machines[0].Gateway
}

func TestSparesReplaceEveryFirstMemberAndTheOldDisksReturn(t *testing.T) {
	t.Parallel()
	c := unfounded(t, "a", "b", "c")
	stores := c.spares("store", "a", "b", "c")
	c.ok("bootstrap")
	c.ok("shard", "form", "1")
	gateway := c.serveProbe()
	send(retrying, http.MethodPost, gateway+"/count/kept")

	stores[0].Kill()
	c.awaitNotice("member_down", "start a spare")
	later := slices.Concat(c.spares("manager", "a", "b", "c"), c.spares("store", "a", "b", "c"))
	away := c.add(c.NewMember("node", "away", "--cores", "1", "--stop-notice", "0s"))
	must.Eventually(t, "a node has heard of the spares", func() bool {
		saved, _ := os.ReadFile(away.Dir + "/managers") // It is absent at first.
		return len(strings.Fields(string(saved))) == 6
	})
	must.Pass(t, away.Stop())
	for i := range 3 {
		c.Managers[i].Kill()
		stores[i].Kill()
		c.awaitState(admin.ServerMember, later[i], later[3+i])
		c.awaitLayout(spread)
	}
	contains(t, c.ok("status"), "member_replaced", "silent store")

	t.Log("members that restart find the managers, though their files list only the dead")
	for _, m := range []*local.Member{away, c.Machines[0], later[0], later[3]} {
		m.Kill()
		must.Pass(t, m.Start())
	}
	c.awaitLayout(spread)
	awaitGreeting(t, away.Gateway, "one")
	awaitGreeting(t, gateway, "one")
	expect(t, gateway+"/count/kept", "1")

	t.Log("all the first members return at once")
	first := slices.Concat(c.Managers, stores)
	for _, m := range first {
		must.Pass(t, m.Start())
	}
	c.awaitState(admin.ServerSpare, first...)
	contains(t, c.ok("bootstrap"), "the cluster exists already")
	c.ok("shard", "form", "2")
	expect(t, gateway+"/count/kept", "1")
}

func TestALostZoneIsMendedAndTheLayoutReturns(t *testing.T) {
	t.Parallel()
	c := unfounded(t, "a", "b", "c")
	lost := append(c.spares("store", "c"), c.Managers[2])
	c.spares("store", "a", "a", "b")
	c.spares("manager", "b")
	c.ok("bootstrap")
	c.ok("shard", "form", "1")
	c.awaitLayout(spread)
	for _, m := range lost {
		m.Kill()
	}
	c.awaitLayout(func(zones string) bool { return zones == "aab" || zones == "abb" })
	must.Pass(t, lost[1].Start())
	c.awaitNotice("zone_would_stop_group", "the loss of zone a would stop shard 1")
	must.Pass(t, lost[0].Start())
	c.awaitLayout(spread)
}

func TestCommandsRefuseAGroupThatOneZoneWouldStop(t *testing.T) {
	t.Parallel()
	c := unfounded(t, "a", "a", "b")
	stores := c.spares("store", "a", "b", "c", "a")
	authority := must.Get(must.Get(enrol.Load(c.Dir+"/manager.json", pki.Manager)).Authority())
	for _, m := range stores {
		m.Kill() // Only a server that has a certificate already can greet empty managers.
		must.Pass(t, os.MkdirAll(m.Dir, 0o700))
		must.Pass(t, os.WriteFile(m.Dir+"/store.pem", must.Get(authority.Issue(pki.Store, m.Address)).Encode(), 0o600))
		must.Pass(t, m.Start())
		must.Eventually(t, m.Name+" has found the managers", func() bool { return strings.Contains(logOf(c.Managers[0]), "address="+m.Address) })
	}
	contains(t, c.fails("bootstrap"), "the loss of zone a would stop")
	c.Managers[1].Kill()
	c.add(c.Managers[1], "--zone", "c")
	c.ok("bootstrap")
	c.awaitState(admin.ServerSpare, stores...)

	contains(t, c.fails("shard", "add", addresses(stores[0], stores[1], stores[3])), "the loss of zone a would stop")
	c.ok("shard", "add", addresses(stores[:3]...))
	contains(t, c.fails("replace", stores[1].Address, stores[3].Address), "the loss of zone a would stop")
	c.ok("replace", stores[0].Address, stores[3].Address)
	c.awaitState(admin.ServerSpare, stores[0])

	t.Log("managers that know nothing form no shard beside a store that has data")
	c.wipe(c.Managers...)
	c.ok("bootstrap")
	contains(t, c.fails("shard", "form", "1"), "holds a shard that the managers do not know")
}

// The servers keep the --replicas of their first start, which name one that is no longer in the shard.
func TestAHealedShardIsRestoredWithItsFirstFlags(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{ManagerFlags: []string{"--heal-after", healAfter}})
	url, first := c.Machines[0].Gateway+"/count/kept", c.Shards[0]
	send(retrying, http.MethodPost, url)
	spare := c.spares("store", "a")[0]
	first[0].Kill()
	c.awaitState(admin.ServerMember, spare)
	c.awaitSettled()
	c.ok("backup", "store", "store.backup")

	t.Log("the dead one returns with an empty disk")
	c.wipe(first[0])
	c.awaitState(admin.ServerSpare, first[0])

	c.wipe(spare, first[1], first[2])
	c.ok("restore", "store", "store.backup", "--accept-data-loss")
	expect(t, url, "1")
}

func TestAMemberWhoseDiskFailsIsReplaced(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{ManagerFlags: []string{"--heal-after", healAfter}})
	// The replica cannot open the file with which it tries its disk.
	probeFile := filepath.Join(c.Shards[0][0].Dir, "shard", "probe")
	must.Eventually(t, "a directory is in the file's place", func() bool { return os.RemoveAll(probeFile) == nil && os.Mkdir(probeFile, 0o700) == nil })
	c.awaitNotice("member_down", "has a failing disk")
	c.awaitState(admin.ServerMember, c.spares("store", "a")...)
	c.awaitSettled()
	c.awaitState(admin.ServerUnused, c.Shards[0][0])
}

// Two members go back to before a move. With the former holder, which is a spare by then, they are a whole group that has lost
// the later writes, and the operator accepts that. The successor, which now looks replaced, has the only copy of those.
func TestAServerThatLooksReplacedKeepsTheOnlyCopy(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	url, staying, former := c.Machines[0].Gateway+"/count/kept", c.Shards[0][:2], c.Shards[0][2]
	for _, m := range staying {
		must.Pass(t, m.Stop())
		must.Pass(t, os.CopyFS(m.Dir+".old", os.DirFS(m.Dir)))
		c.add(m)
		c.awaitSettled()
	}
	successor := c.spares("store", "a")[0]
	c.ok("replace", former.Address, successor.Address)
	c.awaitState(admin.ServerSpare, former)
	send(retrying, http.MethodPost, url)
	c.awaitSettled()

	successor.Kill()
	for _, m := range staying {
		m.Kill()
		must.Pass(t, errors.Join(os.RemoveAll(m.Dir), os.Rename(m.Dir+".old", m.Dir)))
	}
	c.add(staying[0])
	c.add(staying[1])
	c.awaitState(admin.ServerMember, former)
	c.awaitSettled()
	c.ok("shard", "resume", "--accept-data-loss")
	c.add(successor)
	c.awaitStatus("the successor is a spare", func(s status) bool {
		for range 10 { // The log must pass the successor's.
			send(http.DefaultClient, http.MethodPost, url+"-not")
		}
		return s.server(successor).State == admin.ServerSpare
	})

	t.Log("the operator puts the state back, as the manual says")
	for _, m := range append(c.Shards[0], successor) {
		m.Kill()
	}
	c.awaitState(admin.ServerSilent, c.Shards[0]...)
	kept := must.Get(filepath.Glob(successor.Dir + "/replaced/*"))
	if len(kept) != 1 {
		t.Fatalf("the successor has kept %v", kept)
	}
	must.Pass(t, errors.Join(os.RemoveAll(successor.Dir+"/shard"), os.Rename(kept[0], successor.Dir+"/shard")))
	c.wipe(c.Shards[0]...)
	c.add(successor)
	c.awaitStatus("the empty servers have heard of the state", func(s status) bool {
		return len(s.Shards) == 1 && slices.ContainsFunc(s.Shards[0], func(r admin.Replica) bool { return r.State == "catching up" })
	})
	c.ok("recover", staying[0].Address, staying[1].Address, "--accept-data-loss")
	awaitGreeting(t, c.Machines[0].Gateway, "one")
	expect(t, url, "1")
}
