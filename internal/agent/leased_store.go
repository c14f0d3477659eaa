package agent

import (
	"context"

	"github.com/placewell/placewell/internal/store/kv"
)

// A leasedStore ties each of the program's writes to the term of the lease in which it began. The store's client
// sends a write again for as long as its context lasts, and that of an open function outlasts a lapse.
type leasedStore struct {
	kv.Store
	kv.Clock
	lease *processLease
}

// Swap implements kv.Store.
func (s *leasedStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	s.tie(&w)
	return s.Store.Swap(ctx, w)
}

// Step implements kv.Store.
func (s *leasedStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	s.tie(&w)
	return s.Store.Step(ctx, w, step)
}

// tie leaves out what no floor refuses either, such as a read or an abort.
func (s *leasedStore) tie(w *kv.Write) {
	if w.Version != 0 {
		w.Lease = s.lease.term.Load()
	}
}

// LikelyOwner implements kv.Locator.
func (s *leasedStore) LikelyOwner(slot int) uint8 { return kv.LikelyOwner(s.Store, slot) }
