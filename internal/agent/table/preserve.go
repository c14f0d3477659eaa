package table

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// A record can hide bytes from a program in two kinds of holder: a struct's Rest, and a value that marshals itself.
//
// Invariant: a write keeps each holder's hidden bytes, or removes the holder, or is refused. A holder counts as removed only
// if the write has no new holder of its type, since that might be the same one, changed or built anew.

// maxDeepClasses bounds the values that are compared by their memory, which takes quadratic time.
const maxDeepClasses = 256

// A preserver compares one stored value with the one that is to replace it.
type preserver struct {
	old, next outline
	labeller
	use     schema.Use
	trusted []reflect.Type
	number  uint64
	// converts is set if next has another schema. A holder that it lacks may then have become anything.
	converts bool
	// readings has the stored values that the write should not simply marshal again.
	readings map[*node]*reading
	// declared has the stored values that their type says it understands. Their bytes never stand for those that a write was given.
	declared map[*node]bool
}

// preserve returns data, which has the schema d.forms[to], with the hidden bytes of s that it would otherwise drop. Whole is as in edit.
func (d *Declaration) preserve(s stored, use schema.Use, to int, data []byte, whole bool) ([]byte, error) {
	from := d.forms[s.place]
	if s.value == nil || !from.root.hides || !from.marshals && s.unknown == "" {
		return data, nil
	}
	if slices.ContainsFunc(d.conversions[to:s.place], func(c Conversion) bool { return c.Down == nil }) {
		return data, nil // The operator has agreed to lose what the conversion leaves out.
	}
	erased := s.erasedBy(use, from.Number)
	old, err := withoutErased(s.data, erased, use.Nestings[from.Number])
	if err != nil {
		return nil, err
	}
	p := preserver{labeller: labeller{}, use: use, trusted: d.trusted, number: from.Number, converts: to != s.place}
	var oldErr, nextErr error
	p.old, oldErr = outlineOf(from.root, old, erased)
	p.next, nextErr = outlineOf(d.forms[to].root, data, nil)
	if err := errors.Join(oldErr, nextErr); err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	p.readOld()
	if len(p.readings) == 0 && p.hasEveryRest() {
		return data, nil
	}
	p.classify()
	if err := errors.Join(p.checkCarriers(), p.checkKeys()); err != nil {
		return nil, err
	}
	unchanged, err := p.keepMarshalled()
	if err != nil {
		return nil, err
	}
	return p.withTrusted(data, unchanged, func(kept []byte) bool {
		return whole || !p.converts && s.hash == 0 && (bytes.Equal(kept, old) || len(s.kept) > 0 && sameFields(from.root, old, kept))
	})
}

// A spelling is some bytes of one type.
type spelling struct {
	typ  reflect.Type
	data string
}

// readOld fills readings. A type that says it understands the stored bytes is written as it is given, since the new bytes
// may matter, as under a new key. Only the newest build is free to give any other unchanged value a new spelling.
func (p *preserver) readOld() {
	written := map[spelling]bool{}
	for _, n := range p.next.marshalled {
		written[spelling{n.typ, string(n.data)}] = true
	}
	p.readings, p.declared = map[*node]*reading{}, map[*node]bool{}
	rd := reader{own: p.use.Own}
	for _, n := range p.old.marshalled {
		if n.data == nil || written[spelling{n.typ, string(n.data)}] || p.trusts(n) && !p.isSuperseded(n) {
			continue
		}
		r := rd.readAgain(n.part, n.data)
		mayRespell := !p.isSuperseded(n) && r.understood
		if !r.understood || !bytes.Equal(r.again, r.stored) && (!mayRespell || n.isInKey()) {
			p.readings[n], p.declared[n] = r, r.understood && saysItUnderstands(n.unmarshal(n.data), n.data)
		}
	}
}

// hasEveryRest reports whether each stored Rest is in the next value too, as after most writes.
func (p *preserver) hasEveryRest() bool {
	copies := map[string]int{}
	for _, n := range p.next.carriers {
		copies[string(appendStruct(nil, n.unknown))]++
	}
	for _, n := range p.old.carriers {
		rest := string(appendStruct(nil, n.unknown))
		if copies[rest]--; copies[rest] < 0 && len(n.unknown) > 0 {
			return false
		}
	}
	return true
}

// mayReplace reports whether a write may change a stored value.
func (p *preserver) mayReplace(n *node) bool {
	r := p.readings[n]
	return r == nil || r.understood || p.trusts(n)
}

// classify gives each holder its class.
func (p *preserver) classify() {
	for _, n := range slices.Concat(p.old.carriers, p.next.carriers) {
		n.class = p.of(n.carrier, string(appendStruct(nil, n.unknown)))
	}
	classes := map[spelling]label{}
	var values []any // Each is a pointer to the value of the class with that number, or nil.
	for _, n := range slices.Concat(p.old.marshalled, p.next.marshalled) {
		data := n.data
		if r := p.readings[n]; r != nil && r.again != nil {
			data = r.again
		}
		key := spelling{n.typ, string(data)}
		if classes[key] == 0 {
			// Methods may write one value in several ways, but they read all of those alike.
			var value any
			if data != nil && len(p.readings) > 0 && len(values) < maxDeepClasses {
				value = n.unmarshal(data)
			}
			number := len(values)
			if value != nil {
				if same := slices.IndexFunc(values, func(other any) bool { return reflect.DeepEqual(other, value) }); same >= 0 {
					number = same
				}
			}
			if number == len(values) {
				values = append(values, value)
			}
			classes[key] = p.of("class", number)
		}
		n.class = classes[key]
	}
}

