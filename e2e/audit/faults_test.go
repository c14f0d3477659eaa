package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var strikes = []string{"kill", "cut off", "wipe", "pause", "restart", "old disk"}

// strike does one of strikes to a member, and undoes it after a while.
func (r *rig) strike(how string, m *local.Member, lasting time.Duration, f *Fault) {
	heal := func() { r.boot(m) }
	switch how {
	case "kill":
		m.Kill()
	case "cut off":
		heal = r.isolate(m)
		f.Isolated = m.Gateway
	case "wipe":
		r.destroy(m)
	case "pause":
		m.Pause()
		heal = m.Resume
	case "restart":
		must.Pass(r.t, m.Stop())
	case "old disk":
		r.destroy(m)
		must.Pass(r.t, run("cp", "-a", m.Dir+".old", m.Dir))
	}
	f.Isolation.Start = wire.Now()
	time.Sleep(lasting)
	f.Isolation.End = wire.Now()
	heal()
}

// copyDisk keeps the disk that "old disk" brings back.
func (r *rig) copyDisk(m *local.Member) {
	m.Kill()
	must.Pass(r.t, run("cp", "-a", m.Dir, m.Dir+".old"))
	r.boot(m)
}

// strikeEachReplica strikes the leader and each follower in every way. No request may fail.
func (r *rig) strikeEachReplica(group []*local.Member, ways []string) {
	for _, m := range group {
		if slices.Contains(ways, "old disk") {
			r.fault(Fault{Name: "copy the disk of " + m.Name, Harmless: true}, func(*Fault) { r.copyDisk(m) })
			r.settle()
		}
	}
	for i, how := range ways {
		for role := range group {
			if testing.Short() && role != i/2 {
				continue
			}
			m := r.byRole(group)[role]
			r.fault(Fault{Name: fmt.Sprintf("%s %s, in role %d (0 leads)", how, m.Name, role), Harmless: true}, func(f *Fault) {
				r.strike(how, m, 2500*time.Millisecond, f)
			})
		}
	}
	r.settle()
}

func TestMinoritiesDuringReleases(t *testing.T) {
	if testing.Short() {
		r := start(t, "a", 1)
		stop := r.keepReleasing()
		r.strikeEachReplica(r.Managers, strikes[:3])
		r.strikeEachReplica(r.Shards[0], strikes[:3])
		stop()
		r.finish()
		return
	}
	t.Parallel()
	for i, name := range []string{"managers", "store"} {
		t.Run(name, func(t *testing.T) {
			r := start(t, "a", 1+i)
			stop := r.keepReleasing()
			r.strikeEachReplica([][]*local.Member{r.Managers, r.Shards[0]}[i], strikes)
			stop()
			r.finish()
		})
	}
}

// restartMachine does as a balancer's health check would, so no request may fail.
func (r *rig) restartMachine(m *local.Member) {
	all := r.Cluster.Gateways()
	others := slices.DeleteFunc(slices.Clone(all), func(gateway string) bool { return gateway == m.Gateway })
	r.Load.Gateways.Store(&others)
	r.fault(Fault{Name: "restart " + m.Name, Harmless: true}, func(f *Fault) { r.strike("restart", m, 0, f) })
	r.do("await", m.Name)
	r.Load.Gateways.Store(&all)
}

func TestMachinesDuringReleases(t *testing.T) {
	r := start(t, "a", 1)
	ways := strikes[:1]
	if !testing.Short() {
		ways = strikes
		r.outage("copy a disk", func() { r.copyDisk(r.Machines[2]) })
	}
	stop := r.keepReleasing()
	for i, how := range ways {
		m, lasting := r.Machines[i%3], 3*time.Second
		if how == "restart" {
			r.restartMachine(m)
			continue
		}
		if how == "cut off" || how == "pause" {
			lasting = longestLease + 3*time.Second
		}
		r.fault(Fault{Name: how + " " + m.Name}, func(f *Fault) { r.strike(how, m, lasting, f) })
	}
	stop()
	r.finish()
}

func TestMajoritiesDuringReleases(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	stop := r.keepReleasing()
	for _, group := range [][]*local.Member{r.Shards[0], r.Managers, r.Members()} {
		r.outage(fmt.Sprintf("kill %d members from %s on", len(group), group[0].Name), func() {
			kill(group...)
			time.Sleep(4 * time.Second)
			r.boot(group...)
		})
	}
	for _, group := range [][]*local.Member{r.Shards[0], r.Managers} {
		members := r.byRole(group)
		r.outage("pause the leader "+members[0].Name+", and cut off a follower", func() {
			members[0].Pause()
			heal := r.isolate(members[1])
			time.Sleep(longestLease)
			members[0].Resume()
			heal()
		})
	}
	// The only other copy of the latest commits is the leader's, so the group must wait for it.
	members := r.byRole(r.Shards[0])
	r.outage("wipe a follower while the other lags and the leader is down", func() {
		heal := r.isolate(members[1])
		time.Sleep(2 * time.Second)
		members[0].Kill()
		r.destroy(members[2])
		r.boot(members[2])
		heal()
		time.Sleep(5 * time.Second)
		r.boot(members[0])
	})
	stop()
	r.settle()
	r.finish()
}
