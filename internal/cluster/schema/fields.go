package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Field is one field of a schema, or with an empty Path the whole value.
type Field struct {
	// Path joins the stored names of the field and of those around it, as in Lines.Note.
	Path string `cbor:"1,keyasint,omitempty" json:",omitempty"`
	// Type describes it as far as the next struct, as in []struct.
	Type string `cbor:"2,keyasint"`
	// Package is that of the type in it which marshals itself, if there is one.
	Package string `cbor:"3,keyasint,omitempty" json:",omitempty"`
	// Closed is set if the struct in it cannot carry fields that it does not declare.
	Closed bool `cbor:"4,keyasint,omitempty" json:",omitempty"`
	// Removed is set in a History from a deploy that leaves the field out until one that declares it.
	// A rollback changes it neither way, so a build that mends a rolled-back one finds its fields.
	Removed bool `cbor:"5,keyasint,omitempty" json:",omitempty"`
	// Carrier is a hash of the Go type of the struct in it, if that has a state.Rest.
	Carrier uint64 `cbor:"6,keyasint,omitempty" json:",omitempty"`
	// CBOR is set if the type in it that marshals itself has the methods for CBOR. A build of v0.9.0 or older never sets it.
	CBOR bool `cbor:"8,keyasint,omitempty" json:",omitempty"`
}

var escapeName = strings.NewReplacer("%", "%25", ".", "%2E")

// maxFieldBytes bounds a program's description of its fields. The managers log that of about 25 builds in one command.
const maxFieldBytes = 256 << 10

func checkSize(tables []Table) error {
	const overhead = 6
	size := 0
	for _, t := range tables {
		for _, f := range t.Forms {
			for _, field := range f.Fields {
				size += overhead + len(field.Path) + len(field.Type) + len(field.Package)
			}
		}
	}
	if size > maxFieldBytes {
		return fmt.Errorf("the names and types of its tables' fields take %d bytes, and the limit is %d; "+
			"store a large struct through MarshalBinary and UnmarshalBinary", size, maxFieldBytes)
	}
	return nil
}

// Path returns the path of the field that is stored as name, in the struct at parent.
func Path(parent, name string) string {
	return strings.TrimPrefix(parent+"."+escapeName.Replace(name), ".")
}

func parentOf(path string) string { return path[:max(strings.LastIndexByte(path, '.'), 0)] }

// within reports whether the field at path is the one at outer, or lies in it.
func within(path, outer string) bool { return path == outer || strings.HasPrefix(path, outer+".") }

func describe(path string) string {
	if path == "" {
		return "the value"
	}
	return "the field " + path
}

func byPath(fields []Field) map[string]Field {
	paths := make(map[string]Field, len(fields))
	for _, f := range fields {
		paths[f.Path] = f
	}
	return paths
}

// An Erasure is an operator's order to forget a field. Each record names the latest erasure
// that its writer knew, and a reader applies the later ones. So an erased value is gone from
// the cut of the deploy that gave the order, and stays gone even if an old record comes back from a backup.
type Erasure struct {
	// Stamp is the Unix time of that deploy, or more if the erasure before has that. Versions would not do,
	// since a store may be restored into a cluster that counts them afresh.
	Stamp  uint64
	Number uint64
	Path   string
}

// History is what the catalog remembers of one table's numbered schemas. Clones of a catalog
// share its maps and lists, so they are replaced and never edited.
type History struct {
	// Fields lists, for each number, every field that a record may hold.
	Fields map[uint64][]Field
	// Numbers gives the number of each hashed schema that a build has declared again.
	Numbers map[ID]uint64 `cbor:",omitempty"`
	// Erasures is in order of stamp. Those up to the stamp Swept have left every record.
	Erasures []Erasure `cbor:",omitempty"`
	Swept    uint64    `cbor:",omitempty"`
	// Resweep is set if a restore may have brought back erased values. No program or command shows them, but the store holds them.
	Resweep bool `cbor:",omitempty"`
	// KeepFor is the expiry that is in force, or 0.
	KeepFor time.Duration `cbor:",omitempty"`
	// Indexes has the epochs that the next version may go on with. Reindex is set until they have been filled, and other entries deleted.
	Indexes map[string]Epoch `cbor:",omitempty"`
	Reindex bool             `cbor:",omitempty"`
	// Expected has the sets of forms that a copy which has not ended may yet write, whatever a survey finds.
	Expected [][]Form `cbor:",omitempty"`
	// CopyOf is the table from whose backup the records were copied, or "".
	CopyOf string `cbor:",omitempty"`
}

// erasing reports whether a field has been erased, and some record may still hold it.
func (h History) erasing(number uint64, path string) bool {
	return slices.ContainsFunc(h.Erasures, func(e Erasure) bool { return e.Stamp > h.Swept && e.Number == number && e.Path == path })
}

// merged returns known, followed by those of more whose paths it lacks.
func merged(known, more []Field) []Field {
	paths := byPath(known)
	known = slices.Clip(known)
	for _, f := range more {
		if _, ok := paths[f.Path]; !ok {
			known = append(known, f)
		}
	}
	return known
}

// fields returns every field that the records of one number may hold, or be given by a version that writes.
func (c *Catalog) fields(table string, number uint64) []Field {
	known := c.Histories[table].Fields[number]
	for _, r := range c.Releases {
		t, _ := r.table(table)
		if f, ok := t.form(number); ok && r.Phase == Writing {
			known = merged(known, f.Fields)
		}
	}
	return known
}

