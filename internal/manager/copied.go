package manager

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/fleet"
)

const (
	// copyFanOut is how many nodes follow each one for their copied tables.
	copyFanOut = 4
	// fallbacksPerShard is how many reads a second the whole fleet may send to each shard in place of its copies.
	fallbacksPerShard = 5000
)

// A copyTree says which tables the nodes copy, and from whom. The node at place i follows that at (i-1)/copyFanOut.
// A node keeps its place while others come and go, unless it is the last, which fills a gap.
type copyTree struct {
	common control.CopiedTables
	// served has when each table was last one of the serving version's.
	served    map[string]time.Time
	addresses []string
	places    map[string]int
}

func (t *copyTree) update(now time.Time, serving control.Version, placers []*placer, nodes []fleet.Node, shards int) {
	t.chooseTables(now, serving, placers)
	var up []string
	for i := 0; i < len(nodes) && len(t.common.Tables) > 0; i++ {
		if n := nodes[i]; n.Up {
			up = append(up, n.Machine.Address)
		}
	}
	t.seat(up)
	t.common.Fallbacks = int64(max(fallbacksPerShard*shards>>bits.Len(uint(max(len(up), 1)-1)), 1)) // It seldom changes as machines come and go.
}

func (t *copyTree) chooseTables(now time.Time, serving control.Version, placers []*placer) {
	if t.served == nil {
		t.served = map[string]time.Time{}
	}
	var tables []string
	add := func(name string) {
		if !slices.Contains(tables, name) && len(tables) < copied.MaxTables {
			tables = append(tables, name)
		}
	}
	addAll := func(ofServing bool) int {
		for _, p := range placers {
			for _, table := range p.release.Program.Tables {
				if table.MaxAge > 0 && (p.release.Version == serving) == ofServing {
					add(table.Name)
				}
			}
		}
		return len(tables)
	}
	t.common.Serving = addAll(true)
	for _, name := range tables {
		t.served[name] = now
	}
	t.common.InUse = addAll(false)
	maps.DeleteFunc(t.served, func(_ string, last time.Time) bool { return now.Sub(last) > schema.RollbackWindow })
	for _, name := range slices.Sorted(maps.Keys(t.served)) {
		add(name)
	}
	t.common.Tables = tables
}

// seat gives places to just the nodes that are up.
func (t *copyTree) seat(up []string) {
	slices.Sort(up)
	for i, address := range slices.Backward(t.addresses) {
		if _, isUp := slices.BinarySearch(up, address); !isUp {
			last := len(t.addresses) - 1
			t.addresses[i] = t.addresses[last]
			t.addresses = t.addresses[:last]
		}
	}
	t.places = make(map[string]int, len(up))
	for i, address := range t.addresses {
		t.places[address] = i
	}
	for _, address := range up {
		if _, seated := t.places[address]; !seated {
			t.places[address], t.addresses = len(t.addresses), append(t.addresses, address)
		}
	}
}

// orders lists only sources with an earlier place, so there is no cycle. Only the root and its
// children may turn to the store, and no node is a source for more than a few dozen, whatever fails.
func (t *copyTree) orders(address string) control.CopiedTables {
	orders := t.common
	place, seated := t.places[address]
	if !seated {
		place = len(t.addresses) // It may be only paused, and so keeps its copies.
	}
	parent := (place - 1) / copyFanOut
	switch {
	case len(orders.Tables) == 0:
		return control.CopiedTables{}
	case place == 0:
		orders.Sources = []string{control.TheStore}
	case parent == 0:
		orders.Sources = []string{t.addresses[0], control.TheStore}
	default:
		uncle := ((parent - 1) ^ 1) + 1 // the parent's neighbour
		orders.Sources = []string{t.addresses[parent], t.addresses[uncle], t.addresses[(parent-1)/copyFanOut]}
	}
	return orders
}
