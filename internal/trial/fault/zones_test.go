package fault

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/workload"
)

func TestAZoneIsStruckWholeAndIsNoToleratedMinority(t *testing.T) {
	in := unstarted(t)
	for i, m := range in.Cluster.Members() {
		m.PutInZone(i, 2)
	}
	w := must.Have(workload.Load("../../../workloads/faults-zones.json"))(t)
	struck := must.Have(in.chooseZones(t.Context(), w.Events[len(w.Events)-1].Who))(t)
	if len(struck) != len(in.Cluster.Members())/2 {
		t.Fatalf("it struck %d members", len(struck))
	}
	for _, m := range struck {
		if m.Zone != struck[0].Zone {
			t.Errorf("%s is in %s, and %s in %s", m.Name, m.Zone, struck[0].Name, struck[0].Zone)
		}
	}
	if in.tolerated(blow{members: struck}) {
		t.Error("a fault that struck machines counts as one that no client need notice")
	}
}
