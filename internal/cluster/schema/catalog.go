package schema

import (
	"maps"
	"slices"
	"time"
)

// maxWindows bounds the gone versions that can be rolled back to.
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
	// Uses has an entry for each table that is not hashed.
	Uses     map[string]Use `cbor:",omitempty"`
	Rollback bool           `cbor:",omitempty"`
	// Expiries has each table's History.KeepFor from the version's cut on.
	Expiries map[string]time.Duration `cbor:",omitempty"`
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
	// Histories has the fields of each table that a build later than v0.6.0 has written.
	Histories map[string]History `cbor:",omitempty"`
	// Last has, for each table, the declaration that served last.
	Last map[string]Table `cbor:",omitempty"`

	// Stored lists, for each table, the hashed forms that a record may have, current or stale.
	Stored map[string][]Form `cbor:",omitempty"`
	// Surveyed marks the tables for which Stored is known to be whole. A manager that drops a mark only causes another survey.
	Surveyed map[string]bool `cbor:",omitempty"`
}

// Clone returns a catalog that is not affected by changes to c.
func (c *Catalog) Clone() Catalog {
	return Catalog{
		Releases: slices.Clone(c.Releases), Held: maps.Clone(c.Held), Histories: maps.Clone(c.Histories),
		Last: maps.Clone(c.Last), Stored: maps.Clone(c.Stored), Surveyed: maps.Clone(c.Surveyed),
	}
}

// only returns a clone that has what concerns one table.
func (c *Catalog) only(table string) Catalog {
	part := Catalog{Held: map[string][][]Form{table: c.Held[table]}, Histories: map[string]History{table: c.Histories[table]}}
	for _, r := range c.Releases {
		if t, ok := r.table(table); ok {
			r.Tables = []Table{t}
			part.Releases = append(part.Releases, r)
		}
	}
	return part
}

// Admit records that version is about to start, in place of any other that has
// not been cut to. If Check fails, it returns that error and changes nothing.
func (c *Catalog) Admit(version uint64, tables []Table, consent Consent) error {
	if c.find(version) != nil {
		return nil
	}
	if err := c.Check(tables, consent); err != nil {
		return err
	}
	c.admit(version, tables, consent)
	return nil
}

func (c *Catalog) admit(version uint64, tables []Table, consent Consent) {
	c.remove(func(r Release) bool { return r.Phase == Admitted })
	r := Release{Version: version, Phase: Admitted, Tables: tables, Rollback: consent.Rollback}
	for _, t := range tables {
		use := c.use(t, consent)
		use.Since = c.since(version, t, use)
		use.Indexes = c.epochs(version, t, consent)
		use.Ends, use.Own, use.Behind = c.ends(t, use.Indexes), c.own(t), c.behind(t, consent)
		use.Changed = c.changed(t, use.Behind, consent)
		put(&r.Uses, t.Name, use)
		if keepFor := c.expiry(t, consent); keepFor > 0 {
			put(&r.Expiries, t.Name, keepFor)
		}
	}
	c.Releases = append(c.Releases, r)
	c.noteWrites()
}

// Drop forgets a version that was admitted and will never be cut to.
func (c *Catalog) Drop(version uint64) {
	c.remove(func(r Release) bool { return r.Version == version && r.Phase == Admitted })
	c.noteWrites()
}

// Cut records that an admitted version may write from now on.
func (c *Catalog) Cut(version uint64) {
	r := c.find(version)
	if r == nil || r.Phase != Admitted || r.hashed() {
		return
	}
	for _, t := range r.Tables {
		c.noteMerges(t)
	}
	r.Phase = Writing
	c.noteWrites()
	for _, t := range r.Tables {
		c.noteFields(*r, t)
	}
	c.noteCopies(*r)
	c.noteExpiries(*r)
	c.noteIndexes(*r)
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

// CloseWindow gives up rolling back to the gone versions up to version.
// Call it RollbackWindow after Gone.
func (c *Catalog) CloseWindow(version uint64) {
	c.remove(func(r Release) bool { return r.Version <= version && r.Phase == Retired })
	c.noteWrites()
}

// Policy returns the present policy of a version.
func (c *Catalog) Policy(version uint64) Policy {
	r := c.find(version)
	switch {
	case r == nil:
		return Policy{}
	case c.soleWriter(version) != nil:
		return Policy{Uses: c.beside(*r, withoutEnds(r.Uses))}
	}
	return Policy{Uses: c.beside(*r, r.Uses)}
}

// Sweeps names the tables whose old records version should rewrite now, and the sweeps of indexes: see Reindexes.
func (c *Catalog) Sweeps(version uint64) []string {
	r := c.soleWriter(version)
	if r == nil || r.hashed() {
		return nil
	}
	var names []string
	for _, t := range r.Tables {
		if c.needsSweep(t, r.Uses[t.Name]) {
			names = append(names, t.Name)
		}
		if c.Histories[t.Name].Reindex {
			names = append(names, reindexPrefix+t.Name)
		}
	}
	return names
}

// Swept records that version has finished a sweep that Sweeps asked for. It is
// ignored if the sweep is no longer wanted.
func (c *Catalog) Swept(version uint64, table string) {
	if !slices.Contains(c.Sweeps(version), table) {
		return
	}
	if indexed, ok := Reindexes(table); ok {
		h := c.Histories[indexed]
		h.Reindex = false
		c.Histories[indexed] = h
		return
	}
	r := c.find(version)
	t, _ := r.table(table)
	c.noteSweep(t, r.Uses[table])
}

// noteWrites restores the invariant after a change to who writes what.
func (c *Catalog) noteWrites() {
	for _, r := range c.Releases {
		if r.Phase != Writing {
			continue
		}
		for _, t := range r.Tables {
			if !t.Hashed() {
				c.hold(t.Name, []Form{r.Uses[t.Name].stored(t)})
			}
			put(&c.Last, t.Name, t)
		}
	}
}

// last returns the declaration of a table that served last, even if no version has it now.
func (c *Catalog) last(table string) (Table, bool) {
	if r, t := c.lastCut(table); r != nil {
		return t, true
	}
	t, ok := c.Last[table]
	return t, ok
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

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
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

// hashed reports whether r is a build of v0.6.0 or older. It writes nothing more, whatever its phase.
func (r Release) hashed() bool { return slices.ContainsFunc(r.Tables, Table.Hashed) }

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
