package table

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// A node is one part of an encoded value. Only the parts that may hide bytes from the program have children.
type node struct {
	*part
	// name leads to it from the nearest node that moves, or else from the root.
	name string
	// data is nil for a field that was left out. Otherwise it begins at the offset at.
	data []byte
	at   int

	parent   *node
	children []*node
	// key is set for the element of a map.
	key *node
	// moves is set if a program can take it elsewhere with all that it hides.
	moves bool
	// unknown has the fields of a struct that its type does not declare.
	unknown []entry

	// class is shared by the holders between which the program could see no difference in what they hide.
	class label
	// look and place are 0 until a labeller has been asked for them.
	look, place label
}

// An outline lists the holders of an encoded value, which are the nodes that may hide bytes.
type outline struct {
	// marshalled has the values that marshal themselves, and carriers the structs with a Rest, except the root.
	marshalled, carriers []*node
	// keyed has the maps whose keys may hide bytes.
	keyed []*node
}

// plainKey stands for the type of any key that hides nothing.
var plainKey = &part{typ: reflect.TypeFor[string]()}

// An outliner reads CBOR that is known to be well formed.
type outliner struct {
	outline
	decoder
	size int
}

// outlineOf passes over the fields whose paths are in erased.
func outlineOf(root *part, data []byte, erased []string) (outline, error) {
	o := outliner{decoder: decoder{data: data, erased: erased}, size: len(data)}
	err := o.read(&node{part: root})
	return o.outline, err
}

func (o *outliner) read(n *node) (err error) {
	start := o.data
	switch kind, major := n.typ.Kind(), start[0]&cborMajor; {
	case !n.hides || n.isMarshalled:
		_, err = o.item()
	case kind == reflect.Pointer && start[0] != cborNull:
		err = o.read(n.add(&node{part: n.elem, moves: true}))
	case kind == reflect.Struct && major == cborMap:
		err = o.members(n)
	case kind == reflect.Map && major == cborMap, n.elem != nil && kind != reflect.Map && major == cborArray:
		err = o.elements(n, major)
	default:
		_, err = o.item()
	}
	n.data, n.at = start[:len(start)-len(o.data)], o.size-len(start)
	o.list(n)
	return err
}

func (o *outliner) list(n *node) {
	switch {
	case n.isMarshalled:
		o.marshalled = append(o.marshalled, n)
	case n.rest != nil && n.parent != nil:
		o.carriers = append(o.carriers, n)
	case n.keys != nil && n.keys.hides:
		o.keyed = append(o.keyed, n)
	}
}

func (n *node) add(child *node) *node {
	child.parent = n
	n.children = append(n.children, child)
	return child
}

func (n *node) addMember(name string) *node {
	member := &node{part: n.members[name].part, name: schema.Path(n.name, name)}
	member.moves = member.rest != nil
	return n.add(member)
}

func (o *outliner) elements(n *node, major byte) error {
	count, err := o.head(major)
	for ; count > 0 && err == nil; count-- {
		element := n.add(&node{part: n.elem, moves: true})
		if major == cborMap {
			element.key = &node{part: cmp.Or(n.keys, plainKey), parent: n, moves: true, name: "key"}
			if err := o.read(element.key); err != nil {
				return err
			}
		}
		err = o.read(element)
	}
	return err
}

func (o *outliner) members(n *node) error {
	count, err := o.head(cborMap)
	present := map[string]bool{}
	for ; count > 0 && err == nil; count-- {
		name, nameErr := o.name()
		if nameErr != nil {
			return nameErr
		}
		e := entry{name: string(name)}
		_, declared := n.members[e.name]
		switch {
		case slices.Contains(o.erased, schema.Path(n.path, e.name)):
			_, err = o.item()
		case declared:
			present[e.name] = true
			err = o.read(n.addMember(e.name))
		default:
			e.value, err = o.item()
			n.unknown = append(n.unknown, e)
		}
	}
	o.leftOut(n, present)
	return err
}

// leftOut adds the holders among the fields that a struct's encoding lacks. They are blank, and have not been removed.
func (o *outliner) leftOut(n *node, present map[string]bool) {
	for name, m := range n.members {
		if m.hides && m.elem == nil && !present[name] {
			member := n.addMember(name)
			o.leftOut(member, nil)
			o.list(member)
		}
	}
}

// all returns p and every part that it leads to, the outer ones first.
func (p *part) all() []*part {
	parts, seen := []*part{p}, map[*part]bool{p: true}
	for i := 0; i < len(parts); i++ {
		for _, inner := range parts[i].inner() {
			if !seen[inner] {
				parts, seen[inner] = append(parts, inner), true
			}
		}
	}
	return parts
}

// markHiders sets hides in every part that root leads to.
func markHiders(root *part) {
	parts := root.all()
	// A recursive type leads back to an outer part, so one pass from the inside may not reach all.
	for changed := true; changed; {
		changed = false
		for _, p := range slices.Backward(parts) {
			hides := p.isMarshalled || p.rest != nil || slices.ContainsFunc(p.inner(), func(inner *part) bool { return inner.hides })
			p.hides, changed = hides, changed || hides != p.hides
		}
	}
}

func (p *part) inner() []*part {
	parts := []*part{p.elem, p.keys}
	for _, m := range p.members {
		parts = append(parts, m.part)
	}
	return slices.DeleteFunc(parts, func(inner *part) bool { return inner == nil })
}

// spliced returns data with the bytes of some of its nodes replaced.
func spliced(data []byte, replaced map[*node][]byte) []byte {
	nodes := slices.SortedFunc(maps.Keys(replaced), func(a, b *node) int { return cmp.Compare(a.at, b.at) })
	var result []byte
	from := 0
	for _, n := range nodes {
		result = append(append(result, data[from:n.at]...), replaced[n]...)
		from = n.at + len(n.data)
	}
	return append(result, data[from:]...)
}
