package route

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestPairingGivesEachReplicaItsShareOverFewLinks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		amounts := rapid.SliceOfN(rapid.OneOf(rapid.Just(0.0), rapid.Float64Range(0.05, 4)), 1, 80).Filter(func(s []float64) bool { return floats.Sum(s) > 0 })
		demands, weights := amounts.Draw(t, "demands"), amounts.Draw(t, "weights")
		got, links := make([]float64, len(weights)), 0
		for caller, a := range pair(demands, weights) {
			for i, share := range a.shares {
				if got[a.first+i] += share * demands[caller]; share > 1e-9 {
					links++
				}
			}
		}
		for i, weight := range weights {
			if want := weight / floats.Sum(weights) * floats.Sum(demands); math.Abs(got[i]-want) > 1e-6 {
				t.Fatalf("replica %d gets %v, not %v", i, got[i], want)
			}
		}
		if links >= len(demands)+len(weights) {
			t.Fatalf("%d callers and %d replicas have %d links", len(demands), len(weights), links)
		}
	})
}

// A machine's CPU is what its own requests and its share of the calls cost it, and its reports come late.
func TestTheBalancerEvensOutUnequalMachines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slowness := rapid.SliceOfN(rapid.Float64Range(0.7, 1.4), 3, 30).Draw(t, "slowness")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var b Balancer
		use := func() (group []Usage, cpu []float64) {
			var weights, shed float64
			for i := range slowness {
				w, s := b.Weight(fmt.Sprint(i))
				weights, shed = weights+w, shed+s
			}
			for i, slow := range slowness {
				w, s := b.Weight(fmt.Sprint(i))
				cpu = append(cpu, slow*(0.45-0.2*s+w/weights*(0.25*float64(len(slowness))+0.3*shed)))
				group = append(group, Usage{Machine: fmt.Sprint(i), CPU: cpu[i] + 0.02*random.NormFloat64()})
			}
			return group, cpu
		}
		late, _ := use()
		for range 40 {
			next, _ := use()
			b.Observe([][]Usage{late})
			late = next
		}
		if _, cpu := use(); slices.Max(cpu) > 1.15*floats.Sum(cpu)/float64(len(cpu)) {
			t.Fatalf("the machines use %.2f", cpu)
		}
	})
}

func TestWeightsReturnToOneWhenTheLoadHasPassed(t *testing.T) {
	var b Balancer
	for range 20 {
		b.Observe([][]Usage{{{Machine: "slow", CPU: 1}, {Machine: "fast", CPU: 0.5}}, {{Machine: "alone", CPU: 1}}})
	}
	_, shed := b.Weight("slow")
	if weight, aloneSheds := b.Weight("alone"); shed == 0 || weight != 1 || aloneSheds != 0 {
		t.Fatalf("a slow machine sheds %v; one with nobody to take its work has weight %v and sheds %v", shed, weight, aloneSheds)
	}
	for range 60 {
		b.Observe([][]Usage{{{Machine: "slow", CPU: 0.2}, {Machine: "fast", CPU: 0.1}}})
	}
	if weight, shed := b.Weight("slow"); math.Abs(weight-1) > weightStep || shed != 0 {
		t.Errorf("it has weight %v and sheds %v", weight, shed)
	}
}

func TestEveryPartnerIsAmongThePeers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fronts, backs := rapid.IntRange(1, 200).Draw(t, "fronts"), rapid.IntRange(1, 200).Draw(t, "backs")
		plan, machines := fleetOf(fronts, backs, 2)
		plan.Routes = &control.Routes{Shapes: slices.Clone(testRoutes.Shapes)}
		plan.Routes.Shapes[0].Demand = []control.Share{{Shape: 1, Weight: 1}}
		if backs > 1 {
			machines[fronts+rapid.IntRange(0, backs-1).Draw(t, "dead")].Processes = nil
		}
		d := NewDirectory(testProgram, new(Balancer))
		d.Update(plan, control.Alone, machines)
		for _, m := range machines[:fronts] {
			peers, steering := d.Peers(m.Name).ByShape[1], d.Steering(m.Name)
			if partners := steering.Partners[1]; len(partners) == 0 || len(partners) > backs/fronts+2 || steering != d.Steering(m.Name) {
				t.Fatalf("%s has the partners %v", m.Name, partners)
			}
			for _, partner := range steering.Partners[1] {
				if !slices.ContainsFunc(peers, func(p control.Peer) bool { return p.Incarnation == partner.Incarnation }) {
					t.Fatalf("%s has the partner %v, and the peers %v", m.Name, partner, peers)
				}
			}
		}
	})
}

