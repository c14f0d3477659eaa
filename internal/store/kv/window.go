package kv

import (
	"sync"

	"github.com/placewell/placewell/internal/base/outcome"
)

// MaxUnsettled is how far a client's newest write to a shard may be ahead of its
// oldest unfinished one. It bounds what the shard remembers of the client.
const MaxUnsettled = 1 << 14

// writeWindow numbers a client's writes to one shard.
type writeWindow struct {
	mu           sync.Mutex
	oldest, next uint64
	// finished has a bit for each write in the window, by sequence.
	finished [MaxUnsettled / 64]uint64
}

func (w *writeWindow) open(client uint64) (Ticket, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next-w.oldest == MaxUnsettled {
		return Ticket{}, outcome.Refused("store: %d writes are waiting for one shard", MaxUnsettled)
	}
	w.next++
	return Ticket{Client: client, Sequence: w.next - 1, Settled: w.oldest}, nil
}

// settle records that a write will not be sent again.
func (w *writeWindow) settle(sequence uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	word, bit := w.flag(sequence)
	*word |= bit
	for word, bit = w.flag(w.oldest); *word&bit != 0; word, bit = w.flag(w.oldest) {
		*word &^= bit
		w.oldest++
	}
}

func (w *writeWindow) flag(sequence uint64) (word *uint64, bit uint64) {
	return &w.finished[sequence%MaxUnsettled/64], 1 << (sequence % 64)
}
