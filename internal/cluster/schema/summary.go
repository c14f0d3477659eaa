package schema

import (
	"maps"
	"slices"
	"time"
)

// A Summary tells an operator where one table stands.
type Summary struct {
	Name string `json:"name"`
	// Number is that of the schema that served last. A build of v0.6.0 or older gave none.
	Number *uint64 `json:"schema,omitempty"`
	// Stored names the schemas that records may have. Mixed is set unless that is only the one that served last.
	Stored []string `json:"stored"`
	Mixed  bool     `json:"mixed"`
	// Unreadable is set if the declaration that served last cannot read one of them, as after a restore.
	Unreadable bool `json:"unreadable,omitempty"`
	// Due is set if a deploy of the same tables would now write a newer schema, and sweep.
	Due bool `json:"due"`
	// Sweeping is set while the serving version rewrites records.
	Sweeping bool `json:"sweeping"`
	// KeepFor is the expiry that is in force, or 0.
	KeepFor time.Duration `json:"keep_for_ns,omitempty"`
	// Carried lists the fields that records may hold, and that the last declaration lacks.
	Carried []string `json:"carried,omitempty"`
	// Indexes has those of the last declaration. Reindexing is set until they have been filled, and other entries deleted.
	Indexes    []string `json:"indexes,omitempty"`
	Reindexing bool     `json:"reindexing,omitempty"`
	// Copy is set if `restore table` made it, or may have, since no version is known to have declared it.
	Copy bool `json:"copy,omitempty"`
	// Numbers is as in History.
	Numbers map[ID]uint64 `json:"-" cbor:"Numbers"`
	// Declared is set if some version has declared it.
	Declared bool `json:"-" cbor:"Declared,omitempty"`
	// Fields is as in History. Erasing takes the erased fields out of a record, as each command must before it shows one.
	Fields  map[uint64][]Field `json:"-" cbor:"Fields,omitempty"`
	Erasing Use                `json:"-" cbor:"Erasing"`
	// Withheld, if set, says why no command may show its records.
	Withheld string `json:"withheld,omitempty"`
}

// Summaries describes, in order of name, each table that a version has declared or that has records.
func (c *Catalog) Summaries(serving uint64) []Summary {
	var summaries []Summary
	sweeps := c.Sweeps(serving)
	for _, name := range c.names() {
		t, declared := c.last(name)
		s := Summary{Name: name, Sweeping: slices.Contains(sweeps, name), Numbers: c.Histories[name].Numbers}
		s.KeepFor, s.Copy = c.Histories[name].KeepFor, c.Histories[name].CopyOf != "" || !declared
		s.Declared, s.Fields, s.Withheld = declared, c.allFields(name), c.returnedCopy(name)
		s.Erasing = c.erasingShown(name, s.Fields)
		s.Indexes, s.Reindexing = t.Indexes, c.Histories[name].Reindex
		for _, set := range c.Held[name] {
			s.Stored = append(s.Stored, labels(set))
			s.Mixed = s.Mixed || !declared || c.place(t, set[0]) != 0
		}
		if !t.Hashed() {
			s.Number, s.Carried, s.Unreadable = &t.Forms[0].Number, c.carried(t), c.checkReads(t) != nil
		}
		if r := c.find(serving); r != nil && !t.Hashed() {
			next := c.use(t, Consent{})
			_, uses := r.Uses[name]
			s.Due = uses && !s.Sweeping && c.needsSweep(t, next)
		}
		summaries = append(summaries, s)
	}
	return summaries
}

// carried returns the outermost fields that t lacks.
func (c *Catalog) carried(t Table) (paths []string) {
	for _, f := range t.Forms {
		declared := byPath(f.Fields)
		for _, field := range c.Histories[t.Name].Fields[f.Number] {
			_, declares := declared[field.Path]
			_, hasParent := declared[parentOf(field.Path)]
			if hasParent && !declares {
				paths = append(paths, field.Path)
			}
		}
	}
	return paths
}

// names lists the tables that may have records, and the declared ones that a survey has found empty.
func (c *Catalog) names() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(c.Held)), maps.Keys(c.Last))
	slices.Sort(names)
	return slices.Compact(names)
}

// allFields returns fields for each number that the table has had.
func (c *Catalog) allFields(table string) (all map[uint64][]Field) {
	numbers := slices.Collect(maps.Keys(c.Histories[table].Fields))
	if t, _ := c.last(table); !t.Hashed() {
		for _, f := range t.Forms {
			numbers = append(numbers, f.Number)
		}
	}
	for _, number := range numbers {
		put(&all, number, c.fields(table, number))
	}
	return all
}

// erasingShown returns Summary.Erasing. As in ErasingCopy, an erasure covers the same path in earlier schemas, unless the program still reads it there.
func (c *Catalog) erasingShown(table string, fields map[uint64][]Field) Use {
	t, _ := c.last(table)
	use := Use{Numbers: c.Histories[table].Numbers}
	for _, e := range c.Histories[table].Erasures {
		for _, number := range slices.Sorted(maps.Keys(fields)) {
			f, _ := t.form(number)
			if _, reads := byPath(f.Fields)[e.Path]; number == e.Number || number < e.Number && !reads {
				use.Erasures = append(use.Erasures, Erasure{e.Stamp, number, e.Path})
				put(&use.Nestings, number, nestingOf(fields[number]))
			}
		}
	}
	return use
}
