package table

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// leastFallbacks is how often in a second a process may read from the store until its node says otherwise.
const leastFallbacks = 10

var (
	errNotCopied = errors.New("only a table that is declared with state.Copied can be read with Recent")
	errTooOld    = outcome.Refused("this machine's copy of the table is missing or too old, and the store can take no more reads in its place")
)

// copies is a session's use of its node's copied tables. Without a node, readers is empty.
type copies struct {
	readers map[*Declaration]*copied.Reader
	clock   kv.Clock

	mu        sync.Mutex
	fallbacks pace.Bucket
}

func (d *Declaration) setMaxAge(maxAge *time.Duration) error {
	if maxAge == nil {
		return nil
	}
	if *maxAge < time.Second || *maxAge > 24*time.Hour {
		return fmt.Errorf("state.Copied takes from a second to a day, and not %v", *maxAge)
	}
	d.schema.MaxAge = *maxAge
	return nil
}

func checkCopiedCount(tables []schema.Table) error {
	count := len(slices.DeleteFunc(slices.Clone(tables), func(t schema.Table) bool { return t.MaxAge == 0 }))
	if count > copied.MaxDeclared {
		return fmt.Errorf("the program has %d tables with state.Copied, and the limit is %d", count, copied.MaxDeclared)
	}
	return nil
}

func (s *Session) openCopies() {
	s.copies.readers, s.copies.clock = map[*Declaration]*copied.Reader{}, kv.ClockOf(s.config.Store)
	for d := range s.declared {
		if d.schema.MaxAge > 0 && s.config.Copies != nil {
			s.copies.readers[d] = s.config.Copies.Reader(d.schema.Name, d.schema.MaxAge)
		}
	}
}

// Recent returns a value that key has had within the table's greatest age. It is no step of a transaction.
func Recent[T any](ctx context.Context, d *Declaration, key string) (value T, found bool, err error) {
	noteUse(ctx, d, false)
	s, _ := ctx.Value(SessionKey{}).(*Session)
	var reader *copied.Reader
	if s != nil {
		reader = s.copies.readers[d]
	}
	if reader != nil && (s.config.Gate == nil || s.config.Gate(ctx, false) == nil) && len(key) <= kv.MaxName {
		if record, instant, ok := reader.Read(key); ok {
			s.copies.clock.Witness(instant) // A restore must not keep a later write, and lose the one that it was based on.
			if len(record) == 0 {
				return value, false, nil
			}
			// The record may have a schema that a sweep has only just retired.
			if value, err = decodeCopied[T](d, record, s); err == nil {
				return value, true, nil
			}
		}
	}
	value, found, err = fallBack[T](ctx, d, key, reader)
	return value, found, txn.NoteError(ctx, d.fail(ctx, key, err))
}

// decodeCopied is decode for a record that the caller gives up. For the usual one it skips what only a write needs,
// and the check of the encoding that the record's writer has made. Strings refer to the record, unless that would keep much memory.
func decodeCopied[T any](d *Declaration, record []byte, s *Session) (T, error) {
	in, own := field.Read(record[1:]), d.forms[0]
	if record[0] != recordFormat || in.Uint() != own.Number || in.Uint() < s.use(d).Erased() || !in.More() || own.marshals {
		return decode[T](d, record, s.use(d))
	}
	into, pooled := d.zeros.Get().(*T)
	if !pooled {
		into = new(T)
	}
	reading := decoder{data: in.Rest(), shares: len(record) <= 1<<10}
	err := reading.part(own.root, reflect.ValueOf(into).Elem(), true)
	var value T
	value, *into = *into, value
	d.zeros.Put(into)
	return value, err
}

// fallBack is Recent by way of the store. It is rationed if there is a reader, since every machine's copy may be too old at once.
func fallBack[T any](ctx context.Context, d *Declaration, key string, reader *copied.Reader) (value T, found bool, err error) {
	s, err := enter(ctx, d, key, false)
	defer s.end()
	var record kv.Record
	began := time.Now()
	switch {
	case err != nil:
		return value, false, err
	case d.schema.MaxAge == 0:
		return value, false, errNotCopied
	case reader != nil && !s.copies.mayFallBack(max(reader.Status().Fallbacks, leastFallbacks)):
		return value, false, errTooOld
	case s.txn != nil:
		record, err = kv.Committed(ctx, s.config.Store, d.key(key))
	default:
		record, err = s.config.Store.Get(ctx, d.key(key))
	}
	if noteSlowStore(s.Origin, time.Since(began), err); err == nil {
		record, err = s.vetRead(ctx, d.key(key), record)
	}
	if err != nil || record.Revision == 0 {
		return value, false, err
	}
	value, err = decode[T](d, record.Value, s.use(d))
	return value, err == nil, err
}

func (c *copies) mayFallBack(perSecond int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fallbacks.Every, c.fallbacks.Burst = time.Second/time.Duration(perSecond), int(perSecond)
	now := time.Now()
	if c.fallbacks.Wait(now) > 0 {
		return false
	}
	c.fallbacks.Spend(now)
	return true
}

// checkRoom refuses a write that adds to a copied table, once the copies are over their limit.
func (s *Session) checkRoom(d *Declaration, adds bool) error {
	if d.schema.MaxAge == 0 || !adds || s.copies.readers[d] == nil {
		return nil
	}
	if status := s.copies.readers[d].Status(); status.State >= copied.Full {
		return outcome.Refused("the copied tables take over %d MiB together, which is their limit on this machine; "+
			"delete some records, or deploy the table without state.Copied", status.Limit>>20)
	}
	return nil
}

// AwaitCopies returns once the node has loaded every copied table, or has found one too large, or ctx has ended.
func (s *Session) AwaitCopies(ctx context.Context) error {
	for d, reader := range s.copies.readers {
		for reader.Status().State == copied.Loading {
			if !sleep.For(ctx, 20*time.Millisecond) {
				return fmt.Errorf("table %q has not been copied to this machine yet: %w", d.schema.Name, ctx.Err())
			}
		}
		if status := reader.Status(); status.State == copied.TooLarge {
			return fmt.Errorf("table %q is too large for state.Copied: on this machine the copied tables may take %d MiB together",
				d.schema.Name, status.Limit>>20)
		}
	}
	return nil
}
