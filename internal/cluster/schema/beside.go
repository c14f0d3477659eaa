package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A write is refused if it would drop stored bytes that its version does not understand. This file tells
// a version what it needs to know of the others for that, and tells the operator when it can happen.

// beside returns r's uses with what changes as other versions come.
func (c *Catalog) beside(r Release, uses map[string]Use) map[string]Use {
	draining := slices.ContainsFunc(c.Releases, func(later Release) bool { return later.Version > r.Version && later.Phase != Admitted })
	uses = maps.Clone(uses)
	for _, t := range r.Tables {
		if use, ok := uses[t.Name]; ok {
			use.Superseded, use.Draining, use.Plain, use.Lacked = draining || r.Rollback, draining, c.plain(t), c.lacked(t)
			use.Changed = c.changedSince(r.Version, t, use.Changed)
			use.Restarts = use.Own != nil && c.isRestarted(r.Version, t)
			if draining && !use.Restarts {
				use.Own = nil
			}
			uses[t.Name] = use
		}
	}
	return uses
}

// changedEditions names the types that both have, in different editions.
func changedEditions(a, b map[string]uint64) (types []string) {
	for name, edition := range a {
		if other, has := b[name]; has && other != edition {
			types = append(types, name)
		}
	}
	slices.Sort(types)
	return types
}

// plain returns Use.Plain. It has only fields that a Rest would hold.
func (c *Catalog) plain(t Table) (plain map[uint64][]string) {
	for _, f := range t.Forms {
		for _, field := range inRests(f, c.fields(t.Name, f.Number)) {
			// A pointer to a zero is stored as that zero, and methods may give one any meaning.
			if !strings.HasPrefix(field.Type, "*") && !strings.HasPrefix(field.Type, "^") && field.Package == "" {
				put(&plain, f.Number, append(plain[f.Number], field.Path))
			}
		}
	}
	return plain
}

// inRests returns those of fields that a build with the form f holds in a Rest, which a program can leave behind.
func inRests(f Form, fields []Field) []Field {
	if !slices.ContainsFunc(f.Fields, func(field Field) bool { return field.Carrier != 0 }) {
		return nil
	}
	declared := byPath(f.Fields)
	isRecursive := slices.ContainsFunc(f.Fields, func(field Field) bool { return strings.Contains(field.Type, "^") })
	return slices.DeleteFunc(slices.Clone(fields), func(field Field) bool {
		_, declares := declared[field.Path]
		parent := declared[parentOf(field.Path)]
		staysInPlace := parent.Path == "" && parent.Type == "struct" && !isRecursive
		return declares || parent.Carrier == 0 || staysInPlace
	})
}

// Warnings describes the changes, from the tables that served last, for which a write of either version may be refused.
// It also names each copy of a table that has outlived an erasure.
func (c *Catalog) Warnings(tables []Table, erase []FieldName) (warnings []string) {
	for _, t := range tables {
		last, _ := c.last(t.Name)
		warn := func(format string, args ...any) {
			warnings = append(warnings, fmt.Sprintf("table %q: ", t.Name)+fmt.Sprintf(format, args...))
		}
		for _, name := range changedEditions(t.Editions, last.Editions) {
			warn("%s marshals itself, and has changed; a write that changes such a value is refused if its version's methods "+
				"would drop some of the stored bytes, as during this rollout or after a rollback", name)
		}
		for _, name := range t.changeableVarying() {
			warn("%s may write one value in several ways, so it needs the method Understands "+
				"for a write to change such a value once another build may have stored it", name)
		}
		for _, f := range t.Forms {
			serving, _ := last.form(f.Number)
			for _, added := range inRests(serving, f.Fields) {
				warn("the serving version lacks %s, so a write in which it builds that struct anew is refused, "+
					"during this rollout and after a rollback", describe(added.Path))
			}
			for _, removed := range inRests(f, c.fields(t.Name, f.Number)) {
				if name := (FieldName{t.Name, removed.Path}); !slices.Contains(erase, name) {
					warn("records may hold %s, which this build lacks, so a write in which it builds that struct anew is refused "+
						"until a deploy has --erase %s", describe(removed.Path), name)
				}
			}
		}
	}
	for _, table := range slices.Sorted(maps.Keys(c.Held)) {
		if holds := c.returnedCopy(table); holds != "" {
			warnings = append(warnings, fmt.Sprintf("table %q: %s", table, holds))
		}
	}
	return warnings
}
