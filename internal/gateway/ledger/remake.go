package ledger

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// PutOp has a process make a deferred Put that has found a record. Only the program knows what to keep of that.
const PutOp uint16 = 8

// A Caller makes a call of PutOp at some process of the request's version.
type Caller func(ctx context.Context, request []byte) (reply []byte, _ error)

// A Putter makes a Put in a transaction, which it is given as txn.Join takes it.
type Putter func(ctx context.Context, transaction []byte, by kv.Writer, fresh kv.Rider) error

func (l *Ledger) remake(ctx context.Context, a *Attempt, by kv.Writer, fresh kv.Rider) error {
	request := kv.AppendRiders(field.AppendUints(nil, by.Version), []kv.Rider{fresh})
	reply, err := a.Process(ctx, l.AppendTransaction(request, a, false))
	if err != nil {
		return err
	}
	in := field.Read(reply)
	kv.ClockOf(l.store).Witness(kv.Instant(in.Uint()))
	if failure := in.Bytes(); len(failure) > 0 {
		return fmt.Errorf("%w: %s", ErrWriteFailed, failure)
	}
	return in.End()
}

// ServePut answers PutOp. A failure that a new key would meet again goes inside the reply.
func ServePut(ctx context.Context, store kv.Store, request, reply []byte, put Putter) ([]byte, error) {
	in := field.Read(request)
	by, writes := kv.Writer{Version: in.Uint()}, kv.ReadRiders(&in)
	if len(writes) != 1 {
		return nil, outcome.Refused("the call names no write")
	}
	var failure string
	switch err := put(ctx, in.Rest(), by, writes[0]); {
	case errors.Is(err, outcome.ErrAborted), errors.Is(err, outcome.ErrRefused):
		return nil, outcome.Unknown("%s", err.Error()) // No other process may try, since this one may have locked the key.
	case err != nil:
		failure = err.Error()
	}
	return field.AppendBytes(field.AppendUints(reply, uint64(kv.ClockOf(store).Instant())), failure), nil
}