// A matching has the holders that have not been found on the other side yet.
type matching struct{ old, next []*node }

// match groups the holders by their class and by where they lie. Pair is given each group, and returns how many of its first holders match.
func (m *matching) match(where func(*node) label, pair func(old, next []*node) int) {
	groups := map[[2]label]*matching{}
	group := func(n *node) *matching {
		key := [2]label{n.class, where(n)}
		if groups[key] == nil {
			groups[key] = &matching{}
		}
		return groups[key]
	}
	for _, n := range m.old {
		g := group(n)
		g.old = append(g.old, n)
	}
	for _, n := range m.next {
		g := group(n)
		g.next = append(g.next, n)
	}
	matched := map[*node]bool{}
	for _, g := range groups {
		for i := range pair(g.old, g.next) {
			matched[g.old[i]], matched[g.next[i]] = true, true
		}
	}
	isMatched := func(n *node) bool { return matched[n] }
	m.old, m.next = slices.DeleteFunc(slices.Clone(m.old), isMatched), slices.DeleteFunc(slices.Clone(m.next), isMatched)
}

func anywhere(*node) label { return 0 }

// checkCarriers refuses a write in which a struct's undeclared field is gone, and a new struct of that type lacks the field.
func (p *preserver) checkCarriers() error {
	inOrder := func(old, next []*node) int { return min(len(old), len(next)) }
	m := matching{p.old.carriers, p.next.carriers}
	m.match(p.place, inOrder)
	m.match(p.setting, inOrder)
	m.match(anywhere, func(old, next []*node) int {
		if len(old) > 0 && len(old[0].unknown) == 0 {
			return 0 // An empty Rest does not show that its struct was copied.
		}
		return inOrder(old, next)
	})
	type field struct {
		carrier uint64
		name    string
	}
	added, having := map[uint64]int{}, map[field]int{}
	for _, n := range m.next {
		added[n.carrier]++
		for _, e := range n.unknown {
			having[field{n.carrier, e.name}]++
		}
	}
	for _, n := range m.old {
		for _, e := range n.unknown {
			if path := schema.Path(n.path, e.name); having[field{n.carrier, e.name}] < added[n.carrier] && !p.readsAsAbsent(path, e.value) {
				return p.refuse("the record holds the field %s, which this version does not declare, and a new %s would take the place of "+
					"the one that has it; change that struct in place or copy its state.Rest, or else remove it in a write of its own", path, n.typ)
			}
		}
	}
	return nil
}

// readsAsAbsent reports whether every version reads a field's value as it would read a struct that lacks the field.
func (p *preserver) readsAsAbsent(path string, value []byte) bool {
	return value[0] == cborNull || isZeroItem(value) && slices.Contains(p.use.Plain[p.number], path)
}

// isRemovable reports whether a node lies in a list, a map or a pointer. Any other is in every value of the table.
func (n *node) isRemovable() bool {
	return n.parent != nil && (n.parent.elem != nil || n.parent.isRemovable())
}

func (n *node) isInKey() bool {
	return n.parent != nil && (n.part == n.parent.keys || n.parent.isInKey())
}

// checkKeys refuses any write over a map that has lost an entry, because this build reads two of its keys alike.
func (p *preserver) checkKeys() error {
	for _, n := range p.old.keyed {
		keys := map[label]bool{}
		for _, element := range n.children {
			keys[p.look(element.key)] = true
		}
		if len(keys) < len(n.children) {
			return p.refuse("%s has two keys that this version's methods read alike, so it would lose an entry", n.described())
		}
	}
	return nil
}

// keepMarshalled returns the stored values whose bytes may stand for those which the program has not changed, by their new nodes.
func (p *preserver) keepMarshalled() (map[*node]*node, error) {
	kept := map[*node]*node{}
	// Stored values can look alike and hide different bytes. Only their order in one place tells them apart, and only if none came or went.
	pair := func(byOrder bool) func(old, next []*node) int {
		return func(old, next []*node) int {
			hiding := slices.ContainsFunc(old, func(n *node) bool { return p.readings[n] != nil })
			differ := slices.ContainsFunc(old, func(n *node) bool { return !bytes.Equal(n.data, old[0].data) })
			keepsOrder := byOrder && len(next) == len(old)
			isUnclear := len(next) > len(old) || differ && !keepsOrder
			if hiding && isUnclear {
				return 0
			}
			count := min(len(old), len(next))
			for i, n := range old[:count] {
				if p.readings[n] != nil && !p.declared[n] {
					kept[next[i]] = n
				}
			}
			return count
		}
	}
	m := matching{p.old.marshalled, p.next.marshalled}
	m.match(p.place, pair(true))
	m.match(p.setting, pair(false))
	m.match(anywhere, pair(false))
	added := map[reflect.Type]bool{}
	for _, n := range m.next {
		added[n.typ] = true
	}
	for _, n := range m.old {
		if isRemoved := n.isRemovable() && !added[n.typ] && !p.converts; !isRemoved && !p.mayReplace(n) {
			return nil, p.refuse("%s holds bytes that this version's methods of %s do not always write back, and the write may drop them; "+
				"if the methods have read them all, say so by a method Understands, and if those bytes are not wanted, give the table state.TrustMethods", n.described(), n.typ)
		}
	}
	return kept, p.checkUnmatched(m)
}

// refuse gives a refusal if a later version may take the retry.
func (p *preserver) refuse(format string, args ...any) error {
	format = "nothing was written, because " + format
	if p.use.Draining {
		return outcome.Refused(format, args...)
	}
	return fmt.Errorf(format, args...)
}

func (n *node) described() string {
	if n.path == "" {
		return "the value"
	}
	return "the field " + n.path
}
