package table

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/outcome"
)

// Each key that is being updated has one writer in the process. In each round it
// runs every waiting edit, in order, on the record that it believes is stored,
// and makes one conditional write. A write that wins proves the belief, so all
// the edits take effect at that instant. One that loses returns a better
// belief, and the next round starts from there.
//
// A caller that finds no writer is the writer, for as long as it is alone. A
// write for several callers is made by a goroutine, under no caller's context.

const (
	// maxWaiting bounds the updates that wait for one key.
	maxWaiting = 1 << 14
	// roundTimeout bounds a store operation made for several callers.
	roundTimeout = 10 * time.Second
)

var errBusyKey = outcome.Refused("%d updates are already waiting for this key", maxWaiting)

type writer struct {
	session *Session
	key     kv.Key
	record  kv.Record
	batch   []*update
}

// update applies edit to the record of key atomically, and returns its error.
func (s *Session) update(ctx context.Context, key kv.Key, edit edit) error {
	err := s.submit(key, &update{ctx: ctx, edit: edit})
	if p, ok := errors.AsType[*panicked](err); ok {
		panic(p)
	}
	return err
}

func (s *Session) submit(key kv.Key, u *update) error {
	s.mu.Lock()
	waiting, busy := s.waiting[key]
	switch {
	case len(waiting) >= maxWaiting:
		s.mu.Unlock()
		return errBusyKey
	case busy:
		u.done = make(chan struct{})
		s.waiting[key] = append(waiting, u)
		s.mu.Unlock()
		return u.wait()
	}
	s.waiting[key] = nil
	s.mu.Unlock()

	w := &writer{session: s, key: key, record: s.guesses.get(key), batch: []*update{u}}
	for {
		if w.round(u.ctx); !w.gather() {
			return u.err
		}
		if u.ended {
			go w.run()
			return u.err
		}
		if len(w.batch) > 1 {
			u.done = make(chan struct{})
			go w.run()
			return u.wait()
		}
	}
}

func (w *writer) run() {
	for more := true; more; more = w.gather() {
		ctx, cancel := context.WithTimeout(w.session.ctx, roundTimeout)
		w.round(ctx)
		cancel()
	}
}

// gather adds the waiting updates to the batch. If that leaves nothing to do, it
// gives up the key and reports false.
func (w *writer) gather() bool {
	s := w.session
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := s.waiting[w.key]
	if len(w.batch)+len(waiting) == 0 {
		delete(s.waiting, w.key)
		return false
	}
	taken := min(len(waiting), maxWaiting-len(w.batch))
	w.batch, s.waiting[w.key] = append(w.batch, waiting[:taken]...), waiting[taken:]
	return true
}

// round makes at most one store operation, and leaves in the batch the updates
// that need another.
func (w *writer) round(ctx context.Context) {
	value, changed := w.runEdits()
	if !changed {
		w.endIf(func(u *update) bool { return u.seen }, nil)
		if len(w.batch) == 0 {
			return
		}
	}
	record, confirmed, err := w.store(ctx, value, changed)
	if errors.Is(err, outcome.ErrUnknown) {
		w.endIf(func(u *update) bool { return u.changed }, err)
		return // the others wrote nothing, and can run again
	}
	if err == nil {
		w.record = record
	}
	if err != nil || confirmed {
		w.endIf(func(*update) bool { return true }, err)
	}
	for _, u := range w.batch {
		u.seen = !w.record.Guessed()
	}
}

// runEdits returns the record that the batch makes, and whether any edit changed it.
func (w *writer) runEdits() (value []byte, changed bool) {
	value = w.record.Value
	kept := w.batch[:0]
	for _, u := range w.batch {
		if err := w.session.admit(u.ctx, true); err != nil {
			u.end(err)
		} else if next, live := u.run(value); live {
			value, changed, kept = next, changed || u.changed, append(kept, u)
		}
	}
	w.batch = kept
	return value, changed
}

// store returns the stored record, and whether the edits ran on the right one.
func (w *writer) store(ctx context.Context, value []byte, changed bool) (kv.Record, bool, error) {
	if changed {
		return w.session.swap(ctx, kv.Write{
			Key: w.key, If: w.record.Revision, Value: value, Delete: value == nil, Queue: true, Guess: true,
		})
	}
	record, err := w.session.get(ctx, w.key)
	return record, record.Revision == w.record.Revision, err
}

func (w *writer) endIf(matches func(*update) bool, err error) {
	w.batch = slices.DeleteFunc(w.batch, func(u *update) bool {
		if !matches(u) {
			return false
		}
		u.end(err)
		return true
	})
}
