package dashboard

import (
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/manager/admin"
)

// mates lists the modules that are in Shared of one module's Total processes.
type mates struct {
	Shared, Total int
	Modules       []string
}

// matesOf returns the modules that share a process with module, the closest first.
func matesOf(module string, shapes []admin.Shape) (all []mates) {
	shared := map[string]int{}
	for _, shape := range shapes {
		if slices.Contains(shape.Modules, module) {
			for _, name := range shape.Modules {
				shared[name] += shape.Replicas
			}
		}
	}
	byCount := map[int][]string{}
	for _, name := range slices.Sorted(maps.Keys(shared)) {
		if name != module {
			byCount[shared[name]] = append(byCount[shared[name]], name)
		}
	}
	for _, count := range slices.Backward(slices.Sorted(maps.Keys(byCount))) {
		all = append(all, mates{count, shared[module], byCount[count]})
	}
	return all
}
