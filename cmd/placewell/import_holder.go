package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A process that the command has lost touch with may go on with its batch at any later time. So an import writes as a holder,
// like a run of a job, and the store refuses the writes of one that has been dismissed.
//
// Invariant: the holder of a batch with no answer is dismissed before the import goes on or ends. If the command
// dies first, that holder's permit stays, and the managers or the table's next import dismiss it.

// An importHolder gives out the holders of one import.
type importHolder struct {
	store kv.Store
	table string
	// holder is 0 if there is none. Doubtful is set if some write of it may still be on its way.
	holder   uint64
	doubtful bool
	// renewed is when its permit was last written.
	renewed time.Time
}

// dismissEarlier dismisses the table's other imports. One that still runs takes a new holder, and repeats its batch.
func (h *importHolder) dismissEarlier(ctx context.Context) error {
	return h.store.Scan(ctx, kv.PermitSpace, func(name string, permit kv.Record) error {
		if !bytes.Equal(permit.Value, manage.ImportPermit(h.table)) {
			return nil
		}
		return manage.DismissImport(ctx, h.store, kv.HolderOf(name))
	})
}

// attempt gives send a holder that may write, or 0 if h is nil.
func (h *importHolder) attempt(ctx context.Context, send func(holder uint64) error) error {
	if h == nil {
		return send(0)
	}
	if err := patiently(ctx, h.renew); err != nil {
		return err
	}
	sending, sent := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { h.keepPermit(sending) })
	err := send(h.holder)
	sent()
	keeping.Wait()
	h.doubtful = err != nil && !errors.Is(err, outcome.ErrRefused)
	return err
}

// keepPermit shows the managers that the command is alive. It never brings back a permit that has been deleted.
func (h *importHolder) keepPermit(ctx context.Context) {
	for sleep.For(ctx, time.Until(h.renewed.Add(manage.RenewImportEvery))) {
		h.renewed = time.Now()
		if permit, err := h.store.Get(ctx, kv.Permit(h.holder)); err == nil && permit.Revision != 0 {
			// If these keep failing, the batch is dismissed and repeated.
			_, _, _ = h.store.Swap(ctx, kv.Write{Key: kv.Permit(h.holder), If: permit.Revision, Value: permit.Value})
		}
	}
}

func (h *importHolder) renew(ctx context.Context) error {
	if h.doubtful {
		if err := manage.DismissImport(ctx, h.store, h.holder); err != nil {
			return fmt.Errorf("stopping a batch that gave no answer: %w", err)
		}
		h.holder, h.doubtful = 0, false
	}
	if h.holder != 0 {
		return nil
	}
	holder := kv.NewHolder(h.table)
	_, _, err := h.store.Swap(ctx, kv.Write{Key: kv.Permit(holder), Always: true, Value: manage.ImportPermit(h.table)})
	if err == nil {
		h.holder, h.renewed = holder, time.Now()
	}
	return err
}

// end returns nil once no write of the import can be applied any more. It tries even if the command has been interrupted.
func (h *importHolder) end(ctx context.Context) error {
	return patiently(context.WithoutCancel(ctx), func(ctx context.Context) error {
		if h.doubtful {
			return manage.DismissImport(ctx, h.store, h.holder)
		}
		if h.holder != 0 {
			_ = manage.DeletePermit(ctx, h.store, h.holder) // If this fails, it permits a holder that has no writes left.
		}
		return nil
	})
}
