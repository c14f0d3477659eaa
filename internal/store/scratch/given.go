package scratch

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// A copy's modules serve clients too, and may cache what they read. So a copy is given only what was committed within MaxAge.
// Where its own data will not do, it may go on with the present data instead. It is then astray: its result cannot be
// compared, but it may still show that it hangs, or that it changes a record twice.

// The causes for a copy that needs something that was never committed.
const (
	readsOwnWrite Cause = "it reads what it has written"
	readsCounter  Cause = "it depends on how much is in a counter that it changes"
	listsWritten  Cause = "it lists a table to which it writes"
)

// IsOwnWrite reports whether a copy was stopped because it would have been told of its own write, or of its request's.
func (c Cause) IsOwnWrite() bool { return c == readsOwnWrite || c == readsCounter || c == listsWritten }

// A Use says why the program is to be told what a record holds.
type Use byte

// Only what Reading and Updating give can be replaced. An Update whose function has changed such a value asks again, with Changing.
const (
	Reading Use = iota
	Updating
	Changing
	Inserting
)

// fresh is the only way by which real data reaches a copy's rows or its listings.
func fresh[T any](s *Store, read func(*Snapshot) (dated[T], error)) (dated[T], error) {
	d, err := read(s.from)
	if err != nil || d.isFresh() {
		return d, err
	}
	s.mu.Lock()
	s.astray = cmp.Or(s.astray, tooOld)
	s.mu.Unlock()
	return present(s, read)
}

// present reads the real data, with nothing undone.
func present[T any](s *Store, read func(*Snapshot) (dated[T], error)) (dated[T], error) {
	d, err := read(s.from.present())
	if err == nil && !d.isFresh() {
		return dated[T]{}, tooOld
	}
	return d, err
}

func (d dated[T]) isFresh() bool { return time.Since(d.at) <= MaxAge }

// Vet implements Host.
func (s *Store) Vet(ctx context.Context, key kv.Key, value []byte, use Use) ([]byte, error) {
	if err := s.use(ctx, key, false); err != nil {
		return nil, s.stopFor(ctx, err)
	}
	s.mu.Lock()
	first := s.seeds[key]
	s.reread = s.reread || s.calls[key] > 1 || s.calls[key] == 1 && use == Reading
	s.mu.Unlock()
	own := !bytes.Equal(value, first.value)
	if !own && first.isFresh() {
		return value, nil
	}
	now, err := present(s, func(from *Snapshot) (dated[[]byte], error) { return from.record(ctx, key) })
	switch {
	case err != nil:
	case bytes.Equal(value, now.value): // As when a copy has written just what its request did.
		return value, nil
	default:
		err = s.replace(key, value, now.value, own, use)
	}
	if err != nil {
		return nil, s.stopFor(ctx, err)
	}
	return now.value, nil
}

// replace lets a copy go astray with a record's present value, or says why it must stop. Own says that it has written the one that it has.
func (s *Store) replace(key kv.Key, value, now []byte, own bool, use Use) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, byRequest := s.from.undone.records[key]
	replaceable := use == Reading || use == Updating
	alike := byRequest && value != nil && now != nil // Only what its request has left is much like its own write.
	switch {
	case !own && use != Reading:
		return tooOld
	case !own:
		s.astray = cmp.Or(s.astray, tooOld)
		return nil
	case !replaceable || !alike:
		if (use == Updating || use == Changing) && s.stopped == "" {
			s.updated = &key
		}
		return readsOwnWrite
	}
	if s.astray = readsOwnWrite; s.readBack[key] == nil {
		s.readBack[key] = bytes.Clone(value)
	}
	return nil
}

// Astray says why the copy has been given present data in place of its own, or is "".
func (s *Store) Astray() Cause {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.astray
}

// NoteWrite implements Host.
func (s *Store) NoteWrite(_ context.Context, key kv.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped == "" {
		s.calls[key]++
	}
}

// WriteCalls counts the calls that may have written each record, until the copy was stopped. Unlike Rewritten, it does not depend on their bytes.
func (s *Store) WriteCalls() map[kv.Key]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.calls)
}

// HasAlso reports whether the copy has made the kind of read for which another was stopped, and may have been lucky in its bytes.
func (s *Store) HasAlso(cause Cause) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cause == readsOwnWrite && s.reread
}

// Rewritten returns the records that the copy has written, then read without being told its own write, and then gone on to change.
// It is given the copy's Changes, unless that was stopped.
func (s *Store) Rewritten(changes []Change) (keys []kv.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.updated != nil {
		keys = append(keys, *s.updated)
	}
	for _, change := range changes {
		if first := s.readBack[change.Key]; first != nil && !bytes.Equal(first, change.Value) {
			keys = append(keys, change.Key)
		}
	}
	return keys
}