func TestCallsLeaveAPartnerThatIsBackedUpOrDead(t *testing.T) {
	routes := &control.Routes{Shapes: testRoutes.Shapes, Calls: []control.CallRoute{{Shares: []control.Share{{Shape: 1, Weight: 1}}}}}
	partner, server := replica(t, 1, "partner", nil)
	spare, _ := replica(t, 1, "spare", nil)
	r := routerFor(t, routes, nil, []control.Peer{spare, partner}, nil)
	r.Steer(&control.Steering{Partners: [][]control.Partner{nil, {{Incarnation: partner.Incarnation, Weight: 1}}, nil}})
	awaitLinks(t, r)
	for _, each := range []struct {
		calls int32
		want  string
	}{{0, "partner"}, {1, "partner"}, {2, "spare"}, {0, "partner"}} {
		r.links[partner.Incarnation].calls(0).Store(each.calls)
		for range 100 {
			if got := r.pick(toBack, nil).peer.Machine; got != each.want {
				t.Fatalf("with %d calls at the partner, one went to %s", each.calls, got)
			}
		}
	}
	server.Close()
	eventually(t, "the dead partner is reported", func() bool { return slices.Contains(r.Silent(), "partner") })
	if got, err := call(t.Context(), r, toBack); got != "spare" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAnOwnersWeightMovesOnlyItsOwnKeys(t *testing.T) {
	var owners []control.Peer
	for i := range 3 {
		peer, _ := replica(t, 1, fmt.Sprint("owner", i), nil)
		owners = append(owners, peer)
	}
	even, weighted := routerFor(t, testRoutes, nil, nil, owners), routerFor(t, testRoutes, nil, nil, owners)
	weighted.Steer(&control.Steering{Partners: make([][]control.Partner, 3), Owners: map[string]float32{"owner0": 0.5}})
	awaitLinks(t, even)
	awaitLinks(t, weighted)
	const keys = 5000
	kept := 0
	for i := range keys {
		target := Target{Method: 1, Module: 2, Keyed: true, Key: fmt.Sprint(i)}
		before, after := even.pick(target, nil).peer.Machine, weighted.pick(target, nil).peer.Machine
		if before != after && before != "owner0" {
			t.Fatalf("key %d moved from %s to %s", i, before, after)
		} else if after == "owner0" {
			kept++
		}
	}
	if share := float64(kept) / keys; math.Abs(share-0.2) > 0.03 {
		t.Errorf("an owner with half the weight of two others has %.2f of the keys", share)
	}
}

func TestARouterIsNotConnectedUntilItHasDialledItsPartnersAndOwners(t *testing.T) {
	backs, _ := replicas(t, "back", 6)
	stocks, servers := replicas(t, "stock", 4)
	servers[0].Close()
	routes := &control.Routes{Shapes: testRoutes.Shapes, Calls: []control.CallRoute{{Shares: []control.Share{{Shape: 1, Weight: 1}}}}}
	r := New(Config{Dialer: &rpc.Dialer{Credential: credential}, Version: 1, Program: testProgram, Machine: "caller", Self: 1 << 40})
	defer r.Close()
	fronts, _ := replicas(t, "front", 1)
	fronts = append(fronts, control.Peer{Machine: "caller", Incarnation: r.config.Self})
	r.Steer(&control.Steering{Partners: [][]control.Partner{nil, {{Incarnation: backs[2].Incarnation, Weight: 1}, {Incarnation: backs[3].Incarnation, Weight: 1}}, nil}})
	r.Update(routes, &control.Peers{ByShape: [][]control.Peer{fronts, backs, stocks}, Fleet: 16})
	eventually(t, "a dead owner holds nothing up", r.Connected)
	for _, peer := range slices.Concat(backs[2:4], stocks) {
		if !r.links[peer.Incarnation].dialled.Load() {
			t.Errorf("%s has not been dialled", peer.Machine)
		}
	}
}
