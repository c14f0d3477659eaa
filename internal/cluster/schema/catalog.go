package schema

import (
	"maps"
	"slices"
)

// maxWindows bounds the gone versions whose forms are still written.
const maxWindows = 8

// Phase is how far a version has come, as far as its data is concerned.
type Phase uint8

// The phases, in order.
const (
	Admitted Phase = iota + 1 // may read, and will write if it is cut to
	Writing                   // from its cut until it is gone
	Retired                   // gone, with its rollback window open
)

// Release is one version whose tables still matter.
type Release struct {
	Version uint64
	Phase   Phase
	Tables  []Table
}

// Catalog knows what the store may hold and who may want to read it. The zero
// value is that of an empty store. It is plain data, to be kept in the manager's
// log; only its methods may change it, and repeating one changes nothing.
//
// Invariant: the current forms of every record, and of every write that the
// store may yet accept, include all of some entry of Held.
type Catalog struct {
	// Releases is in order of version.
	Releases []Release
	// Held lists, for each table, the least sets of current forms that its
	// records may have. It outlives a table's declaration, as the records do.
	Held map[string][][]Form
	// Past lists, for each table, its latest declarations that had a conversion, in
	// the order in which they served. It tells a rollback from a new change.
	Past map[string][]Table

	// A manager of v0.5.0 drops the next two fields. Both only add refusals and sweeps,
	// and fill again from the versions that write, so they need no raised format.

	// Last has, for each table, the declaration that served last.
	Last map[string]Table `cbor:",omitempty"`
	// Stored lists, for each table, the forms that a record may have, current or stale.
	Stored map[string][]Form `cbor:",omitempty"`
}

// Clone returns a catalog that is not affected by changes to c.
func (c *Catalog) Clone() Catalog {
	return Catalog{
		Releases: slices.Clone(c.Releases), Held: maps.Clone(c.Held), Past: maps.Clone(c.Past),
		Last: maps.Clone(c.Last), Stored: maps.Clone(c.Stored),
	}
}

// Admit records that version is about to start, in place of any other that has
// not been cut to. If Check fails, it returns that error and changes nothing.
func (c *Catalog) Admit(version uint64, tables []Table, allowBreaking bool) error {
	if c.find(version) != nil {
		return nil
	}
	if err := c.Check(tables, allowBreaking); err != nil {
		return err
	}
	c.remove(func(r Release) bool { return r.Phase == Admitted })
	c.Releases = append(c.Releases, Release{Version: version, Phase: Admitted, Tables: tables})
	c.noteWrites()
	return nil
}

// Drop forgets a version that was admitted and will never be cut to.
func (c *Catalog) Drop(version uint64) {
	c.remove(func(r Release) bool { return r.Version == version && r.Phase == Admitted })
	c.noteWrites()
}

// Cut records that an admitted version may write from now on.
func (c *Catalog) Cut(version uint64) {
	if r := c.find(version); r != nil && r.Phase == Admitted {
		r.Phase = Writing
		// The version before is noted too, in case the catalog is older than Past.
		for _, writer := range c.Releases {
			if writer.Phase == Writing {
				c.notePast(writer.Tables...)
			}
		}
		c.noteWrites()
	}
}

// Gone records that the store refuses the writes of version and all before it.
// Its rollback window opens.
func (c *Catalog) Gone(version uint64) {
	for i := range c.Releases {
		if r := &c.Releases[i]; r.Version <= version && r.Phase == Writing {
			r.Phase = Retired
		}
	}
	// A later version with the same tables asks for the same forms for longer.
	all := slices.Clone(c.Releases)
	c.remove(func(old Release) bool {
		return old.Phase == Retired && slices.ContainsFunc(all, func(r Release) bool {
			return r.Version > old.Version && r.Phase != Admitted && slices.EqualFunc(r.Tables, old.Tables, Table.Equal)
		})
	})
	if open := c.Windows(); len(open) > maxWindows {
		c.CloseWindow(open[len(open)-maxWindows-1])
	}
	c.noteWrites()
}

// Windows lists, oldest first, the gone versions whose rollback window is open.
func (c *Catalog) Windows() []uint64 {
	var versions []uint64
	for _, r := range c.Releases {
		if r.Phase == Retired {
			versions = append(versions, r.Version)
		}
	}
	return versions
}

// CloseWindow stops the writing of forms for the sake of the gone versions up
// to version. Call it RollbackWindow after Gone.
func (c *Catalog) CloseWindow(version uint64) {
	c.remove(func(r Release) bool { return r.Version <= version && r.Phase == Retired })
	c.noteWrites()
}

