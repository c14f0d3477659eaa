package txn

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A queuedStore tells a request of its waits for locks. Its gateway then admits
// no more requests than the key can serve, and refuses the rest before they run.
type queuedStore struct {
	kv.Store
	origin context.Context
}

func (s *queuedStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	answer, err := s.Store.Step(ctx, w, step)
	rpc.NoteQueued(s.origin, answer.Waited)
	return answer, err
}

// LikelyOwner implements kv.Locator.
func (s *queuedStore) LikelyOwner(slot int) uint8 { return kv.LikelyOwner(s.Store, slot) }

// MayDefer implements kv.Deferrer.
func (s *queuedStore) MayDefer() bool { return kv.MayDefer(s.Store) }

// A key has a queue if so many of a process's steps have waited for it in one window, and for so long in all.
const (
	queueWindow = 5 * time.Second
	queueWaits  = 10
	queueTime   = time.Second
	// maxQueues bounds the keys that are counted in a window. A hot key is among the first.
	maxQueues = 1024
)

// WatchQueues returns a store that tells the operator which key its transactions wait for most, if they queue for one.
func WatchQueues(store kv.Store, board *notice.Board) kv.Store {
	return &watchedStore{Store: store, Clock: kv.ClockOf(store), board: board}
}

type watchedStore struct {
	kv.Store
	kv.Clock
	board *notice.Board

	mu sync.Mutex
	// waits is nil unless a window is open.
	waits map[kv.Key]waits
}

type waits struct {
	count int
	total time.Duration
}

func (s *watchedStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	answer, err := s.Store.Step(ctx, w, step)
	if answer.Waited > 0 {
		s.note(w.Key, answer.Waited)
	}
	return answer, err
}

// LikelyOwner implements kv.Locator.
func (s *watchedStore) LikelyOwner(slot int) uint8 { return kv.LikelyOwner(s.Store, slot) }

// MayDefer implements kv.Deferrer.
func (s *watchedStore) MayDefer() bool { return kv.MayDefer(s.Store) }

// HasFormat implements kv.Formatted.
func (s *watchedStore) HasFormat(format uint64) bool { return kv.HasFormat(s.Store, format) }

func (s *watchedStore) note(key kv.Key, waited time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waits == nil {
		s.openWindow()
	}
	if sum, known := s.waits[key]; known || len(s.waits) < maxQueues {
		s.waits[key] = waits{sum.count + 1, sum.total + waited}
	}
}

func (s *watchedStore) openWindow() {
	s.waits = map[kv.Key]waits{}
	time.AfterFunc(queueWindow, s.closeWindow)
}

func (s *watchedStore) closeWindow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	var worst kv.Key
	longest := queueTime
	for key, sum := range s.waits {
		if sum.count >= queueWaits && sum.total >= longest {
			worst, longest = key, sum.total
		}
	}
	subject := notice.Subject{Kind: notice.KeyContended}
	if worst == (kv.Key{}) {
		s.waits = nil
		s.board.Clear(subject)
		return
	}
	s.board.Raise(subject, advice(worst))
	s.openWindow()
}

// advice has no figures, so that the machines which share a queue share one row in the status.
func advice(key kv.Key) string {
	if counter, ok := strings.CutPrefix(key.Space, kv.CounterPrefix); ok {
		return fmt.Sprintf("takes queue for key %.60q of counter %.60q, because open transactions hold all that is left; "+
			"take it later in the transaction, or make that shorter", key.Name, counter)
	}
	return fmt.Sprintf("transactions queue for key %.60q of table %.60q; "+
		"keep its quantity in a state.Counter, split the record, write it last, or read it with Peek", key.Name, key.Space)
}
