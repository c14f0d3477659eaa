package schema

import (
	"slices"
	"strings"
)

// A Use says how one version reads and writes one table. The zero value writes the version's own schema.
type Use struct {
	// Form is the place in the table's Forms of the schema that it writes. A record that has a newer
	// one keeps that, so no record ever goes back.
	Form int `cbor:",omitempty"`
	// Hashed has that schema named by its hash. Only a build of v0.8.0 that was admitted by managers of that release can have it.
	Hashed bool `cbor:",omitempty"`
	// Numbers and Erasures are as in History.
	Numbers  map[ID]uint64 `cbor:",omitempty"`
	Erasures []Erasure     `cbor:",omitempty"`
	// Nestings is by the number of a schema. It has those in which an erased field may lie within one that the version lacks.
	Nestings map[uint64]Nesting `cbor:",omitempty"`
	// Since is a version from which on all have written alike. So one's sweep may go on where another's stopped.
	Since uint64 `cbor:",omitempty"`
	// Indexes has the epoch of each index that it declares. Ends has those that it must end before it writes.
	Indexes map[string]Epoch `cbor:",omitempty"`
	Ends    []IndexEpoch     `cbor:",omitempty"`
	// Own names those of the table's Varying types that no other build has written. A Policy has none once another binary may serve.
	Own []string `cbor:",omitempty"`
	// Changed names those of its Trusted types that a later build has in another edition.
	Changed []string `cbor:",omitempty"`
	// Behind has those of its Trusted types whose stored values may be those of a build that was rolled back, with that build's edition.
	Behind map[string]uint64 `cbor:",omitempty"`

	// The rest is only in a Policy, since it changes as other versions come: see beside.

	// Superseded is set if records may hold what a later build's marshalling methods wrote.
	Superseded bool `cbor:",omitempty"`
	// Draining is set if a later version serves, and so would be given a retry.
	Draining bool `cbor:",omitempty"`
	// Restarts is set if it has Own, and is followed only by versions of its own binary, of which one at least has been admitted.
	Restarts bool `cbor:",omitempty"`
	// Plain has, by the number of a schema, the fields that the version lacks and whose zero reads like no field.
	Plain map[uint64][]string `cbor:",omitempty"`
	// Lacked describes the fields that other builds declare in the version's newest schema.
	Lacked []Field `cbor:",omitempty"`
}

// Erased returns the stamp of the latest erasure, or 0.
func (u Use) Erased() uint64 { return latest(u.Erasures) }

func latest(erasures []Erasure) uint64 {
	if len(erasures) == 0 {
		return 0
	}
	return erasures[len(erasures)-1].Stamp
}

// stored returns the form of the records that u writes.
func (u Use) stored(t Table) Form {
	f := t.Forms[u.Form]
	if u.Hashed {
		return Form{ID: f.ID, Label: f.Label, Opaque: f.Opaque}
	}
	numbered := Numbered(f.Number)
	typeName, _, _ := strings.Cut(f.Label, " number ")
	numbered.Label += " (" + typeName + ")"
	return numbered
}

// place returns the place in t.Forms of the form with which t reads a stored one, or -1. A merged one lies beyond the last.
func (c *Catalog) place(t Table, stored Form) int {
	if (Table{Forms: t.Merged}).knows(stored.ID) {
		return len(t.Forms)
	}
	number, known := c.Histories[t.Name].Numbers[stored.ID]
	return slices.IndexFunc(t.Forms, func(f Form) bool {
		return f.ID == stored.ID || known && f.Number == number || Numbered(f.Number).ID == stored.ID
	})
}

// reads reports whether t can read a record whose current forms are set.
func (c *Catalog) reads(t Table, set ...Form) bool {
	return slices.ContainsFunc(set, func(stored Form) bool { return c.place(t, stored) >= 0 })
}

// holds reports whether t may read some record with its form f.
func (c *Catalog) holds(t Table, f Form) bool {
	only := Table{Name: t.Name, Forms: []Form{f}}
	if f.ID == t.Forms[len(t.Forms)-1].ID {
		only.Merged = t.Merged
	}
	return c.reads(only, slices.Concat(c.Held[t.Name]...)...)
}