// Policy returns the present policy of a version.
func (c *Catalog) Policy(version uint64) Policy {
	policy := Policy{Write: map[string]int{}, Keep: map[string][]ID{}, Stamp: map[string]bool{}}
	if r := c.find(version); r != nil {
		for _, t := range r.Tables {
			policy.Write[t.Name] = len(c.written(t))
			if kept := c.kept(t); kept != nil {
				policy.Keep[t.Name], policy.Stamp[t.Name] = kept, c.stamps(version, t)
			}
		}
	}
	return policy
}

// Sweeps names the tables whose old records version should rewrite now.
func (c *Catalog) Sweeps(version uint64) []string {
	r := c.soleWriter(version)
	if r == nil {
		return nil
	}
	var names []string
	for _, t := range r.Tables {
		lacksOwn := func(set []Form) bool { return !includes(set, t.Forms[:1]) }
		wanted := slices.ContainsFunc(c.Held[t.Name], lacksOwn) || len(c.unswept(t)) > 0
		// A sweep runs once, so it waits until a reversal lets it drop the old form.
		if wanted && len(c.written(t)) == 1 && len(c.reversedBy(t)) == 0 {
			names = append(names, t.Name)
		}
	}
	return names
}

// Swept records that version has finished a sweep that Sweeps asked for. It is
// ignored if the sweep is no longer wanted.
func (c *Catalog) Swept(version uint64, table string) {
	if slices.Contains(c.Sweeps(version), table) {
		t, _ := c.find(version).table(table)
		c.Held[table] = [][]Form{t.Forms[:1]}
		gone := Table{Forms: c.unswept(t)}
		put(&c.Stored, table, slices.DeleteFunc(slices.Clone(c.Stored[table]), func(f Form) bool { return gone.knows(f.ID) }))
	}
}

// unswept returns the older forms of t that records may have, and that a sweep will remove.
func (c *Catalog) unswept(t Table) []Form {
	stored, lasting := Table{Forms: c.Stored[t.Name]}, c.keptForGood(t)
	return slices.DeleteFunc(slices.Clone(t.Forms[1:]), func(f Form) bool {
		return !stored.knows(f.ID) || slices.Contains(lasting, f.ID)
	})
}

// written returns the forms that a writer of t must write so that every version
// that can be served is. Forms in between are written too, since a merge on the
// way back up would otherwise lose the fields that they introduced.
func (c *Catalog) written(t Table) []Form {
	last := 0
	for _, r := range c.Releases {
		if reader, ok := r.table(t.Name); ok {
			last = max(last, reader.firstKnown(t.Forms[:t.Writable]))
		}
	}
	return t.Forms[:last+1]
}

// noteWrites restores the invariant after a change to who writes what.
func (c *Catalog) noteWrites() {
	for _, r := range c.Releases {
		if r.Phase == Writing {
			for _, t := range r.Tables {
				c.hold(t.Name, c.written(t))
				put(&c.Last, t.Name, t)
			}
		}
	}
}

// hold notes that records of a table may have forms as their current ones.
func (c *Catalog) hold(table string, forms []Form) {
	c.store(table, forms)
	sets := c.Held[table]
	if slices.ContainsFunc(sets, func(set []Form) bool { return includes(forms, set) }) {
		return
	}
	// Clones share sets, so it is replaced and not edited.
	sets = slices.DeleteFunc(slices.Clone(sets), func(set []Form) bool { return includes(set, forms) })
	put(&c.Held, table, append(sets, forms))
}

// store adds forms to Stored. The latest writer that names a form's packages decides them.
func (c *Catalog) store(table string, forms []Form) {
	stored := slices.Clone(c.Stored[table])
	for _, f := range forms {
		if i := (Table{Forms: stored}).index(f.ID); i < 0 {
			stored = append(stored, f)
		} else if f.Opaque != "" {
			stored[i] = f
		}
	}
	put(&c.Stored, table, stored)
}

func put[V any](m *map[string]V, table string, value V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[table] = value
}

// soleWriter returns the release of version if it writes and no other does.
func (c *Catalog) soleWriter(version uint64) *Release {
	for _, r := range c.Releases {
		if (r.Phase == Writing) != (r.Version == version) {
			return nil
		}
	}
	return c.find(version)
}

func (c *Catalog) find(version uint64) *Release {
	if i := slices.IndexFunc(c.Releases, func(r Release) bool { return r.Version == version }); i >= 0 {
		return &c.Releases[i]
	}
	return nil
}

func (c *Catalog) remove(matches func(Release) bool) {
	c.Releases = slices.DeleteFunc(c.Releases, matches)
}

func (r Release) table(name string) (Table, bool) {
	if i := slices.IndexFunc(r.Tables, func(t Table) bool { return t.Name == name }); i >= 0 {
		return r.Tables[i], true
	}
	return Table{}, false
}

// includes reports whether set has every one of forms.
func includes(set, forms []Form) bool {
	return !slices.ContainsFunc(forms, func(f Form) bool { return !Table{Forms: set}.knows(f.ID) })
}
