package schema

import (
	"maps"
	"slices"
	"strings"
)

// An index is named by its definition, so a changed one is another index.

// An Epoch is a run of versions that have all kept one index up to date, in a store that has not gone back.
// An index is complete once it has been filled in its epoch, after every earlier version has gone.
type Epoch struct {
	// Stamp tells it from the other epochs of its index, also those of a cluster from whose backup the store comes.
	Stamp uint64
	// Empty is set if it began with the table, and so needs no filling.
	Empty bool `cbor:",omitempty"`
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
		if !goesOn {
			epoch = Epoch{Stamp: version + uint64(max(consent.At.UnixMicro(), 0)), Empty: !known && len(c.Held[t.Name]) == 0}
		}
		put(&epochs, index, epoch)
	}
	return epochs
}

// ends returns Use.Ends for a version that is admitted now.
func (c *Catalog) ends(t Table) (ended []IndexEpoch) {
	for _, r := range c.Releases {
		other, _ := r.table(t.Name)
		for _, index := range other.Indexes {
			if r.Phase == Writing && !slices.Contains(t.Indexes, index) {
				ended = append(ended, IndexEpoch{index, r.Uses[t.Name].Indexes[index].Stamp})
			}
		}
	}
	return ended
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
