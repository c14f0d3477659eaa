package planner_test

import (
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/huandu/go-clone"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// originals has a *original for each name.
var originals sync.Map

type original struct {
	mu      sync.Mutex
	cluster *simulate.Cluster
}

// warmed returns a copy of the cluster that prepare makes, and fails the test at its end if any plan broke a rule.
// Finding the first layouts is most of a test's cost, so tests that give the same name share one call of prepare.
func warmed(t *testing.T, name string, prepare func() *simulate.Cluster) *simulate.Cluster {
	entry, _ := originals.LoadOrStore(name, new(original))
	w := entry.(*original)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cluster == nil {
		w.cluster = prepare()
	}
	return serve(t, copyOf(w.cluster), 0)
}

func copyOf(c *simulate.Cluster) *simulate.Cluster { return clone.Slowly(c).(*simulate.Cluster) }

// A deep copy parts two references that overlap in memory, such as a slice and a pointer into it.
func TestACopyOfAClusterGoesOnAsItsOriginalDoes(t *testing.T) {
	t.Parallel()
	source := serve(t, inZones(newCluster(generate(t, simulate.Spec{Seed: 1, Modules: 12, Machines: 2}), 9, 1), 3, 3, 3), 30*time.Second)
	copied := copyOf(source)
	for _, c := range []*simulate.Cluster{source, copied} {
		c.MayLose = true
		setDown(c, "zone0", true)
		c.Run(30 * time.Second)
		setDown(c, "", false)
		c.AddMachine().Zone = "zone1"
		c.Run(30 * time.Second)
	}
	if !reflect.DeepEqual(copied.Plan, source.Plan) || !slices.Equal(copied.Latencies, source.Latencies) {
		t.Errorf("the original ends with %+v, and its copy with %+v", source.Last, copied.Last)
	}
}
