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
	// Opaque names, with their import paths, the types in it that marshal themselves.
	// The ID covers only their short names. It is empty for a build of v0.5.0's library.
	Opaque string `cbor:",omitempty" json:",omitempty"`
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
	// Keep lists, for each table, the older forms that must stay in a record even
	// if they are not written, because another version takes them for newer.
	Keep map[string][]ID
	// Stamp marks the tables whose records must name the version that wrote them.
	// An earlier version drops no form from such a record, whatever its policy.
	Stamp map[string]bool
	// Pack allows large records in a format that builds of v0.5.0 cannot read. The
	// managers set it while they keep no such build, and one that runs alone may always pack.
	Pack bool `cbor:",omitempty"`
}

// A Rule is the policy for one table.
type Rule struct {
	Write int
	Keep  []ID
	// KeepAll stands for a Keep that lists every form.
	KeepAll bool
	Stamp   bool
	Pack    bool
}

// Rule returns the policy for t. p may be nil.
func (p *Policy) Rule(t Table) Rule {
	if p == nil || p.Write[t.Name] < 1 {
		return Rule{Write: t.Writable, KeepAll: true, Stamp: len(t.Forms) > 1, Pack: p == nil || p.Pack}
	}
	return Rule{Write: min(p.Write[t.Name], t.Writable), Keep: p.Keep[t.Name], Stamp: p.Stamp[t.Name], Pack: p.Pack}
}

// Drops reports whether a writer of t removes the form id from a record.
func (r Rule) Drops(t Table, id ID) bool {
	return t.index(id) >= r.Write && !r.KeepAll && !slices.Contains(r.Keep, id)
}

// Equal reports whether two policies say the same.
func (p Policy) Equal(other Policy) bool {
	return maps.Equal(p.Write, other.Write) && maps.EqualFunc(p.Keep, other.Keep, slices.Equal) &&
		maps.Equal(p.Stamp, other.Stamp) && p.Pack == other.Pack
}

// Equal reports whether two tables have the same name, and read and write alike.
func (t Table) Equal(other Table) bool {
	return t.Name == other.Name && t.Writable == other.Writable &&
		slices.EqualFunc(t.Forms, other.Forms, func(a, b Form) bool { return a.ID == b.ID })
}

// knows reports whether t can read the form id.
func (t Table) knows(id ID) bool { return t.index(id) >= 0 }

// reads reports whether t can read what writer can write.
func (t Table) reads(writer Table) bool { return t.firstKnown(writer.Forms[:writer.Writable]) >= 0 }

// index returns the place of the form id in t.Forms, or -1.
func (t Table) index(id ID) int {
	return slices.IndexFunc(t.Forms, func(f Form) bool { return f.ID == id })
}

// firstKnown returns the index of the first of forms that t can read, or -1.
func (t Table) firstKnown(forms []Form) int {
	return slices.IndexFunc(forms, func(f Form) bool { return t.knows(f.ID) })
}
