package table

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
)

// An entry is one field of an encoded struct.
type entry struct {
	name  string
	value []byte
}

func entriesOf(encoded []byte) (entries []entry, _ error) {
	d := decoder{data: encoded}
	n, err := d.head(cborMap)
	for i := 0; i < n && err == nil; i++ {
		var name, value []byte
		if name, err = d.name(); err == nil {
			value, err = d.item()
		}
		entries = append(entries, entry{string(name), value})
	}
	return entries, err
}

func appendStruct(buf []byte, entries []entry) []byte {
	buf = appendHead(buf, cborMap, uint64(len(entries)))
	for _, e := range entries {
		buf = append(appendText(buf, e.name), e.value...)
	}
	return buf
}

// carry adds the kept fields to data, which encodes the struct p. An inner struct that has a Rest
// brings its own, since the program may have moved it, unless the whole value is a new one and that Rest is empty.
func (d decoded) carry(p *part, data []byte, whole bool) ([]byte, error) {
	entries, err := entriesOf(data)
	if err != nil {
		return nil, err
	}
	find := func(name string) int { return slices.IndexFunc(entries, func(e entry) bool { return e.name == name }) }
	for _, name := range p.structs {
		i := find(name)
		inner := []byte{cborMap} // Its tag may have let it be left out.
		if i >= 0 {
			inner = entries[i].value
		}
		if inner, err = d.carry(p.members[name].part, inner, whole); err != nil {
			return nil, err
		}
		if i >= 0 {
			entries[i].value = inner
		} else if len(inner) > 1 {
			entries = append(entries, entry{name, inner})
		}
	}
	isUnknown := func(e entry) bool { return p.members[e.name].part == nil }
	if p.rest == nil || p.path == "" || whole && !slices.ContainsFunc(entries, isUnknown) {
		for _, e := range d.kept[p] {
			if find(e.name) < 0 {
				entries = append(entries, e)
			}
		}
	}
	return appendStruct(nil, entries), nil
}

// strayMark names a field that gives the carrier of a Rest which lies in another type of struct. A conversion may yet take that
// back to its own type. No record may have the field, since no deploy would know of such copies, to check or erase them.
var strayMark = rand.Text()

func checkNoStrays(data []byte) error {
	if bytes.Contains(data, []byte(strayMark)) {
		return errors.New("nothing was written, because a state.Rest holds the fields of another type of struct; copy only the fields that a struct declares")
	}
	return nil
}

// appendRest appends the fields in rest to those of a struct, but for any that the struct declares itself.
func appendRest(buf []byte, rest Rest, carrier uint64, declares func(name string) bool) (_ []byte, added uint64, _ error) {
	if rest.UnknownFields == "" {
		return buf, 0, nil
	}
	entries, err := entriesOf([]byte(rest.UnknownFields))
	if err != nil {
		return nil, 0, errors.New("its state.Rest does not come from a table")
	}
	for _, e := range entries {
		if !declares(e.name) {
			buf = append(appendText(buf, e.name), e.value...)
			added++
		}
	}
	if added > 0 && rest.UnknownFieldsOf != carrier {
		buf = appendHead(appendText(buf, strayMark), cborUint, rest.UnknownFieldsOf)
		added++
	}
	return buf, added, nil
}
