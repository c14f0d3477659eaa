package route

import (
	"fmt"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

// groupOf returns machines m0, m1 and so on, all as busy and as lossy as usual, but for the first few.
func groupOf(size int, usual Usage, first ...Usage) []Usage {
	group := slices.Repeat([]Usage{usual}, size)
	copy(group, first)
	for i := range group {
		group[i].Machine = fmt.Sprint("m", i)
	}
	return group
}

func TestOneReportTakesCallsOffASickMachineIfOthersHaveRoom(t *testing.T) {
	calm, full := Usage{CPU: 0.45}, Usage{CPU: 0.9}
	for name, each := range map[string]struct {
		group          []Usage
		spared, listed int // how many of the first machines get no calls, and are listed as lossy
	}{
		"saturated":                  {groupOf(9, calm, Usage{CPU: 1}), 1, 0},
		"saturated, in a full shape": {groupOf(9, full, Usage{CPU: 1}), 0, 0},
		"lossy, with its partner":    {groupOf(9, calm, Usage{CPU: 0.45, Loss: 0.02}, Usage{CPU: 0.45, Loss: 0.008}), 1, 1},
		"lossy, in a full shape":     {groupOf(9, full, Usage{CPU: 0.9, Loss: 0.02}), 0, 0},
		"lossy, and alone":           {groupOf(1, Usage{CPU: 0.45, Loss: 0.02}), 0, 0},
		"all lossy":                  {groupOf(9, Usage{CPU: 0.45, Loss: 0.02}, Usage{CPU: 0.45, Loss: 0.03}), 0, 0},
	} {
		var b Balancer
		if avoided := b.Observe([][]Usage{each.group, groupOf(0, calm)}); len(avoided) != each.listed {
			t.Errorf("%s: %v are listed", name, avoided)
		}
		for i, u := range each.group {
			if weight, shed := b.Weight(u.Machine); i < each.spared && (weight > 0 || shed == 0) || i >= each.spared && weight < 0.8 {
				t.Errorf("%s: %s has weight %v and sheds %v", name, u.Machine, weight, shed)
			}
		}
	}
}

func TestAMachineThatWasDownStartsSlowly(t *testing.T) {
	var b Balancer
	b.Observe(nil)
	b.SlowStart("m0")
	var weights []float64
	for range 30 {
		weight, _ := b.Weight("m0")
		weights = append(weights, weight)
		b.Observe([][]Usage{groupOf(9, Usage{CPU: 0.6}, Usage{CPU: 0.3 + 0.3*weight})})
	}
	if weights[0] != 0 || weights[1] > 0.3 || !slices.IsSorted(weights) || weights[29] < 0.85 {
		t.Errorf("its weights are %v", weights)
	}
}

func TestCallsStayWithAPartnerWhenEveryReplicaIsBackedUp(t *testing.T) {
	routes := &control.Routes{Shapes: testRoutes.Shapes, Calls: []control.CallRoute{{Shares: []control.Share{{Shape: 1, Weight: 1}}}}}
	backs, _ := replicas(t, "back", 4)
	r := routerFor(t, routes, nil, backs, nil)
	r.Steer(&control.Steering{Partners: [][]control.Partner{nil, {{Incarnation: backs[2].Incarnation, Weight: 1}}, nil}})
	awaitLinks(t, r)
	for _, l := range r.links {
		l.calls(0).Store(10)
	}
	for range 100 {
		if got := r.pick(toBack, nil).peer.Machine; got != "back2" {
			t.Fatalf("a call went to %s", got)
		}
	}
}
