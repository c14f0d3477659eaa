package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

const (
	// askEvery is how often a server asks about the locks that a job waits for. Most are resolved unasked before that.
	askEvery = kv.WoundAfter / 2
	// maxWait is how long a job waits for a lock. Its client then sends it again, unless it has given up.
	maxWait = 100 * time.Millisecond
	// wakeAtOnce is how many jobs a resolution wakes. Each that gets through wakes as many again, so a
	// crowd of readers leaves in a few batches, and a long queue for the lock costs little each time it moves.
	wakeAtOnce = 4
)

// lockWaits keeps the jobs that have met another transaction's lock. They are tried again in a batch
// of writes, even if they only read, whenever a lock on their key is resolved. The oldest transaction
// goes first. This is soft state: a job that waits has changed nothing.
type lockWaits struct {
	submit func(*job)
	// unblock is that of deadlocks.
	unblock   func(ctx context.Context, key kv.Key, waiters []kv.Txn) (aborted []kv.Txn)
	deadlocks kv.Deadlocks

	// reserved has each key's latest reservation, until that is used or long over. Only the loop of batches uses it.
	reserved map[kv.Key]reservation

	count    atomic.Int64
	watchers sync.WaitGroup

	mu     sync.Mutex
	queues map[kv.Key][]*job // Each has a watcher, even while it is empty.
}

// answer has a batch of writes answer j.
func (w *lockWaits) answer(j *job, b *shard.Batch) {
	r := &j.request
	reserved := w.isReserved(r.Key)
	switch {
	case j.reads:
		j.answer = b.Get(r)
	case reserved && r.Try == 0 && r.Step != nil && (r.Step.Kind == kv.StepLock || r.Step.Kind == kv.StepSwap):
		j.answer = kv.Answer{Status: kv.Blocked}
	default:
		j.answer = b.Swap(r)
	}
	wakesOthers := !j.blockedAt.IsZero() && j.answer.Status != kv.Blocked
	switch {
	case r.Queue && reserved && j.answer.Status == kv.OK:
		delete(w.reserved, r.Key)
		wakesOthers = true
	case r.Queue && !reserved && j.answer.Status == kv.Lost && w.reserved[r.Key].wasMissedBy(j):
		w.reserve(j, min(2*w.reserved[r.Key].length, longestTurn))
	case r.Queue && !reserved && j.answer.Status == kv.Lost && wakesOthers:
		w.reserve(j, turnFor(&r.Write))
	}
	if wakesOthers {
		b.Transacted, b.Freed = true, append(b.Freed, r.Key)
	}
}

// A reservation is the turn of a client that has lost to the revision learned. No transaction may lock the key meanwhile.
type reservation struct {
	client, learned uint64
	length          time.Duration
	until           time.Time
}

// wasMissedBy reports whether j is the write for which the key was kept.
func (r reservation) wasMissedBy(j *job) bool {
	return r.length > 0 && r.client == j.rival() && r.learned == j.request.If
}

// reserve keeps a key for an update that has waited for a transaction, and lost to its write. Otherwise
// the next transaction would lock the key before the update is back, and that would lose for ever.
// An update that comes back too late, as from a busy or distant machine, gets twice as long.
func (w *lockWaits) reserve(update *job, length time.Duration) {
	now := time.Now()
	maps.DeleteFunc(w.reserved, func(_ kv.Key, r reservation) bool { return now.Sub(r.until) > longestTurn })
	w.reserved[update.request.Key] = reservation{update.rival(), update.answer.Revision, length, now.Add(length)}
}

func (w *lockWaits) isReserved(key kv.Key) bool {
	r, reserved := w.reserved[key]
	return reserved && time.Now().Before(r.until)
}

// takeRead takes a read that has to wait, and reports whether j is one.
func (w *lockWaits) takeRead(j *job) bool {
	waits := j.answer.Status == kv.Blocked && j.request.WaitsInShard()
	if waits {
		w.submit(j)
	}
	return waits
}

