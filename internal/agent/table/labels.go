package table

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// A label is a short name for a description. It is never 0.
type label int

// A labeller describes the nodes of two outlines, whose holders have their classes, so that they can be compared.
type labeller map[string]label

func (l labeller) of(description ...any) label {
	text := fmt.Sprintf("%#v", description)
	if l[text] == 0 {
		l[text] = label(len(l) + 1)
	}
	return l[text]
}

// look describes all that the program sees of a node, which may be nil.
func (l labeller) look(n *node) label {
	switch {
	case n == nil:
		return l.of()
	case n.isMarshalled:
		return n.class
	case n.look == 0:
		n.look = l.describe(n, func(*node) bool { return true })
	}
	return n.look
}

// ownLook leaves out the lists, maps and pointers with holders of their own, so it outlasts a change among those.
func (l labeller) ownLook(n *node) label {
	if n.isMarshalled || n.typ.Kind() != reflect.Struct {
		return l.look(n)
	}
	return l.describe(n, func(member *node) bool { return !member.hides || member.elem == nil })
}

func (l labeller) describe(n *node, counts func(*node) bool) label {
	if len(n.children) == 0 {
		return l.of(string(n.data))
	}
	var parts []string
	for _, child := range n.children {
		// A zero field looks like one that is left out, or that the record's writer did not have.
		if isZero := child.name != "" && !child.hides && isZeroItem(child.data); counts(child) && !isZero {
			parts = append(parts, fmt.Sprint(child.name, " ", l.look(child.key), l.look(child)))
		}
	}
	if kind := n.typ.Kind(); kind == reflect.Struct || kind == reflect.Map {
		slices.Sort(parts)
	}
	return l.of(strings.Join(parts, ","), string(appendStruct(nil, n.unknown)))
}

// place describes the way to a node. An element is known by its look and its key, and not by its index.
func (l labeller) place(n *node) label {
	if n == nil {
		return l.of()
	}
	if n.place == 0 {
		var look label
		if n.moves {
			look = l.look(n)
		}
		n.place = l.of(l.place(n.parent), n.name, l.look(n.key), look)
	}
	return n.place
}

// setting describes only the nearest node around n that moves.
func (l labeller) setting(n *node) label {
	around := n
	for around != nil && !around.moves {
		around = around.parent
	}
	if around == nil {
		return l.place(n)
	}
	return l.of(n.name, l.look(around.key), l.ownLook(around))
}

// isZeroItem reports whether data is the zero of a boolean, a number or a string, or is null.
func isZeroItem(data []byte) bool {
	switch data[0] {
	case cborUint, cborText, cborFalse, cborNull:
		return true
	case cborFloat32, cborFloat64:
		return slices.Max(data[1:]) == 0
	}
	return false
}