// noteFields brings a table's history up to date for the cut of r, which declares it as t.
func (c *Catalog) noteFields(r Release, t Table) {
	h := c.Histories[t.Name]
	h.Fields, h.Numbers = maps.Clone(h.Fields), maps.Clone(h.Numbers)
	erased := slices.DeleteFunc(slices.Clone(r.Uses[t.Name].Erasures), func(e Erasure) bool { return e.Stamp <= latest(h.Erasures) })
	h.Erasures = slices.Concat(h.Erasures, erased)
	for _, f := range t.Forms {
		if !c.holds(t, f) {
			continue
		}
		if includes(slices.Concat(slices.Concat(c.Held[t.Name]...), c.Stored[t.Name]), []Form{f}) {
			put(&h.Numbers, f.ID, f.Number)
		}
		var fields []Field
		declared := byPath(f.Fields)
		for _, field := range c.fields(t.Name, f.Number) {
			now, ok := declared[field.Path]
			switch {
			case ok:
				now.Removed = field.Removed && r.Rollback
				field = now
			case slices.ContainsFunc(erased, func(e Erasure) bool { return e.Number == f.Number && within(field.Path, e.Path) }):
				continue
			case !r.Rollback:
				field.Removed = true
			}
			fields = append(fields, field)
		}
		put(&h.Fields, f.Number, fields)
	}
	put(&c.Histories, t.Name, h)
}

// checkRenames refuses a form that lacks a field of the serving one and has a new field of that type.
// The field may have been renamed by mistake, as by a new tag, and would then read as empty in every record.
func checkRenames(f, serving Form, known []Field) error {
	declared, paths := byPath(f.Fields), byPath(known)
	added := map[string]string{}
	for _, field := range slices.Backward(f.Fields) {
		if _, isKnown := paths[field.Path]; !isKnown {
			added[field.Type] = field.Path
		}
	}
	if serving.Fields == nil { // The managers have not seen the build that wrote the records.
		serving.Fields = slices.DeleteFunc(slices.Clone(known), func(field Field) bool { return field.Removed })
	}
	for _, was := range serving.Fields {
		if _, declares := declared[was.Path]; !declares && added[was.Type] != "" {
			return fmt.Errorf("%w: it removes the field %s and adds %s, which has the same type and will be empty in every record; "+
				"if that is a new name, keep the stored one with a cbor tag, and otherwise make one change in each deploy, or pass --allow-breaking",
				ErrBreaking, was.Path, added[was.Type])
		}
	}
	return nil
}

// checkFields refuses a form that would misread, lose or bring back one of the known fields.
// With converts, its values are turned into another schema, which has no place for what it lacks.
func (h History) checkFields(table string, f, serving Form, known []Field, converts bool, consent Consent) error {
	declared, served := byPath(f.Fields), byPath(serving.Fields)
	for _, field := range f.Fields {
		if h.erasing(f.Number, field.Path) {
			return fmt.Errorf("%w: it declares %s, which is being erased; wait until the table has been swept", ErrUnreadable, describe(field.Path))
		}
	}
	for _, was := range known {
		now, declares := declared[was.Path]
		parent, hasParent := declared[parentOf(was.Path)]
		_, inUse := served[was.Path]
		what, name := describe(was.Path), FieldName{table, was.Path}
		switch {
		case declares && now.Type != was.Type:
			return fmt.Errorf("%w: %s is stored as %s, and it declares %s; a name keeps its type, so use another name, "+
				"or give the schema a higher state.Number and convert with state.From", ErrUnreadable, what, was.Type, now.Type)
		case declares && now.Package != was.Package && !consent.Breaking:
			return fmt.Errorf("%w: %s was marshalled by %s, and it would read it with %s; give the schema a higher state.Number and "+
				"convert with state.From, or pass --allow-breaking if the code only moved and writes the same bytes",
				ErrBreaking, what, was.Package, now.Package)
		case declares && was.Removed && !inUse && !consent.Rollback && !consent.revives(name):
			return fmt.Errorf("%w: %s was removed, and records still hold its old values; use another name, "+
				"pass --revive %s to get them back, or first deploy without it and with --erase %[3]s", ErrRemoved, what, name)
		case declares || !hasParent || slices.Contains(consent.Erase, name):
		case converts:
			return fmt.Errorf("%w: records hold %s, which %s lacks, so its conversion would lose it; declare it there, or pass --erase %s",
				ErrUnreadable, what, f.Label, name)
		case parent.Closed:
			return fmt.Errorf("%w: records hold %s, and its struct in %s neither declares it nor embeds a state.Rest to carry it",
				ErrUnreadable, what, f.Label)
		}
	}
	if consent.Breaking || consent.Rollback {
		return nil
	}
	return checkRenames(f, serving, known)
}

// A FieldName is a field as an operator names it.
type FieldName struct{ Table, Path string }

// ParseFieldName reverses FieldName.String.
func ParseFieldName(text string) (FieldName, error) {
	table, path, _ := strings.Cut(text, ":")
	if table == "" || path == "" {
		return FieldName{}, fmt.Errorf("%q does not name a field; write TABLE:FIELD, as in orders:Lines.Note", text)
	}
	return FieldName{table, path}, nil
}

// String returns TABLE:FIELD.
func (n FieldName) String() string { return n.Table + ":" + n.Path }