// add takes a job that a batch has found blocked. It is called before that batch or any later
// one calls wake, so a job cannot miss this server's resolution of the lock that it met.
func (w *lockWaits) add(ctx context.Context, j *job) {
	if !j.request.WaitsInShard() {
		j.end(nil)
		return
	}
	if j.blockedAt.IsZero() {
		j.blockedAt = time.Now()
		w.count.Add(1)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	key := j.request.Key
	if _, watched := w.queues[key]; !watched {
		w.watchers.Go(func() { w.watch(ctx, key) })
	}
	jobs := w.queues[key]
	at := sort.Search(len(jobs), func(i int) bool { return jobs[i].request.Txn().Compare(j.request.Txn()) > 0 })
	w.queues[key] = slices.Insert(jobs, at, j)
}

// wake submits the first jobs that wait for the given keys.
func (w *lockWaits) wake(keys []kv.Key) {
	var woken []*job
	w.mu.Lock()
	for _, key := range keys {
		if jobs := w.queues[key]; len(jobs) > 0 {
			first := min(len(jobs), wakeAtOnce)
			woken, w.queues[key] = append(woken, jobs[:first]...), jobs[first:]
		}
	}
	w.mu.Unlock()
	for _, j := range woken {
		w.submit(j)
	}
}

// take removes and returns the chosen jobs of a key.
func (w *lockWaits) take(key kv.Key, chosen func(*job) bool) (taken []*job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if jobs := w.queues[key]; len(jobs) > 0 {
		w.queues[key] = slices.DeleteFunc(jobs, func(j *job) bool {
			if !chosen(j) {
				return false
			}
			taken = append(taken, j)
			return true
		})
	}
	return taken
}

// watch looks after a key's queue until that is empty. A deciding shard may be slow or
// down, so the questions to it, one at a time, do not delay the jobs whose time is up.
func (w *lockWaits) watch(ctx context.Context, key kv.Key) {
	var asking atomic.Bool
	for {
		closing := !sleep.For(ctx, askEvery)
		waiters, empty := w.review(key)
		if empty {
			return
		}
		if !asking.Swap(true) {
			w.watchers.Go(func() {
				defer asking.Store(false)
				w.endAborted(key, w.unblock(ctx, key, waiters))
				w.wake([]kv.Key{key}) // On PostgreSQL, another server may have resolved the lock.
			})
		}
		for _, j := range w.take(key, func(j *job) bool { return closing || time.Since(j.blockedAt) >= maxWait }) {
			if !j.request.Waits {
				j.err = kv.ErrBlocked // It has no Instant, and did not ask for the status.
			}
			j.end(nil)
		}
	}
}

// review returns the transactions that have waited long for a key. It deletes a queue that is empty.
func (w *lockWaits) review(key kv.Key) (waiters []kv.Txn, empty bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	jobs := w.queues[key]
	if len(jobs) == 0 {
		delete(w.queues, key)
	}
	for _, j := range jobs {
		if time.Since(j.blockedAt) >= kv.WoundAfter {
			waiters = append(waiters, j.request.Txn())
		}
	}
	return waiters, len(jobs) == 0
}

func (w *lockWaits) endAborted(key kv.Key, aborted []kv.Txn) {
	for _, j := range w.take(key, func(j *job) bool { return slices.Contains(aborted, j.request.Txn()) }) {
		j.answer = kv.Answer{Status: kv.Aborted}
		j.end(nil)
	}
}

// reread has a page wait for the intents among its records, as so many reads would.
func (s *server) reread(ctx context.Context, encoded []byte, locked []kv.Key) ([]byte, error) {
	var page kv.Page
	if err := page.Parse(encoded); err != nil {
		return nil, err
	}
	reads := map[kv.Key]*job{}
	for _, key := range locked {
		reads[key] = &job{ctx: ctx, request: kv.Request{Write: kv.Write{Key: key}}, reads: true, done: make(chan struct{})}
		s.writes.add(reads[key])
	}
	err := page.Reread(locked, func(key kv.Key) (kv.Record, error) {
		j := reads[key]
		<-j.done
		return j.answer.Record, cmp.Or(j.err, j.answer.Status.Err())
	})
	return page.Append(nil), err
}
