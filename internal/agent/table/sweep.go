package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
)

// choreBytes is about the most that a sweep sends at once. A conversion may make a page much larger.
const choreBytes = 512 << 10

// ErrBadRecord marks a sweep that met a record which the program cannot rewrite. Another try will fail alike.
var ErrBadRecord = errors.New("the record cannot be converted or indexed")

// Sweep brings each record of the named table to the schema that this version writes, and takes
// the erased fields out of it. It goes on from where an earlier call stopped. A record that cannot be
// rewritten fails the sweep, but does not hold up the others.
//
// The name may instead be one of those that schema.Reindexes knows.
func (s *Session) Sweep(ctx context.Context, name string) error { return s.sweep(ctx, name, false) }

// SweepBytes is Sweep for a process that may not run the table's own code. It ends with ErrNeedsModule at a record that needs it.
func (s *Session) SweepBytes(ctx context.Context, name string) error { return s.sweep(ctx, name, true) }

func (s *Session) sweep(ctx context.Context, name string, bytesOnly bool) (err error) {
	name, reindexes := schema.Reindexes(name)
	i := slices.IndexFunc(s.config.Tables, func(t Any) bool { return t.declaration().schema.Name == name })
	if i < 0 {
		return fmt.Errorf("sweeping table %q: this program does not declare it", name)
	}
	d := s.config.Tables[i].declaration()
	w := &sweep{session: s, table: d, bytesOnly: bytesOnly}
	if use, version := s.use(d), s.version.Load(); reindexes {
		err = reindexing{w, use, version}.run(ctx)
	} else {
		err = walk.Resume(ctx, s.config.Store, walk.Task{Name: "sweep", Space: name, Round: cmp.Or(use.Since, version), Version: version}, w.step)
	}
	if w.first != nil {
		return fmt.Errorf("sweeping: %d records were not rewritten, the first in %w", w.bad, w.first)
	}
	if err != nil {
		return fmt.Errorf("sweeping table %q: %w", name, err)
	}
	return nil
}

type sweep struct {
	session *Session
	table   *Declaration
	// bytesOnly is set if it may not run the table's own code.
	bytesOnly bool

	mu    sync.Mutex
	bad   int
	first error
}

// step is a walk.Step.
func (w *sweep) step(ctx context.Context, from kv.Listing, end int) (next kv.Listing, unfinished bool, err error) {
	page, err := w.list(ctx, from, end)
	entries := page.Entries
	for len(entries) > 0 && err == nil {
		var changed []kv.Entry
		for size := 0; len(entries) > 0 && size < choreBytes; entries = entries[1:] {
			e := entries[0]
			if w.bytesOnly && !w.table.keepsForm(e.Value, w.session.use(w.table)) {
				return next, false, ErrNeedsModule
			}
			value, converted := w.convert(e)
			unfinished = unfinished || !converted
			if converted && !bytes.Equal(value, e.Value) {
				e.Value = value
				changed, size = append(changed, e), size+len(value)
			}
		}
		var overtaken []kv.Entry
		overtaken, err = w.write(ctx, changed)
		for _, e := range overtaken {
			if e.Revision != 0 {
				entries = append(entries, e)
			} else if from.From.Pinned() {
				page.Next = from // A task that is gone may have been renamed to a later place in this page.
			}
		}
	}
	return page.Next, unfinished, err
}

// list reads a page, without the slots from end on.
func (w *sweep) list(ctx context.Context, from kv.Listing, end int) (kv.Page, error) {
	page, err := w.session.config.Store.List(ctx, from)
	page.Entries = slices.DeleteFunc(page.Entries, func(e kv.Entry) bool { return page.Key(e).Slot() >= end })
	return page, err
}

// convert returns a record's new value, or counts it as bad.
func (w *sweep) convert(e kv.Entry) (value []byte, converted bool) {
	value, err := guard(func(old []byte) ([]byte, error) { return w.table.rewrite(old, w.session.use(w.table)) }, e.Value)
	if err == nil {
		err = (&kv.Write{Key: w.table.key(e.Name), Value: value}).Validate()
	}
	if err != nil {
		w.noteBad(e.Name, err)
	}
	return value, err == nil
}

func (w *sweep) noteBad(key string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bad++
	w.first = cmp.Or(w.first, w.table.describe(key, fmt.Errorf("%w: %w", ErrBadRecord, err)))
}

// write returns the records that have changed since they were read, as they are now.
func (w *sweep) write(ctx context.Context, changed []kv.Entry) (overtaken []kv.Entry, _ error) {
	if err := w.session.admit(ctx, true); err != nil || len(changed) == 0 {
		return nil, err
	}
	store, first := w.session.config.Store, w.table.key(changed[0].Name)
	page := kv.Page{Next: kv.Listing{From: first, Slot: first.Slot()}, Entries: changed}
	left, err := store.Tend(ctx, kv.Chore{Version: w.session.version.Load(), Page: page})
	if err != nil {
		return nil, err
	}
	for _, e := range left.Entries {
		if e.Record, err = store.Get(ctx, w.table.key(e.Name)); err != nil {
			return nil, err
		}
		overtaken = append(overtaken, e)
	}
	return overtaken, nil
}

// rewrite is the edit of a sweep. It returns old itself if that needs none.
func (d *Declaration) rewrite(old []byte, use schema.Use) ([]byte, error) {
	if d.keepsForm(old, use) {
		return d.withoutErasedFields(old, use)
	}
	s, err := d.open(old, use, false)
	if err != nil || old == nil {
		return old, err
	}
	if !s.stripped && d.isAhead(s, use) {
		return old, nil
	}
	data, err := d.forms[s.place].encode(s.value)
	if err != nil {
		return nil, err
	}
	return d.write(data, s.place, s, use, false)
}
