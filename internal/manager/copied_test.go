package manager

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/fleet"
)

func copying(version control.Version, tables ...string) *placer {
	r := &control.Release{Version: version, Program: control.Program{Tables: []schema.Table{{Name: "uncopied"}}}}
	for _, name := range tables {
		r.Program.Tables = append(r.Program.Tables, schema.Table{Name: name, MaxAge: time.Second})
	}
	return &placer{release: r}
}

func copyingNodes(count int) (nodes []fleet.Node) {
	for i := range count {
		nodes = append(nodes, fleet.Node{Up: true, Status: &control.Status{Machine: control.Machine{Address: fmt.Sprint("node", i), Release: release.Current}}})
	}
	return nodes
}

func TestTheTreeOfCopiesSparesTheStoreAndSeldomChanges(t *testing.T) {
	var tree copyTree
	nodes := copyingNodes(600)
	sources := func() map[string][]string {
		tree.update(time.Now(), 1, []*placer{copying(1, "rates")}, nodes, 24)
		all := map[string][]string{}
		for _, n := range nodes {
			all[n.Machine.Address] = tree.orders(n.Machine.Address).Sources
		}
		return all
	}
	before, followers := sources(), map[string]int{}
	for address, list := range before {
		for _, source := range list {
			followers[source]++
		}
		for depth := 0; address != control.TheStore; depth++ {
			if address = before[address][0]; depth > 5 {
				t.Fatalf("a node is over %d steps from the root", depth)
			}
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(followers))); followers[control.TheStore] != 5 || most > 24 {
		t.Errorf("%d nodes may follow the store, and %d one node", followers[control.TheStore], most)
	}
	if each := tree.common.Fallbacks; each*600 > 24*fallbacksPerShard || each*600 < 12*fallbacksPerShard {
		t.Errorf("each process may send the store %d reads a second", each)
	}

	nodes[0].Up = false
	changed := 0
	for address, list := range sources() {
		if slices.Contains(list, "node0") || len(list) == 0 {
			t.Errorf("without the root, %s follows %q", address, list)
		}
		if list[0] != before[address][0] {
			changed++
		}
	}
	if changed > copyFanOut+2 {
		t.Errorf("the root was lost, and %d nodes have another source", changed)
	}
}

func TestNodesKeepATableForTheRollbackWindowIfItHasServed(t *testing.T) {
	var tree copyTree
	now := time.Now()
	for _, step := range []struct {
		after   time.Duration
		serving control.Version
		placers []*placer
		want    string
	}{
		{0, 1, []*placer{copying(1)}, "[] 0 0 []"},
		{0, 1, []*placer{copying(1), copying(2, "dropped")}, `["dropped"] 0 1 [""]`},
		{0, 1, []*placer{copying(1), copying(3, "old")}, `["old"] 0 1 [""]`},
		{0, 3, []*placer{copying(3, "old"), copying(4, "new")}, `["old" "new"] 1 2 [""]`},
		{0, 4, []*placer{copying(3, "old"), copying(4, "new")}, `["new" "old"] 1 2 [""]`},
		{schema.RollbackWindow, 5, []*placer{copying(5)}, `["new" "old"] 0 0 [""]`},
		{time.Second, 5, []*placer{copying(5)}, "[] 0 0 []"},
	} {
		now = now.Add(step.after)
		tree.update(now, step.serving, step.placers, copyingNodes(1), 1)
		o := tree.orders("node0")
		if got := fmt.Sprintf("%q %d %d %q", o.Tables, o.Serving, o.InUse, o.Sources); got != step.want {
			t.Errorf("with version %d serving, the orders are %s, want %s", step.serving, got, step.want)
		}
	}
}
