package route

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestOnlyTheCallsThatAZoneHasNoRoomForLeaveIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone, size := rapid.SampledFrom([]string{"", "a", "b", "c"}), rapid.SampledFrom([]float64{0, leastShare, 0.5, 1, 3})
		headroom := rapid.Float64Range(1, 2).Draw(t, "headroom")
		callers, callees := []caller{{"a", 1}}, []callee{{"b", 1, headroom}}
		for range rapid.IntRange(0, 30).Draw(t, "machines") {
			callers = append(callers, caller{zone.Draw(t, "zone"), size.Draw(t, "demand")})
			callees = append(callees, callee{zone.Draw(t, "zone"), size.Draw(t, "weight"), headroom})
		}
		var demand, weight float64
		demands, weights, kept := map[string]float64{}, map[string]float64{}, map[string]float64{}
		for i := range callers {
			demand, weight = demand+callers[i].demand, weight+callees[i].weight
			demands[callers[i].zone] += callers[i].demand
			weights[callees[i].zone] += callees[i].weight
		}
		got := make([]float64, len(callees))
		for i, partners := range pairByZone(callers, callees) {
			unsent := callers[i].demand
			for _, p := range partners {
				calls := p.share * callers[i].demand
				unsent -= calls
				got[p.replica] += calls
				if callees[p.replica].zone == callers[i].zone {
					kept[callers[i].zone] += calls
				}
			}
			if math.Abs(unsent) > 1e-6 {
				t.Fatalf("caller %d has no partner for %v of its calls", i, unsent)
			}
		}
		for i, c := range callees {
			if fair := c.weight / weight * demand; got[i] > headroom*fair+1e-6 {
				t.Fatalf("replica %d gets %v, and its fair share is %v", i, got[i], fair)
			}
		}
		for zone, own := range demands {
			if want := min(own, headroom*weights[zone]/weight*demand); math.Abs(kept[zone]-want) > 1e-6 {
				t.Fatalf("zone %q keeps %v of its calls, not %v", zone, kept[zone], want)
			}
		}
	})
}

func TestCallsStayInTheirZoneAndLeaveOneFromWhichWorkIsWithheld(t *testing.T) {
	for _, withheld := range []float64{0, 1} {
		plan, machines := fleetOf(90, 60, 9)
		plan.Routes = &control.Routes{Shapes: slices.Clone(testRoutes.Shapes)}
		plan.Routes.Shapes[0].Demand = []control.Share{{Shape: 1, Weight: 1}}
		sites := map[string]Site{}
		for i, m := range machines {
			sites[m.Name] = []Site{{Zone: "a", Withheld: withheld}, {Zone: "b"}, {Zone: "c"}}[i%3]
		}
		d := NewDirectory(testProgram, new(Balancer))
		d.Locate(sites)
		d.Update(plan, control.Alone, machines)
		for _, m := range machines[:90] {
			peers, partners := d.Peers(m.Name).ByShape[1], d.Steering(m.Name).Partners[1]
			for _, partner := range partners {
				at := slices.IndexFunc(peers, func(p control.Peer) bool { return p.Incarnation == partner.Incarnation })
				if at < 0 || sites[peers[at].Machine].Zone != sites[m.Name].Zone {
					t.Fatalf("%s has the partner %v, and the peers %v", m.Name, partner, peers)
				}
			}
			if len(partners) == 0 || len(peers) > window {
				t.Fatalf("%s has %d partners among %d peers", m.Name, len(partners), len(peers))
			}
		}
		for _, m := range machines[150:] {
			weight, listed := d.Steering(m.Name).Owners[m.Name]
			if listed != (sites[m.Name].Withheld > 0) || weight > 0.01 {
				t.Errorf("%s, at %v, has a weight of %v as an owner of keys", m.Name, sites[m.Name], weight)
			}
		}
	}
}

func TestAnUnlistedMachineIsAPeerOnlyIfItsShapeHasNoOther(t *testing.T) {
	plan, machines := fleetOf(6, 1, 6)
	sites := map[string]Site{}
	for i, m := range machines {
		sites[m.Name] = []Site{{Zone: "a", Withheld: 1, Unlisted: true}, {Zone: "b"}, {Zone: "c"}}[i%3]
	}
	d := NewDirectory(testProgram, new(Balancer))
	d.Locate(sites)
	d.Update(plan, control.Alone, machines)
	for _, m := range machines {
		for shape, peers := range d.Peers(m.Name).ByShape {
			unlisted := slices.ContainsFunc(peers, func(p control.Peer) bool { return sites[p.Machine].Unlisted && p.Machine != m.Name })
			if len(peers) == 0 || unlisted && shape != 1 {
				t.Errorf("%s has the peers %v for shape %d", m.Name, peers, shape)
			}
		}
	}
}

// Zone a has a quarter of the replicas and a third of the callers.
func TestAZoneKeepsItsCallsUntilItIsShortOfCPU(t *testing.T) {
	for mean, want := range map[float64]float64{0.4: 0.4 * 4 / 3, 0.75: 0.75} {
		var b Balancer
		zones, group := []string{"a", "a", "b", "b", "b", "c", "c", "c"}, []Usage{}
		for range 60 {
			var callees []callee
			group = group[:0]
			for i, zone := range zones {
				weight, _ := b.Weight(fmt.Sprint(i))
				callees = append(callees, callee{zone, weight, b.headroom(fmt.Sprint(i))})
				group = append(group, Usage{Machine: fmt.Sprint(i), Zone: zone})
			}
			for _, p := range slices.Concat(pairByZone([]caller{{"a", 1}, {"b", 1}, {"c", 1}}, callees)...) {
				group[p.replica].CPU += p.share / 3 * mean * float64(len(zones))
			}
			b.Observe([][]Usage{group})
		}
		if math.Abs(group[0].CPU-want) > 0.04 {
			t.Errorf("with a mean CPU of %v, the machines have %v", mean, group)
		}
	}
}
