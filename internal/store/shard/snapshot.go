package shard

import (
	"cmp"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// Holdings returns the slots whose records the shard has in full.
func (v *View) Holdings() kv.Holdings {
	s := &v.settings
	return kv.Holdings{Map: s.shards, Owned: s.owned, Leaving: s.leaving, Format: v.head.format}
}

// MayCopy reports whether the state from which the batch began is fit for a backup.
// It is not if this batch has begun a generation, since it has the answers of the last.
func (b *Batch) MayCopy() bool {
	return !slices.ContainsFunc(b.changed, func(row engine.Row) bool { return row.Key == generationKey })
}

// Copy visits every record in the shard's Holdings. The reader's state must not change.
func Copy(reader engine.Reader, visit func(*kv.Page) error) error {
	whole := NewView(reader, nil)
	if whole.settings.held {
		return errors.New("the store is being restored")
	}
	held := whole.settings.owned.with(whole.settings.leaving)
	return cmp.Or(whole.err, CopySpans(reader, nil, held, func(page *kv.Page, _ *View) error { return visit(page) }))
}

// CopySpans visits the records in some slots of the given spaces, or of all if those are nil. Each page comes with the view that read it.
func CopySpans(reader engine.Reader, spaces []string, held []kv.Span, visit func(*kv.Page, *View) error) error {
	whole := NewView(reader, nil)
	if spaces == nil {
		spaces = whole.Spaces()
	}
	for _, space := range spaces {
		for _, span := range held {
			for next := (kv.Listing{From: kv.Key{Space: space}, Slot: span.From}); next.Slot < span.To; {
				// A view keeps the rows that it has read, so each page gets a new one.
				v := &View{reader: reader, rows: map[string][]byte{}, head: whole.head, generation: whole.generation, copying: true, err: whole.err}
				page := v.Page(next, span.To)
				if v.err == nil && len(page.Entries) > 0 {
					v.err = visit(&page, v)
				}
				if v.err != nil {
					return v.err
				}
				next = page.Next
			}
		}
	}
	return whole.err
}
