// Package schema decides, with no I/O, which schema of a table each version writes, and
// which deploys would lose or misread a record.
//
// A record has one form. A schema is named by the number that the program gives it. Within
// one number, fields come and go freely: a name keeps its type, and each version carries the
// fields that it does not declare. Between numbers, the program converts.
//
// Releases up to v0.6.0 named a schema by a hash of its type instead, and stored several forms in one
// record. Such schemas are called hashed, and hashed.go has the rules by which their records open.
package schema

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// RollbackWindow is how long after a version has gone the records stay readable to it, so
// that it can be deployed again.
const RollbackWindow = time.Hour

// ID names the schema that a record has.
type ID uint64

// Form is one schema that a program knows, or that a record has.
type Form struct {
	// ID is a hash of the number and the type's structure, unless the form comes from Numbered.
	ID ID
	// Label names the Go type and the number, for messages only.
	Label string
	// Opaque names, with their import paths, the types in it that marshal themselves.
	// The ID covers only their short names.
	Opaque string `cbor:",omitempty" json:",omitempty"`
	Number uint64 `cbor:",omitempty" json:",omitempty"`
	// Fields describes the whole value, and then each field after the one that holds it.
	// A build of v0.6.0 or older gave neither Fields nor Number.
	Fields []Field `cbor:",omitempty" json:",omitempty"`
	// Stale marks a form that a survey found in a record, and that its last write did not produce.
	Stale bool `cbor:",omitempty" json:",omitempty"`
}

// Numbered returns the form of the records that name their schema by its number.
func Numbered(number uint64) Form {
	hash := sha256.Sum256(fmt.Appendf(nil, "number %d", number))
	return Form{ID: ID(binary.BigEndian.Uint64(hash[:])), Label: fmt.Sprint("schema number ", number), Number: number}
}

func (f Form) isNumbered() bool { return f.ID == Numbered(f.Number).ID }

// Table is what a program declares about one table.
type Table struct {
	Name string
	// Forms lists what it can read: its own form, then ever older ones.
	Forms []Form
	// Writable is how many of the first Forms it can write: at least 1.
	Writable int
	// Merged lists the hashed schemas that it merges into the last of Forms, newest first. They have no number.
	Merged []Form `cbor:",omitempty" json:",omitempty"`
	// KeepFor is how long it asks for a record to be kept after its last write, or 0 for ever.
	KeepFor time.Duration `cbor:",omitempty" json:",omitempty"`
	// MaxAge is set if nodes keep a copy of it, and is the greatest age of what the program reads from that.
	MaxAge time.Duration `cbor:",omitempty" json:",omitempty"`
	// Indexes has the definition of each, sorted.
	Indexes []string `cbor:",omitempty" json:",omitempty"`
	// Refilled has those of the Indexes whose entries depend on this build's marshalling methods, sorted.
	Refilled []string `cbor:",omitempty" json:",omitempty"`
	// Editions has a hash of each type in it that marshals itself and is not trusted, by the type's name. One that changes suggests
	// other methods. Only the description that a deploy asks for has them, Trusted, Varying and Build, so Equal leaves those out.
	Editions map[string]uint64 `cbor:",omitempty" json:",omitempty"`
	// Trusted is Editions for the types that are trusted.
	Trusted map[string]uint64 `cbor:",omitempty" json:",omitempty"`
	// Varying names those of the Editions that may write one value in several ways, and lack the method Understands.
	Varying []string `cbor:",omitempty" json:",omitempty"`
	// Build is a hash of the binary, if there are such types or trusted ones.
	Build uint64 `cbor:",omitempty" json:",omitempty"`
	// ErasesCarried is set by the library of v0.8.0, and by no other.
	ErasesCarried bool `cbor:",omitempty" json:",omitempty"`
}

// Policy tells the processes of one version how to use the tables.
type Policy struct {
	// Uses is fixed when the version is admitted, so no process can have an outdated one, except for what beside adds.
	Uses map[string]Use `cbor:",omitempty"`
	// Users has those that any process of the version's binary has seen. The catalog leaves it to the managers.
	Users []User `cbor:",omitempty"`
	// Periods has those of the version's schedules, by kind, once it is the one that serves. Serving is then that version,
	// by which a process that a rollback adopts tells them from its former ones. The catalog leaves these to the managers too.
	Periods map[string]Period `cbor:",omitempty"`
	Serving uint64            `cbor:",omitempty"`
}

// A User is a module that reads or writes the values of a table which has conversions or marshalling methods of its own.
type User struct {
	Table  string
	Module int
	Writes bool `cbor:",omitempty"`
}

// Equal reports whether two policies say the same.
func (p Policy) Equal(other Policy) bool { return reflect.DeepEqual(p, other) }

// Equal reports whether two tables have the same name, and read and write alike.
func (t Table) Equal(other Table) bool {
	same := func(a, b Form) bool { return a.ID == b.ID && slices.Equal(a.Fields, b.Fields) }
	return t.Name == other.Name && t.Writable == other.Writable && slices.EqualFunc(t.Forms, other.Forms, same) &&
		slices.EqualFunc(t.Merged, other.Merged, same) &&
		slices.Equal(t.Indexes, other.Indexes) && slices.Equal(t.Refilled, other.Refilled)
}

// Hashed reports whether t was declared by a build of v0.6.0 or older. A catalog may still list one, but it never runs.
func (t Table) Hashed() bool { return len(t.Forms) == 0 || len(t.Forms[0].Fields) == 0 }

// knows reports whether one of t's forms has the given hash.
func (t Table) knows(id ID) bool { return t.index(id) >= 0 }

// index returns the place of the form id in t.Forms, or -1.
func (t Table) index(id ID) int {
	return slices.IndexFunc(t.Forms, func(f Form) bool { return f.ID == id })
}

// form returns t's form that has a number.
func (t Table) form(number uint64) (Form, bool) {
	i := slices.IndexFunc(t.Forms, func(f Form) bool { return f.Number == number })
	if i < 0 || t.Hashed() {
		return Form{}, false
	}
	return t.Forms[i], true
}

func labels(forms []Form) string {
	names := make([]string, len(forms))
	for i, f := range forms {
		names[i] = f.Label
		if !f.isNumbered() {
			names[i] += fmt.Sprintf(" (schema %08x)", uint64(f.ID)>>32)
		}
	}
	return strings.Join(names, " and ")
}
