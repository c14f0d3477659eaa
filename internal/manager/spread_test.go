package manager

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

func TestBinariesSpreadInWaves(t *testing.T) {
	managers := []string{"m1", "m2", "m3", "m4", "m5"}
	has := map[string]bool{"m1": true, "m2": true, "m3": true, "m4": true, "m5": true}
	var nodes []fleet.Node
	for i := range 5000 {
		name := fmt.Sprint("n", i)
		status := &control.Status{Machine: control.Machine{Name: name, Address: name}, Versions: []control.VersionStatus{{Version: 1}}}
		nodes = append(nodes, fleet.Node{Status: status, Up: true})
	}
	var s binaryDistribution
	waves := 0
	for now := time.Now(); len(has) < len(managers)+len(nodes); waves++ {
		s.update(now, 1, nodes, managers)
		s.update(now, 1, nodes, managers)
		load := map[string]int{}
		var fetched []string
		for _, n := range nodes {
			if sources := s.sources(n.Machine.Name); len(sources) > 0 && !has[n.Machine.Name] {
				most := fanOut
				if slices.Contains(managers, sources[0]) {
					most *= managerWeight
				}
				if load[sources[0]]++; !has[sources[0]] || load[sources[0]] > most {
					t.Fatalf("wave %d: %s has %d takers, and has the binary: %v", waves, sources[0], load[sources[0]], has[sources[0]])
				}
				n.Versions[0].HasBinary, fetched = true, append(fetched, n.Machine.Name)
			}
		}
		for _, name := range fetched {
			has[name] = true
		}
		if waves == 1 && len(has) < len(managers)+600 || waves == 4 {
			t.Fatalf("only %d hold it after %d waves", len(has), waves+1)
		}
	}
}
