package table

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// ownTries is how often a write outside any transaction starts one of its own, if those abort.
const ownTries = 3

var errMovesEntries = errors.New("the write changes index entries, and so needs a transaction")

// entryWrites returns what must be written along with a change of a record.
func (s *Session) entryWrites(d *Declaration, key string, old, next []byte) (writes []kv.Write, _ error) {
	had, _ := d.entries(key, old, s.use(d)) // A record that cannot be read may still be replaced. Its entries are then pruned later.
	needs, err := d.entries(key, next, s.use(d))
	for _, entry := range slices.Concat(had, needs) {
		if needed := slices.Contains(needs, entry); needed != slices.Contains(had, entry) {
			writes = append(writes, kv.Write{Key: entry, Always: true, Delete: !needed})
		}
	}
	return writes, err
}

// editInTxn is lockAndEdit, and also writes the record's entries.
func (s *Session) editInTxn(op *txn.Op, d *Declaration, key string, guess kv.Record, always bool, change edit) error {
	if len(d.indexes) == 0 {
		return lockAndEdit(op, guess, always, change)
	}
	var writes []kv.Write
	err := lockAndEdit(op, guess, always, func(old []byte) (next []byte, err error) {
		if next, err = change(old); err == nil {
			writes, err = s.entryWrites(d, key, old, next)
		}
		return next, err
	})
	if err == nil {
		err = op.Beside(writes)
	}
	if err != nil || !op.Spread() || !slices.ContainsFunc(writes, func(w kv.Write) bool { return w.Delete }) {
		return err
	}
	// A call beside this one, in another process, may have changed the record back before the deletions.
	now, err := op.Guess()
	if err != nil {
		return err
	}
	needed, err := s.entryWrites(d, key, nil, valueOf(now))
	if err != nil {
		return err
	}
	return op.Beside(slices.DeleteFunc(needed, func(need kv.Write) bool {
		return !slices.ContainsFunc(writes, func(w kv.Write) bool { return w.Delete && w.Key == need.Key })
	}))
}

// updateIndexed is update for a table with indexes. A change that leaves the entries as they are is still one combined write.
func (o *operation) updateIndexed(ctx context.Context, d *Declaration, key string, always bool, change edit) error {
	var last move
	session := o.Session
	err := o.update(ctx, d.key(key), always, func(old []byte) ([]byte, error) {
		next, err := change(old)
		if err != nil {
			return nil, err
		}
		writes, err := session.entryWrites(d, key, old, next)
		if err == nil && len(writes) > 0 {
			last, err = move{old, next, writes}, errMovesEntries
		}
		return next, err
	})
	if !errors.Is(err, errMovesEntries) {
		return err
	}
	if made, err := o.makeAtOnce(ctx, d.key(key), last); made || err != nil {
		return err
	}
	for range ownTries {
		own := *o
		err = o.transact(ctx, func(ctx context.Context, scope *txn.Scope) error {
			own.txn = scope
			return own.updateInTxn(ctx, d, key, last.old == nil, change)
		})
		if !errors.Is(err, outcome.ErrAborted) {
			return err
		}
	}
	return outcome.Refused("%s", err.Error()) // The caller began no transaction, and nothing was written.
}

// A move is a change of a record, with the writes of its entries.
type move struct {
	old, next []byte
	entries   []kv.Write
}

// makeAtOnce makes a move in one write, if one shard has all its keys and the record is as the process saw it last.
func (o *operation) makeAtOnce(ctx context.Context, key kv.Key, m move) (made bool, _ error) {
	store, seen := o.config.Store, o.cache.get(key)
	if !kv.MayDefer(store) || !kv.HasFormat(store, kv.RefinedFormat) || !bytes.Equal(seen.Value, m.old) || len(m.next) > kv.MaxRiderBytes || len(m.entries) >= kv.MaxRiders {
		return false, nil
	}
	writes := []kv.Rider{{Kind: kv.StepSwap, Write: kv.Write{Key: key, If: seen.Revision, Value: m.next, Delete: m.next == nil}}}
	for _, entry := range m.entries {
		writes = append(writes, kv.Rider{Kind: kv.StepSwap, Write: entry})
	}
	if !kv.ShareAShard(store, writes) {
		return false, nil
	}
	if err := o.admit(ctx, true); err != nil {
		return false, err
	}
	began := time.Now()
	made, err := kv.ApplyAtOnce(ctx, store, o.writer(), writes)
	noteSlowStore(o.Origin, time.Since(began), err)
	return made, err
}

func remove([]byte) ([]byte, error) { return nil, nil }
