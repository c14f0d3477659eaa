package store

import (
	"context"
	"errors"
	"sync"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// receipt returns that of a write that was applied.
func (j *job) receipt() kv.Receipt {
	r := kv.Receipt{Client: j.request.Client, Sequence: j.request.Sequence, Revision: j.answer.Revision}
	if j.postedTo != nil {
		r = j.posting.Receipt(j.answer.Revision)
	}
	r.Instant, r.Mark = j.stamp(), j.mark
	return r
}

// endPosted sends the receipt of a posted write whose batch has ended, unless a follower does. The write
// has only this one copy, so any verdict on it is final. Nobody is told of one that is in doubt.
func (r *relay) endPosted(j *job) {
	switch {
	case j.err == nil && j.answer.Status == kv.OK:
		receipt := j.receipt()
		if r.kept.add(receipt); !j.relayed {
			r.take(receipt.Append(nil))
		}
	case j.relayed:
	case j.err == nil || errors.Is(j.err, outcome.ErrRefused):
		r.take(j.posting.Receipt(0).Append(nil))
	}
	j.relayed = true // Nobody reads the reply, so it gets no packet of its own.
}

// maxKeptReceipts covers half a second of a busy shard's posted writes, in 1 MiB.
const maxKeptReceipts = 1 << 14

// keptReceipts are those of the last posted writes that the server has applied. The follower
// that relays one may stall, or be out of its client's reach, after it has acknowledged the batch.
type keptReceipts struct {
	mu    sync.Mutex
	ring  []kv.Receipt
	count int
}

func (k *keptReceipts) add(r kv.Receipt) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.count < maxKeptReceipts {
		k.ring = append(k.ring, r)
	} else {
		k.ring[k.count%maxKeptReceipts] = r
	}
	k.count++
}

// find returns the receipt with the Client and Sequence of wanted, or the zero value.
func (k *keptReceipts) find(wanted kv.Receipt) kv.Receipt {
	k.mu.Lock()
	defer k.mu.Unlock()
	for age := range len(k.ring) {
		if r := &k.ring[(k.count-1-age)%maxKeptReceipts]; r.Sequence == wanted.Sequence && r.Client == wanted.Client {
			return *r
		}
	}
	return kv.Receipt{}
}

// fetchReceipt serves kv.OpFetchReceipt.
func (s *server) fetchReceipt(ctx context.Context, wanted kv.Receipt) (kv.Receipt, error) {
	s.arrivals.gets.Add(1)
	if found := s.relay.kept.find(wanted); found.Revision != 0 {
		return found, nil
	}
	err := s.change(ctx, func(*shard.Batch) {}) // The write may be under way, and batches end in order.
	return s.relay.kept.find(wanted), err
}
