package fleet

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// witnesses is how many other nodes a node asks to call it back.
const witnesses = 3

// Witnesses answers control.Witnesses. They are spread evenly over the names, since neighbours are likely
// to share a host or a network. They stay the same while the fleet does, so that no verdict flaps.
func (l *Link) Witnesses() (chosen []control.Contact) {
	f := l.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	if !l.current() {
		return nil
	}
	nodes := f.inOrder()
	own, _ := slices.BinarySearchFunc(nodes, l.node, byName)
	for _, unreachable := range []bool{false, true} {
		// Each search begins a part further on, and ends at the first node that will do.
		for part := 0; part < witnesses && len(chosen) < witnesses; part++ {
			for step := range nodes {
				n := nodes[(own+part*len(nodes)/witnesses+step)%len(nodes)]
				contact := control.Contact{Name: n.Machine.Name, Address: n.Machine.Address, Incarnation: n.Machine.Incarnation, Unreachable: unreachable}
				able := n.Up && !n.Leaving && n != l.node
				if able && (n.Unreachable != "") == unreachable && !slices.Contains(chosen, contact) {
					chosen = append(chosen, contact)
					break
				}
			}
		}
	}
	return chosen
}

// shunUnreachable marks the nodes that get no work because their peers cannot call them.
// If that is true of every node, they keep their work, since each can still serve its own gateway.
func shunUnreachable(nodes []Node) {
	if slices.ContainsFunc(nodes, func(n Node) bool { return n.Up && n.Unreachable == "" }) {
		for i := range nodes {
			nodes[i].Shunned = nodes[i].Unreachable != ""
		}
	}
}