// use decides how a version that is admitted now uses the table t.
func (c *Catalog) use(t Table, consent Consent) Use {
	h := c.Histories[t.Name]
	erasures := slices.Concat(h.Erasures, c.erasures(t, consent))
	use, ok := c.inherit(t, consent)
	if !ok {
		use = c.choose(t)
		use.Erasures, use.Nestings = erasures, c.nestings(t, erasures)
	}
	use.Numbers, use.Hashed = h.Numbers, false
	return use
}

// inherit gives a rollback the use of an earlier version that declares the same and still runs. The
// rollback may adopt that version's processes, and they can write before they have their new policy.
func (c *Catalog) inherit(t Table, consent Consent) (Use, bool) {
	for _, r := range c.Releases {
		if other, _ := r.table(t.Name); consent.Rollback && r.Phase == Writing && other.Equal(t) {
			return r.Uses[t.Name], true
		}
	}
	return Use{}, false
}

// choose returns the use that writes the newest form which every version can read that runs or can be rolled back to.
// If the change is breaking, it spares at least those that run.
func (c *Catalog) choose(t Table) Use {
	for _, windows := range []bool{true, false} {
		for form := range t.Writable {
			use := Use{Form: form}
			shutsOut := func(r Release) bool {
				other, ok := r.table(t.Name)
				matters := r.Phase == Writing || windows && r.Phase == Retired && c.checkReads(other) == nil
				return ok && matters && !r.hashed() && !c.reads(other, use.stored(t))
			}
			if !slices.ContainsFunc(c.Releases, shutsOut) {
				return use
			}
		}
	}
	return Use{}
}

// erasures returns what consent erases from t: each named field that records may hold, and
// that t leaves out of a struct which it declares.
func (c *Catalog) erasures(t Table, consent Consent) (erasures []Erasure) {
	stamp := max(uint64(max(consent.At.Unix(), 0)), latest(c.Histories[t.Name].Erasures)+1)
	for _, name := range consent.Erase {
		for _, f := range t.Forms {
			declared := byPath(f.Fields)
			_, declares := declared[name.Path]
			_, hasParent := declared[parentOf(name.Path)]
			_, stored := byPath(c.fields(t.Name, f.Number))[name.Path]
			if name.Table == t.Name && stored && hasParent && !declares {
				erasures = append(erasures, Erasure{stamp, f.Number, name.Path})
			}
		}
	}
	return erasures
}

// since returns Use.Since for a version that is admitted now.
func (c *Catalog) since(version uint64, t Table, use Use) uint64 {
	if len(c.Releases) == 0 {
		return version
	}
	last := c.Releases[len(c.Releases)-1]
	before, _ := last.table(t.Name)
	used := last.Uses[t.Name]
	if last.Phase == Writing && used.Since != 0 && used.stored(before).ID == use.stored(t).ID && used.Erased() == use.Erased() {
		return used.Since
	}
	return version
}

// outdates reports whether a sweep by use would rewrite a record whose current forms are set.
func (c *Catalog) outdates(t Table, use Use, set []Form) bool {
	read := slices.IndexFunc(set, func(f Form) bool { return c.place(t, f) >= 0 })
	if read < 0 {
		return false
	}
	place, renames := c.place(t, set[read]), !use.Hashed && !set[read].isNumbered()
	return place > use.Form || place == use.Form && renames
}

// needsSweep reports whether some record may be in an older form than use writes, or hold an erased field.
func (c *Catalog) needsSweep(t Table, use Use) bool {
	outdated := func(set []Form) bool { return c.outdates(t, use, set) }
	h := c.Histories[t.Name]
	return h.Resweep || use.Erased() > h.Swept || slices.ContainsFunc(c.Held[t.Name], outdated)
}

func (c *Catalog) noteSweep(t Table, use Use) {
	outdated := func(set []Form) bool { return c.outdates(t, use, set) }
	put(&c.Held, t.Name, slices.DeleteFunc(slices.Clone(c.Held[t.Name]), outdated))
	delete(c.Stored, t.Name) // The sweep has left each record with one form.
	h := c.Histories[t.Name]
	h.Swept, h.Resweep = max(h.Swept, use.Erased()), false
	put(&c.Histories, t.Name, h)
}
