package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A process that the command has lost touch with may go on with its batch at any later time. So an import writes as a holder,
// like a run of a job, and the store refuses the writes of one that has been dismissed.
//
// Invariant: the holder of a batch with no answer is dismissed before the import goes on or ends. If the command
// dies first, that holder's permit stays, and the table's next import dismisses it.

// An importHolder gives out the holders of one import.
type importHolder struct {
	store kv.Store
	table string
	// holder is 0 if there is none. Doubtful is set if some write of it may still be on its way.
	holder   uint64
	doubtful bool
}

// permit is the value of the permits of the table's imports. A job's have none.
func (h *importHolder) permit() string { return "import " + h.table }

// dismissEarlier dismisses the table's other imports. One that still runs takes a new holder, and repeats its batch.
func (h *importHolder) dismissEarlier(ctx context.Context) error {
	return h.store.Scan(ctx, kv.PermitSpace, func(name string, permit kv.Record) error {
		if string(permit.Value) != h.permit() {
			return nil
		}
		return h.dismiss(ctx, kv.HolderOf(name))
	})
}

// dismiss deletes the permit last, since that is how a later import finds the holder.
func (h *importHolder) dismiss(ctx context.Context, holder uint64) error {
	err := h.store.Dismiss(ctx, holder)
	if err == nil {
		err = h.revoke(ctx, holder)
	}
	if err == nil {
		err = h.store.Dismiss(ctx, holder) // A shard that was added meanwhile may be sent a write that has seen the permit.
	}
	return err
}

func (h *importHolder) revoke(ctx context.Context, holder uint64) error {
	_, _, err := h.store.Swap(ctx, kv.Write{Key: kv.Permit(holder), Always: true, Delete: true})
	return err
}

// attempt gives send a holder that may write, or 0 if h is nil.
func (h *importHolder) attempt(ctx context.Context, send func(holder uint64) error) error {
	if h == nil {
		return send(0)
	}
	if err := patiently(ctx, h.renew); err != nil {
		return err
	}
	err := send(h.holder)
	h.doubtful = err != nil && !errors.Is(err, outcome.ErrRefused)
	return err
}

func (h *importHolder) renew(ctx context.Context) error {
	if h.doubtful {
		if err := h.dismiss(ctx, h.holder); err != nil {
			return fmt.Errorf("stopping a batch that gave no answer: %w", err)
		}
		h.holder, h.doubtful = 0, false
	}
	if h.holder != 0 {
		return nil
	}
	holder := kv.NewHolder(h.table)
	_, _, err := h.store.Swap(ctx, kv.Write{Key: kv.Permit(holder), Always: true, Value: []byte(h.permit())})
	if err == nil {
		h.holder = holder
	}
	return err
}

// end returns nil once no write of the import can be applied any more. It tries even if the command has been interrupted.
func (h *importHolder) end(ctx context.Context) error {
	return patiently(context.WithoutCancel(ctx), func(ctx context.Context) error {
		if h.doubtful {
			return h.dismiss(ctx, h.holder)
		}
		if h.holder != 0 {
			_ = h.revoke(ctx, h.holder) // If this fails, it permits a holder that has no writes left.
		}
		return nil
	})
}
