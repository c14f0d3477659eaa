package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var errNoSession = errors.New("the context does not come from Placewell; " +
	"use the one given to a module, method or handler, or in a test one from package statetest")

// operation is a session's, from enter until end.
type operation struct {
	*Session
	author Author
	// txn is nil outside a transaction.
	txn *txn.Scope
	Charge
}

// enter finds the session of ctx, and checks that the operation may start.
func enter(ctx context.Context, d *Declaration, key string, write bool) (operation, error) {
	s, _ := ctx.Value(SessionKey{}).(*Session)
	switch {
	case d.err != nil:
		return operation{}, d.err
	case s == nil:
		return operation{}, errNoSession
	case !s.declared[d]:
		return operation{}, errors.New("it was declared after the program started, so no deploy could check it; " +
			"call state.NewTable and placewell.Task at package level")
	case len(key) > kv.MaxName:
		return operation{}, longKey(key)
	}
	o, err := s.enter(ctx, write)
	if err == nil && write {
		err = o.endEpochs(ctx, d)
	}
	if err == nil && key != "" {
		o.yield(ctx, d.key(key))
	}
	return o, err
}

// yield lets more urgent work go first, if the key's shard has a queue. A transaction does not, since others may wait for its locks.
func (o *operation) yield(ctx context.Context, key kv.Key) {
	if priority := kv.PriorityOf(ctx); priority < kv.Normal && o.txn == nil {
		if waited := kv.Yield(ctx, o.config.Store, key.Slot(), priority); o.Origin != nil {
			rpc.NoteQueued(o.Origin, waited) // The gateway then sheds the route.
		}
	}
}

// enterSession is enter for an operation on no table.
func enterSession(ctx context.Context, write bool) (operation, error) {
	s, _ := ctx.Value(SessionKey{}).(*Session)
	if s == nil {
		return operation{}, errNoSession
	}
	return s.enter(ctx, write)
}

func (s *Session) enter(ctx context.Context, write bool) (operation, error) {
	if err := txn.CheckContext(ctx, write); err != nil {
		return operation{Session: s}, err
	}
	return s.enterChecked(ctx, write)
}

func (s *Session) enterChecked(ctx context.Context, write bool) (operation, error) {
	o := operation{Session: s, txn: txn.Of(ctx)}
	if s.config.Begun != nil {
		o.Charge = s.config.Begun(ctx, write)
	}
	if write || o.txn != nil {
		o.author = s.authorOf(ctx)
	}
	if o.Refusal != nil {
		return o, o.Refusal
	}
	return o, s.admit(ctx, write)
}

// longKey is no refusal, since it is not worth another try.
func longKey(key string) error {
	return fmt.Errorf("the key has %d bytes, and the limit is %d", len(key), kv.MaxName)
}
