package table

import (
	"bytes"
	"slices"
)

// onlyReorders reports whether the record next has just the fields and values of old, which s was read from. The fields that
// a build carries go last, so even an edit that changes nothing moves them. Writing that would abort the record's readers.
func (d *Declaration) onlyReorders(s stored, old, next []byte) bool {
	header, found := bytes.CutSuffix(old, s.data)
	if len(s.kept) == 0 || len(next) != len(old) || !found {
		return false
	}
	data, found := bytes.CutPrefix(next, header)
	return found && sameFields(d.forms[s.place].root, s.data, data)
}

// sameFields reports whether two encodings of the struct p differ at most in the order of fields.
func sameFields(p *part, a, b []byte) bool {
	x, errX := entriesOf(a)
	y, errY := entriesOf(b)
	differs := func(e entry) bool {
		return !slices.ContainsFunc(y, func(other entry) bool {
			return other.name == e.name &&
				(bytes.Equal(other.value, e.value) || slices.Contains(p.structs, e.name) && sameFields(p.members[e.name].part, e.value, other.value))
		})
	}
	return errX == nil && errY == nil && len(x) == len(y) && !slices.ContainsFunc(x, differs)
}
