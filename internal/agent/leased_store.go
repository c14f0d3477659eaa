package agent

import (
	"context"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/kv"
)

// A leasedStore ties each of the program's writes to the term of the lease in which it began. The store's client
// sends a write again for as long as its context lasts, and that of an open function outlasts a lapse.
type leasedStore struct {
	kv.Store
	kv.Clock
	agent *Agent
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
	if w.Version == 0 {
		return
	}
	term := s.agent.lease.term.Load()
	if w.Lease = term; s.isExclusive() {
		w.Lease = exclusiveTerm{term}
	}
}

func (s *leasedStore) isExclusive() bool {
	return slices.ContainsFunc(s.agent.onlyModules, s.agent.host.Holds)
}

// MayDefer implements kv.Deferrer. Another process may send a deferred write, so it could land after an exclusiveTerm.
func (s *leasedStore) MayDefer() bool { return !s.isExclusive() && kv.MayDefer(s.Store) }

// HasFormat implements kv.Formatted.
func (s *leasedStore) HasFormat(format uint64) bool { return kv.HasFormat(s.Store, format) }

// Reserve implements kv.Admitter.
func (s *leasedStore) Reserve(slot int, p kv.Priority, limit time.Duration) (time.Duration, bool) {
	return kv.Reserve(s.Store, slot, p, limit)
}

// exclusiveTerm is the kv.ExclusiveLease of a process that has a module's only replica.
type exclusiveTerm struct{ *leaseTerm }

func (t exclusiveTerm) Left() time.Duration {
	left := t.of.end().Sub(clock.Now())
	if t.Lapsed() {
		return -time.Hour // What was read may be a later term's.
	}
	return left
}

// LikelyOwner implements kv.Locator.
func (s *leasedStore) LikelyOwner(slot int) uint8 { return kv.LikelyOwner(s.Store, slot) }
