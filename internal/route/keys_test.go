package route

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAHotKeyLeavesItsOwnerOnlyAtTheLeastWeight(t *testing.T) {
	owners, _ := replicas(t, "owner", 12)
	r := routerFor(t, testRoutes, nil, nil, owners)
	awaitLinks(t, r)
	// The key has 7% of the calls, which is between half a fair share and a whole one.
	ownerOfHot := func() (machine string) {
		for i := range 400 {
			for j := range 13 {
				r.pick(Target{Method: 1, Module: 2, Keyed: true, Key: fmt.Sprint(i, j)}, nil)
			}
			machine = r.pick(Target{Method: 1, Module: 2, Keyed: true, Key: "hot"}, nil).peer.Machine
		}
		return machine
	}
	first := ownerOfHot()
	for weight, stays := range map[float32]bool{2 * weightStep: true, minOwnerWeight: false} {
		r.Steer(&control.Steering{Partners: make([][]control.Partner, 3), Owners: map[string]float32{first: weight}})
		if got := ownerOfHot(); (got == first) != stays {
			t.Errorf("with %s at a weight of %v, the key is at %s", first, weight, got)
		}
	}
}

func TestACallThatIsSentOnCountsOnceTowardItsKeysHeat(t *testing.T) {
	owners, _ := replicas(t, "owner", 3)
	r := routerFor(t, testRoutes, nil, nil, owners)
	awaitLinks(t, r)
	target := Target{Method: 1, Module: 2, Keyed: true, Key: "k"}
	if r.Owns(2, "k") {
		t.Fatal("a router that is no replica owns a key")
	}
	r.pick(target, []*link{r.pick(target, nil)})
	if got := r.keyFrequency[2].calls.Load(); got != 1 {
		t.Errorf("a call that left its process and was tried twice counted %d times", got)
	}
}
