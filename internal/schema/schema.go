// Package schema decides, with no I/O, which forms of a table's records each
// version may read and must write.
//
// A record holds its value in one or more forms. The forms written by its last
// write are current, and a version can read the record if it knows any of them.
package schema

import (
	"maps"
	"slices"
	"time"
)

// RollbackWindow is how long after a version has gone its forms are still
// written, so that it can be deployed again.
const RollbackWindow = time.Hour

// ID names one schema: a hash of a type's structure and its number.
type ID uint64

// Form is one schema that a program knows.
type Form struct {
	ID ID
	// Label names the Go type and the number, for messages only.
	Label string
}

// Table is what a program declares about one table.
type Table struct {
	Name string
	// Forms lists what it can read: its own form, then ever older ones.
	Forms []Form
	// Writable is how many of the first Forms it can write: at least 1.
	Writable int
}

// Policy tells the processes of one version how to use the tables. It only ever
// spares them work: a process with an old policy, or none, is still correct.
type Policy struct {
	// Write says, for each table, how many of its first Forms a write must hold.
	Write map[string]int
}

// Forms returns how many of t's first forms a write must hold. p may be nil.
func (p *Policy) Forms(t Table) int {
	if p != nil {
		if n := p.Write[t.Name]; n > 0 {
			return min(n, t.Writable)
		}
	}
	return t.Writable
}

// Equal reports whether two policies say the same.
func (p Policy) Equal(other Policy) bool { return maps.Equal(p.Write, other.Write) }

// Equal reports whether two tables have the same name, and read and write alike.
func (t Table) Equal(other Table) bool {
	return t.Name == other.Name && t.Writable == other.Writable &&
		slices.EqualFunc(t.Forms, other.Forms, func(a, b Form) bool { return a.ID == b.ID })
}

// knows reports whether t can read the form id.
func (t Table) knows(id ID) bool {
	return slices.ContainsFunc(t.Forms, func(f Form) bool { return f.ID == id })
}

// firstKnown returns the index of the first of forms that t can read, or -1.
func (t Table) firstKnown(forms []Form) int {
	return slices.IndexFunc(forms, func(f Form) bool { return t.knows(f.ID) })
}
