package notice

// Group gathers the notices that differ in no part of their subject but the machine.
// The groups are in the order of their first notices.
func Group(notices []Notice) (groups [][]Notice) {
	type key struct {
		Subject
		action bool
		advice string
	}
	places := map[key]int{}
	for _, n := range notices {
		k := key{Subject: n.Subject, action: n.Action()}
		if n.Kind == "member_down" || n.Kind == "server_unused" {
			k.advice = n.Text // It names the group, and what suits one group may not suit another.
		}
		k.Machine = ""
		if _, found := places[k]; !found {
			places[k], groups = len(groups), append(groups, nil)
		}
		groups[places[k]] = append(groups[places[k]], n)
	}
	return groups
}
