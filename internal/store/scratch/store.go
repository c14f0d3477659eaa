package scratch

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// A Cause is why a copy says nothing about its version. It is a whole clause, and has none of the program's data.
type Cause string

func (c Cause) Error() string { return string(c) }

// The causes that are no property of the program.
const (
	// Fault is a refusal by the runtime, or a failure of the real store.
	Fault Cause = "it met a fault"
	// Lost is a call whose process gave no answer.
	Lost Cause = "a process gave no answer"
)

// ErrStopped is the error of whatever stops a copy.
var ErrStopped = outcome.Refused("this copy of a request has been stopped")

// Store is the Host of one copy.
type Store struct {
	from   *Snapshot
	rows   *memory.Store
	barred []string

	mu sync.Mutex
	// used has each key that the copy has named, and a function that gives rows its first value.
	used map[kv.Key]func() error
	// written has the spaces to which it may have written, and changed the counters.
	written map[string]bool
	changed map[kv.Key]bool
	// seeds has the records that rows began with.
	seeds map[kv.Key]dated[[]byte]
	// calls counts the program's calls that may write each record, and reread is set once it has asked for a record after one.
	calls  map[kv.Key]int
	reread bool
	// readBack has the first of the copy's own writes that it has asked for in vain, and updated is the one at whose Update it was stopped.
	readBack        map[kv.Key][]byte
	updated         *kv.Key
	stopped, astray Cause
}

// NewStore returns a store that has no writes yet, for a copy that may not run in the modules that are barred.
func (s *Snapshot) NewStore(barred []string) *Store {
	rows := memory.New()
	rows.KeepsCommands = true // The sends and cancellations for a key are then one Change.
	return &Store{
		from: s, rows: rows, barred: barred, used: map[kv.Key]func() error{}, written: map[string]bool{}, changed: map[kv.Key]bool{},
		seeds: map[kv.Key]dated[[]byte]{}, calls: map[kv.Key]int{}, readBack: map[kv.Key][]byte{},
	}
}

// Barred implements Host.
func (s *Store) Barred() []string { return s.barred }

// Stop implements Host.
func (s *Store) Stop(_ context.Context, cause Cause) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = cmp.Or(s.stopped, cause)
}

// Stopped returns the first cause that Stop was given, or "".
func (s *Store) Stopped() Cause {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopped
}

// stopFor stops the copy, unless err is nil. Any error but a Cause is a Fault.
func (s *Store) stopFor(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	cause, _ := errors.AsType[Cause](err)
	s.Stop(ctx, cmp.Or(cause, Fault))
	return ErrStopped
}

// Do implements Host.
func (s *Store) Do(ctx context.Context, r *kv.Request, reads bool) (answer kv.Answer, err error) {
	if r.Step != nil && r.Step.Kind == kv.StepRange {
		var entries dated[kv.Answer]
		if err = s.mayList(r.Key.Space); err == nil {
			entries, err = fresh(s, func(from *Snapshot) (dated[kv.Answer], error) { return from.entries(ctx, r.Key, r.Step.Number) })
		}
		return entries.value, s.stopFor(ctx, err)
	}
	for _, key := range keysOf(r) {
		if err := s.use(ctx, key, !reads); err != nil {
			return answer, s.stopFor(ctx, err)
		}
	}
	switch {
	case r.Step != nil && r.Key.IsCounter():
		return s.stepOnCounter(ctx, r)
	case r.Step != nil:
		return s.rows.Step(ctx, r.Write, *r.Step)
	case reads:
		answer.Record, err = s.rows.Get(ctx, r.Key)
	default:
		var won bool
		if answer.Record, won, err = s.rows.Swap(ctx, r.Write); !won {
			answer.Status = kv.Lost
		}
	}
	return answer, err
}

