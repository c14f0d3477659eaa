package notice

// Group gathers the notices that differ in no part of their subject but the machine.
// The groups are in the order of their first notices.
func Group(notices []Notice) (groups [][]Notice) {
	type key struct {
		Subject
		action bool
	}
	places := map[key]int{}
	for _, n := range notices {
		k := key{n.Subject, n.Action()}
		k.Machine = ""
		if _, found := places[k]; !found {
			places[k], groups = len(groups), append(groups, nil)
		}
		groups[places[k]] = append(groups[places[k]], n)
	}
	return groups
}
