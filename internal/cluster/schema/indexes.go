package schema

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// IndexName names an index by its definition, so a changed one is another index.
// No conversion from the schema number on changes its fields.
func IndexName(fields string, number uint64) string {
	return fields + " in schema " + strconv.FormatUint(number, 10)
}

func numberOfIndex(name string) uint64 {
	number, _ := strconv.ParseUint(name[strings.LastIndexByte(name, ' ')+1:], 10, 64) // IndexName wrote it.
	return number
}

// An Epoch is a run of versions that have all kept one index up to date, in a store that has not gone back.
// An index is complete once it has been filled in its epoch, after every earlier version has gone.
type Epoch struct {
	// Stamp tells it from the other epochs of its index, also those of a cluster from whose backup the store comes.
	Stamp uint64
	// Empty is set if it began with the table, and so needs no filling.
	Empty bool `cbor:",omitempty"`
	// Single is set if it is for one version, which has the index in Table.Refilled.
	Single bool `cbor:",omitempty"`
}

// An IndexEpoch is one epoch of one index.
type IndexEpoch struct {
	Index string
	Stamp uint64
}

// reindexPrefix turns a table's name into that of the sweep which fills and prunes its indexes. No table's name has a space.
const reindexPrefix = "the indexes of "

// Reindexes returns the table whose indexes a sweep is for, if it is such a sweep.
func Reindexes(sweep string) (table string, ok bool) { return strings.CutPrefix(sweep, reindexPrefix) }

// epochs returns Use.Indexes for a version that is admitted now.
func (c *Catalog) epochs(version uint64, t Table, consent Consent) (epochs map[string]Epoch) {
	h, known := c.Histories[t.Name]
	for _, index := range t.Indexes {
		epoch, goesOn := h.Indexes[index]
		single := slices.Contains(t.Refilled, index)
		if !goesOn || single || epoch.Single || c.convertsBelow(t, numberOfIndex(index)) {
			epoch = Epoch{Stamp: version + uint64(max(consent.At.UnixMicro(), 0)), Empty: !known && len(c.Held[t.Name]) == 0, Single: single}
		}
		put(&epochs, index, epoch)
	}
	return epochs
}

// convertsBelow reports whether t may meet a record whose schema is below number. The record's entries
// then depend on the code of a conversion, and nothing can show that the build before had the same.
func (c *Catalog) convertsBelow(t Table, number uint64) bool {
	return c.holdsMerged(t) || slices.ContainsFunc(t.Forms, func(f Form) bool { return f.Number < number && c.holds(t, f) })
}

// ends returns Use.Ends for a version that is admitted now, with the given epochs.
func (c *Catalog) ends(t Table, epochs map[string]Epoch) (ended []IndexEpoch) {
	for _, r := range c.Releases {
		other, _ := r.table(t.Name)
		for _, index := range other.Indexes {
			if theirs := r.Uses[t.Name].Indexes[index]; r.Phase == Writing && theirs != epochs[index] {
				ended = append(ended, IndexEpoch{index, theirs.Stamp})
			}
		}
	}
	return ended
}

// withoutEnds returns the uses of a sole writer. The store's floor refuses every reader of the epochs that it had to end.
func withoutEnds(uses map[string]Use) map[string]Use {
	rest := maps.Clone(uses)
	for table, use := range uses {
		use.Ends = nil
		rest[table] = use
	}
	return rest
}

// noteIndexes is part of the cut to r.
func (c *Catalog) noteIndexes(r Release) {
	for _, t := range r.Tables {
		h, epochs := c.Histories[t.Name], r.Uses[t.Name].Indexes
		if maps.Equal(h.Indexes, epochs) {
			continue
		}
		isNew := len(h.Indexes) == 0 && epochs[t.Indexes[0]].Empty
		h.Indexes, h.Reindex = epochs, !isNew
		put(&c.Histories, t.Name, h)
	}
}

// hasEntries reports whether the store may hold entries of some index.
func (h History) hasEntries() bool { return h.Reindex || len(h.Indexes) > 0 }