func keysOf(r *kv.Request) []kv.Key {
	keys := []kv.Key{r.Key}
	if r.Step != nil {
		for _, rider := range r.Step.Riders {
			keys = append(keys, rider.Key)
		}
		for _, w := range r.Step.Writes {
			keys = append(keys, w.Key)
		}
	}
	return keys
}

// stepOnCounter tells a copy of a counter's bounds, or of a shortage, only what is true of the real one.
func (s *Store) stepOnCounter(ctx context.Context, r *kv.Request) (answer kv.Answer, _ error) {
	actual, err := s.quantity(ctx, r.Key)
	if err != nil {
		return answer, s.stopFor(ctx, err)
	}
	if r.Step.Kind == kv.StepCount {
		s.mu.Lock()
		changed := s.changed[r.Key]
		s.mu.Unlock()
		if changed || s.from.undone.added[r.Key] != 0 {
			return answer, s.stopFor(ctx, readsCounter)
		}
		answer.Value = field.AppendUints(nil, uint64(actual.least), uint64(actual.most))
		return answer, nil
	}
	answer, err = s.rows.Step(ctx, r.Write, *r.Step)
	short := answer.Status != kv.OK
	if len(r.Step.Riders) > 0 { // A rider that is not applied comes again by itself.
		short = answer.Revision&1 == 0
	}
	if err == nil && r.Step.Kind == kv.StepTake && short && int64(r.Step.Number) <= actual.most {
		return kv.Answer{}, s.stopFor(ctx, readsCounter)
	}
	return answer, err
}

func (s *Store) quantity(ctx context.Context, key kv.Key) (quantity, error) {
	found, err := fresh(s, func(from *Snapshot) (dated[quantity], error) { return from.quantity(ctx, key) })
	return found.value, err
}

// use returns once rows has the key as the snapshot does, or as the copy has left it.
func (s *Store) use(ctx context.Context, key kv.Key, writes bool) error {
	switch {
	case isLedger(key.Space):
		return Cause("it settles an idempotency key")
	case s.from.undone.gap != "":
		return s.from.undone.gap
	}
	s.mu.Lock()
	s.written[key.Space] = s.written[key.Space] || writes
	if writes && key.IsCounter() {
		s.changed[key] = true
	}
	if s.used[key] == nil {
		s.used[key] = sync.OnceValue(func() error { return s.seed(ctx, key) })
	}
	seeded := s.used[key]
	s.mu.Unlock()
	return seeded()
}

func (s *Store) seed(ctx context.Context, key kv.Key) error {
	if isOwn(key) {
		return nil
	}
	if key.IsCounter() {
		quantity, err := s.quantity(ctx, key)
		if err != nil || quantity.start == 0 {
			return err
		}
		return kv.Txn{}.Give(ctx, s.rows, kv.Writer{}, key, quantity.start)
	}
	first, err := fresh(s, func(from *Snapshot) (dated[[]byte], error) { return from.record(ctx, key) })
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.seeds[key] = first
	s.mu.Unlock()
	if first.value != nil {
		_, _, err = s.rows.Swap(ctx, kv.Write{Key: key, Value: first.value})
	}
	return err
}

// List implements Host.
func (s *Store) List(ctx context.Context, from kv.Listing) (kv.Page, error) {
	var page dated[kv.Page]
	err := s.mayList(from.From.Space)
	if err == nil {
		page, err = fresh(s, func(data *Snapshot) (dated[kv.Page], error) { return data.page(ctx, from) })
	}
	return page.value, s.stopFor(ctx, err)
}

// mayList refuses a table, or an index of one, to which the copy or its request has written.
// A listing comes from the real store, so it lacks the writes of the one and has those of the other.
func (s *Store) mayList(space string) error {
	if s.from.undone.gap != "" {
		return s.from.undone.gap
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, spaces := range []map[string]bool{s.written, s.from.undone.spaces} {
		for table, written := range spaces {
			if written && !kv.IsIndex(table) && (space == table || space == kv.IndexSpace(table)) {
				return listsWritten
			}
		}
	}
	return nil
}
