package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The follower that completes a batch's majority sends each client the receipts
// for its writes, which saves them the way back through the leader. The leader's
// replies are a backstop, and wait until they fill a packet or the client pings.

// relayQueue is how many batches of receipts may wait to be sent. More are dropped.
const relayQueue = 64

// hasReceipt reports whether a follower may answer j.
func (j *job) hasReceipt() bool {
	return j.relay && j.answer.Status == kv.OK && len(j.answer.Value) == 0
}

// commit commits a batch, with receipts for the jobs that may have one.
func commit(txn engine.Txn, changes engine.Changes, mark kv.Mark, jobs []*job, done func(relayed bool, err error)) {
	relaying, ok := txn.(engine.RelayTxn)
	if !ok {
		txn.Commit(changes, func(err error) { done(false, err) })
		return
	}
	var receipts []byte
	for i, j := range jobs {
		if j.hasReceipt() {
			receipt := j.receipt()
			if receipts == nil {
				receipts, receipt.Mark = make([]byte, 0, 24*(len(jobs)-i+2)), mark
			}
			receipts = receipt.Append(receipts)
		}
	}
	relaying.CommitAndRelay(changes, receipts, done)
}

// A relay passes receipts on to the clients that listen at this server.
type relay struct {
	batches chan []byte
	told    *lastTold
	sent    atomic.Int64
	kept    keptReceipts

	mu        sync.Mutex
	listeners map[uint64]*listener // by client
}

type listener struct {
	rpc.Notifier
	shard    kv.ShardID // as the client names it, since a receipt does not
	receipts []byte     // only run uses these three
	count    int64
	mark     kv.Mark // the last in receipts
}

func newRelay(told *lastTold) *relay {
	return &relay{batches: make(chan []byte, relayQueue), told: told, listeners: map[uint64]*listener{}}
}

// take is given the receipts of a batch that is committed.
func (r *relay) take(receipts []byte) {
	select {
	case r.batches <- receipts:
	default:
	}
}

// run sends receipts until ctx ends, with one write for each client. It waits for
// none of them, and drops what one has no room for.
func (r *relay) run(ctx context.Context) {
	var due []*listener
	var mark kv.Mark
	sort := func(receipt kv.Receipt) {
		mark, receipt.Mark = cmp.Or(receipt.Mark, mark), kv.Mark{}
		if l := r.listeners[receipt.Client]; l != nil {
			if l.count++; l.count == 1 {
				due = append(due, l)
			}
			if l.mark != mark {
				l.mark, receipt.Mark = mark, mark
			}
			l.receipts = receipt.Append(l.receipts)
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case receipts := <-r.batches:
			r.mu.Lock()
			_ = kv.ReadReceipts(receipts, sort) // The leader wrote them.
			for len(r.batches) > 0 {
				_ = kv.ReadReceipts(<-r.batches, sort)
			}
			r.mu.Unlock()
		}
		for _, l := range due {
			l.mark.Shard = l.shard
			r.told.keep(l.mark)
			if l.TryNotify(l.receipts) {
				r.sent.Add(l.count)
			}
			l.receipts, l.count, l.mark = l.receipts[:0], 0, kv.Mark{}
		}
		due = slices.Delete(due, 0, len(due))
	}
}

// subscribe serves kv.OpSubscribe. A client's new connection takes the place of its last.
func (r *relay) subscribe(ctx context.Context, client uint64) (none struct{}, _ error) {
	notifier := rpc.NotifierOf(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := r.listeners[client]; old != nil && old.Notifier == notifier {
		return none, nil
	}
	l := &listener{Notifier: notifier, shard: kv.ShardID(rpc.GroupOf(ctx))}
	r.listeners[client] = l
	context.AfterFunc(notifier.Context(), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.listeners[client] == l {
			delete(r.listeners, client)
		}
	})
	return none, nil
}
