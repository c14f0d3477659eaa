package fleet

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

func larkspur(t *testing.T, scenario string) *workload.Workload {
	file := must.Have(os.ReadFile("../../../workloads/larkspur.json"))(t)
	return must.Have(workload.Parse(must.Have(Scenario{Name: scenario, Load: 1, Ramp: []string{"30:0.15", "15:0.5"}, SteadyS: 30, RolloutS: 80}.apply(file))(t)))(t)
}

func TestEveryMemberOfALargeFleetHasAPlaceOfItsOwn(t *testing.T) {
	for _, shape := range [][2]int{{24, 24}, {30, 90}, {30, 12}, {4, 3}, {2, 5}} {
		l := Layout{Managers: 5, ManagerHosts: 2, Shards: shape[0], StoreHosts: shape[1], ClientHosts: 30, NodesPerHost: 4}
		var ips []netip.Addr
		for ip := netip.MustParseAddr("127.1.0.1"); len(ips) < l.firstNode()+150; ip = ip.Next() {
			ips, l.Hosts = append(ips, ip), append(l.Hosts, ip.String())
		}
		must.Pass(t, l.check())
		here := len(ips) - 1
		s := must.Have(l.place(local.Assemble("", ""), ips, here, larkspur(t, Full)))(t)
		taken := map[string]bool{}
		for _, m := range s.cluster.Members() {
			if port := netip.MustParseAddrPort(m.Metrics).Port(); taken[m.Name] || taken[m.Address] || port >= conductorPort {
				t.Fatalf("%v: %s is at %s", shape, m.Name, m.Address)
			}
			if taken[m.Name], taken[m.Address] = true, true; m.Remote == (m.IP == ips[here]) {
				t.Fatalf("%v: %s is remote: %v", shape, m.Name, m.Remote)
			}
		}
		first := map[netip.Addr]int{}
		for _, r := range s.cluster.Shards {
			if first[r[0].IP]++; r[0].IP == r[1].IP || r[1].IP == r[2].IP || r[0].IP == r[2].IP || first[r[0].IP] > (shape[0]+shape[1]-1)/shape[1] {
				t.Errorf("%v: a shard is at %s", shape, local.Addresses(r))
			}
		}
		must.Pass(t, s.pin(here, []int{0, 1, 2, 3, 4, 5, 6, 7}))
		if last := s.cluster.Machines[599]; len(s.cluster.Machines) != 600 || last.Cores[0] != 6 || len(last.Cores) != 2 || last.Group == 0 {
			t.Errorf("%v: the last machine is %+v", shape, last)
		}
		if err := s.pin(here, []int{0, 1}); err == nil || !strings.Contains(err.Error(), "need 4 cores") {
			t.Error("four nodes on two cores:", err)
		}
	}
}

func TestEveryScenariosFaultsHealWithinItsTraffic(t *testing.T) {
	for name, events := range map[string]int{Steady: 0, Rollout: 1, Full: 6, Tail: 7} {
		w := larkspur(t, name)
		if len(w.Events) != events || len(w.Warnings) > 0 {
			t.Errorf("%s has %d events, and the warnings %v", name, len(w.Events), w.Warnings)
		}
		for _, e := range w.Events {
			if e.ForS != nil && workload.Seconds(e.AtS+*e.ForS+5) > w.Duration() {
				t.Errorf("%s: the %s outlasts the traffic", name, e.Do)
			}
		}
	}
}

func TestARampComesBeforeTheFirstEvent(t *testing.T) {
	w := larkspur(t, Rollout)
	if p := w.Traffic.Phases; len(p) != 3 || p[1].Seconds != 15 || p[1].Load != 0.5 || w.Events[0].AtS != 75 {
		t.Errorf("got %+v, and %+v", p, w.Events)
	}
	for _, step := range []string{"30", "30:0.1x", "-1:1", "NaN:1"} {
		_, err := Scenario{Name: Steady, Load: 1, Ramp: []string{step}, SteadyS: 1, RolloutS: 1}.apply(w.Text)
		if err == nil || !strings.Contains(err.Error(), "SECONDS:SHARE") {
			t.Errorf("%s gave %v", step, err)
		}
	}
}

func TestEachZoneHasAReplicaOfEveryShardAndAThirdOfTheMachines(t *testing.T) {
	l := Layout{Managers: 5, ManagerHosts: 3, Shards: 8, StoreHosts: 12, ClientHosts: 2, NodesPerHost: 4}
	var ips []netip.Addr
	for ip := netip.MustParseAddr("127.1.0.1"); len(ips) < l.firstNode()+30; ip = ip.Next() {
		ips, l.Hosts = append(ips, ip), append(l.Hosts, ip.String())
	}
	c := must.Have(l.place(local.Assemble("", ""), ips, 0, larkspur(t, ZoneKill)))(t).cluster
	expect := func(members []*local.Member, want string) {
		counts := map[string]int{}
		for _, m := range members {
			counts[m.Zone]++
		}
		if got := fmt.Sprint(counts); got != want {
			t.Errorf("%s and its like are in %s", members[0].Name, got)
		}
	}
	expect(c.Managers, "map[zone1:2 zone2:2 zone3:1]")
	expect(c.Machines, "map[zone1:40 zone2:40 zone3:40]")
	for _, shard := range c.Shards {
		expect(shard, "map[zone1:1 zone2:1 zone3:1]")
	}

	l.StoreHosts = 11
	if _, err := l.place(local.Assemble("", ""), ips, 0, larkspur(t, ZoneKill)); err == nil {
		t.Error("11 hosts were divided among three zones")
	}
}

func TestRolloutsBeforeAScenarioPutItOff(t *testing.T) {
	file := must.Have(os.ReadFile("../../../workloads/larkspur.json"))(t)
	s := Scenario{Name: ZoneCut, Load: 1, SteadyS: 10, RolloutS: 100, Before: 2}
	w := must.Have(workload.Parse(must.Have(s.apply(file))(t)))(t)
	var times []float64
	for _, e := range w.Events {
		times = append(times, e.AtS)
	}
	if !slices.Equal(times, []float64{10, 110, 210, 210 + zoneAfterS}) || w.Duration() != workload.Seconds(310) {
		t.Errorf("the events are at %v, in %v", times, w.Duration())
	}
}
