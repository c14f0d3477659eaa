package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A rehearsal, or a clone from snapshots, may write to the target beside the real store, and neither can know which it is.
// So each notes its history there whenever that changes, and nobody is stopped. This file orders those notes.

const (
	historiesFolder = "histories/"
	notePrefix      = historiesFolder + "note-"
)

// NameOf returns the name by which an operator chooses a history.
func NameOf(h manage.BackupHistory) string {
	sum := sha256.Sum256(encode(h))
	return fmt.Sprintf("%x", sum[:6])
}

func encode(h manage.BackupHistory) []byte {
	content, _ := json.Marshal(h) // Numbers and strings always encode.
	return content
}

// Note lists a history in the target.
func (a *Archive) Note(ctx context.Context, h manage.BackupHistory) error {
	return a.putPacked(ctx, notePrefix+NameOf(h), encode(h))
}

// A note is a history as it once stood.
type note struct {
	manage.BackupHistory
	name string
}

func noteOf(h manage.BackupHistory) note { return note{h, NameOf(h)} }

// outlived names the object which says that the cluster of n still ran after later had claimed its place.
func (n note) outlived(later note) string {
	return fmt.Sprint(historiesFolder, "outlived-", n.name, "-", later.name)
}

func every(chains []string, is func(string) bool) bool {
	return !slices.ContainsFunc(chains, func(chain string) bool { return !is(chain) })
}

func (n note) knows(other note) bool { return n.Knows(other.BackupHistory) }

// histories is one listing of historiesFolder.
type histories struct {
	objects []string
	notes   []note
	// damage is set if a note cannot be read.
	damage error
}

// readHistories fetches only the notes that are not among known.
func (a *Archive) readHistories(ctx context.Context, known []note) (all histories, err error) {
	if all.objects, err = a.list(ctx, historiesFolder, ""); err != nil {
		return all, err
	}
	for _, object := range all.objects {
		name, isNote := strings.CutPrefix(object, notePrefix)
		if !isNote {
			continue
		}
		n, found := named(known, name)
		if !found {
			n, err = a.readNote(ctx, name)
		}
		switch {
		case found || err == nil:
			all.notes = append(all.notes, n)
		case errors.Is(err, ErrDamaged):
			all.damage = err
		default:
			return all, err
		}
	}
	slices.SortFunc(all.notes, func(a, b note) int { return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.name, b.name)) })
	return all, nil
}

func (a *Archive) readNote(ctx context.Context, name string) (note, error) {
	n := note{name: name}
	content, err := a.getPacked(ctx, notePrefix+name)
	if err == nil {
		err = json.Unmarshal(content, &n.BackupHistory)
	}
	return n, err
}

func named(notes []note, name string) (_ note, found bool) {
	if i := slices.IndexFunc(notes, func(n note) bool { return n.name == name }); i >= 0 {
		return notes[i], true
	}
	return note{}, false
}

func anyHas(notes []note, chain string) bool {
	return slices.ContainsFunc(notes, func(n note) bool { return n.Has(chain) })
}

// claims reports whether later stands in the place of earlier, which has not objected.
func (all histories) claims(later, earlier note) bool {
	return later.knows(earlier) && (!earlier.knows(later) || earlier.Serial < later.Serial) && !slices.Contains(all.objects, earlier.outlived(later))
}

// succeeds reports whether earlier has ended, and later lacks none of its commits that no operator gave up.
func (all histories) succeeds(later, earlier note) bool {
	return all.claims(later, earlier) && every(earlier.Chains, func(chain string) bool { return later.Left(chain).Forked == 0 })
}

// last returns the notes that have no successor among those that count.
func (all histories) last(counts func(later, earlier note) bool) []note {
	return distinct(slices.DeleteFunc(slices.Clone(all.notes), func(n note) bool {
		return slices.ContainsFunc(all.notes, func(later note) bool { return counts(later, n) && all.succeeds(later, n) })
	}))
}

// heads returns the histories that may be going on. The target is contested if there are several.
func (all histories) heads() []note { return all.last(func(_, _ note) bool { return true }) }

// distinct leaves out each note whose chains another writes too, since the two are of one store.
func distinct(notes []note) []note {
	for i := 0; i < len(notes); {
		n, others := notes[i], slices.Concat(notes[:i], notes[i+1:])
		if slices.ContainsFunc(others, func(other note) bool { return every(n.Chains, other.Writes) }) {
			notes = others
		} else {
			i++
		}
	}
	return notes
}

// past returns n and the notes from which it descends.
func (all histories) past(n note) []note {
	past := []note{n}
	for i := 0; i < len(past); i++ {
		for _, other := range all.notes {
			if _, listed := named(past, other.name); !listed && past[i].knows(other) {
				past = append(past, other)
			}
		}
	}
	return past
}

// narrow returns the part of a catalog that is in one history. A chain that no note has, as one of v0.7.0, is in all.
func (all histories) narrow(whole Catalog, n note) (catalog Catalog) {
	_, noted := named(all.notes, n.name)
	past, contested := all.past(n), len(all.heads()) > 1
	for _, c := range whole {
		if name := cmp.Or(c.witness, c.Name); anyHas(past, name) || !c.disowned && !anyHas(all.notes, name) {
			catalog = append(catalog, new(*c))
		}
	}
	// Another cluster may have gone on with a chain that this one has left.
	for _, c := range catalog {
		if c.contested = contested; contested || !noted {
			c.endAt(n.Left(c.Name).Forked)
		}
		for _, next := range catalog {
			if !n.Writes(c.Name) && n.Has(next.Name) && next.beganAfter(c) {
				c.endAt(next.sources[0].Base.Instant - 1)
			}
		}
	}
	for _, c := range catalog {
		c.sources = c.findSources()
	}
	return catalog
}

func (c *Chain) beganAfter(other *Chain) bool {
	return c.Store == other.Store && c.Shard == other.Shard && len(c.sources) > 0 && len(other.sources) > 0 &&
		c.sources[0].Base.Instant > other.sources[0].Base.Instant
}

// endAt has the chain give no instant after until, unless that is 0.
func (c *Chain) endAt(until kv.Instant) {
	if until != 0 {
		c.until = min(cmp.Or(c.until, until), until)
	}
}
