package table

import (
	"bytes"
	"context"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
)

// UndoKey is the context key of the *scratch.Undo of a request that is to be copied.
type UndoKey struct{}

// undoOf returns nil for any other work.
func undoOf(ctx context.Context) *scratch.Undo {
	undo, _ := ctx.Value(UndoKey{}).(*scratch.Undo)
	return undo
}

// beginUndo returns nil unless the request is to be copied. Its write must then learn what it replaces, so it is neither blind nor deferred.
func beginUndo(ctx context.Context, key kv.Key) *scratch.Write {
	undo, id := undoOf(ctx), uint64(0)
	if undo == nil {
		return nil
	}
	if scope := txn.Of(ctx); scope != nil {
		id = scope.ID()
	}
	return undo.Begin(key, id)
}

// noting returns change, and a function to be given the result of the write that has run it. Any run but the last may be on a guess.
func noting(w *scratch.Write, always bool, change edit) (_ edit, done func(error) error) {
	if w == nil {
		return change, func(err error) error { return err }
	}
	var last move
	return func(old []byte) (next []byte, err error) {
			next, err = change(old)
			last = move{old: old, next: next}
			return next, err
		}, func(err error) error {
			switch {
			case err != nil:
			case always || !bytes.Equal(last.old, last.next):
				w.Replaced(last.old)
			default:
				w.Void()
			}
			return err
		}
}

// deleteNoting is Delete for a request that is to be copied.
func (o *operation) deleteNoting(ctx context.Context, d *Declaration, key string) error {
	change, done := noting(beginUndo(ctx, d.key(key)), true, remove)
	if session := o.Session; o.txn != nil {
		return o.txn.Start(ctx, o.writer(), d.key(key), func(op *txn.Op) error { return done(session.editInTxn(op, d, key, kv.Record{}, true, change)) })
	}
	return done(o.apply(ctx, d, key, putting, change))
}

// enterWrite is enter for a call that may write one record. A copy of a request counts those.
func enterWrite(ctx context.Context, d *Declaration, key string) (operation, error) {
	o, err := enter(ctx, d, key, true)
	if err != nil {
		return o, err
	}
	if store, ok := o.config.Store.(*scratch.Client); ok {
		store.NoteWrite(ctx, d.key(key))
	}
	return o, nil
}

// vet comes after a write that tells the program whether there was a record. It stops a copy of a request that may not be told that.
func (s *Session) vet(ctx context.Context, key kv.Key, value []byte, inserting bool) (err error) {
	if store, ok := s.config.Store.(*scratch.Client); ok {
		use := scratch.Changing
		if inserting {
			use = scratch.Inserting
		}
		_, err = store.Vet(ctx, key, value, use)
	}
	return err
}

// vetUpdate runs the edit of an Update on old. In a copy that may not be told old, it runs on the present value, and stops the copy if it changes that.
func (s *Session) vetUpdate(ctx context.Context, d *Declaration, key string, old []byte, change edit) ([]byte, error) {
	store, ok := s.config.Store.(*scratch.Client)
	if !ok {
		return change(old)
	}
	given, err := store.Vet(ctx, d.key(key), old, scratch.Updating)
	if err != nil {
		return nil, err
	}
	next, err := change(given)
	if err != nil || bytes.Equal(given, old) {
		return next, err
	}
	// This version may encode the same value otherwise than the one that wrote it.
	same, err := d.edit(given, s.use(d), false, func(any) error { return nil })
	if err == nil && !bytes.Equal(next, given) && !bytes.Equal(next, same) {
		_, err = store.Vet(ctx, d.key(key), old, scratch.Changing)
	}
	return old, err
}

// vetRead returns what a read may give the program.
func (s *Session) vetRead(ctx context.Context, key kv.Key, record kv.Record) (kv.Record, error) {
	store, ok := s.config.Store.(*scratch.Client)
	if !ok {
		return record, nil
	}
	given, err := store.Vet(ctx, key, valueOf(record), scratch.Reading)
	if given == nil {
		return kv.Record{}, err
	}
	return kv.Record{Value: given, Revision: max(record.Revision, 1)}, nil
}

// Over returns a session for a copy of a request. It has the tables and the policy of s, and none of the records that s has seen.
// It reads copied tables from its store too, so that all copies of a request see the same data.
func (s *Session) Over(config Config) *Session {
	over := &Session{config: config, declared: s.declared, pipelines: map[pipelineKey]*pipeline{}}
	over.policy.Store(s.policy.Load())
	over.SetVersion(config.Version)
	over.ctx, over.cancel = context.WithCancel(context.Background())
	return over
}

// stopCopy stops the session's work, if that is a copy of a request.
func (s *Session) stopCopy(ctx context.Context, cause scratch.Cause) {
	if store, ok := s.config.Store.(*scratch.Client); ok {
		store.Stop(ctx, cause)
	}
}
