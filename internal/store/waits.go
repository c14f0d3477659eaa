package store

import (
	"cmp"
	"context"
	"errors"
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
	// While nothing changes at a key, each pause between questions is half as long as that has lasted, up to longestAskPause.
	// A slow shard keeps many locks on the others, and asking frees none of those.
	longestAskPause = 250 * time.Millisecond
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
	queues map[kv.Key]*lockQueue // Each has a watcher, even while it is empty.
}

// A lockQueue has the jobs that wait for one key. It outlasts their visits of maxWait, so that it knows how long they have waited.
type lockQueue struct {
	jobs []*job
	// joined has when each transaction first came, since the key was last freed.
	joined map[kv.Txn]time.Time
	// changed is when the key was last freed, or another transaction came. Only that can begin a deadlock here.
	changed time.Time
	// asked is when the last question began, and used is when it last had a job.
	asked, used time.Time
}

func (q *lockQueue) insert(j *job) {
	t := j.request.Txn()
	if _, known := q.joined[t]; !known { // All that are no transaction's count as one.
		q.joined[t], q.changed = time.Now(), time.Now()
	}
	at := sort.Search(len(q.jobs), func(i int) bool { return q.jobs[i].request.Txn().Compare(t) > 0 })
	q.jobs, q.used = slices.Insert(q.jobs, at, j), time.Now()
}

// waiters returns the transactions that have waited long.
func (q *lockQueue) waiters() (waiters []kv.Txn) {
	for _, j := range q.jobs {
		t := j.request.Txn()
		if joined, known := q.joined[t]; time.Since(j.blockedAt) >= kv.WoundAfter || known && time.Since(joined) >= kv.WoundAfter {
			waiters = append(waiters, t)
		}
	}
	return waiters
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
	if w.queues[key] == nil {
		w.queues[key] = &lockQueue{joined: map[kv.Txn]time.Time{}}
		w.watchers.Go(func() { w.watch(ctx, key) })
	}
	w.queues[key].insert(j)
}

// noteFreed is told of keys that have lost a lock, or let a job through.
func (w *lockWaits) noteFreed(keys []kv.Key) {
	w.mu.Lock()
	for _, key := range keys {
		if q := w.queues[key]; q != nil {
			clear(q.joined)
			q.changed = time.Now()
		}
	}
	w.mu.Unlock()
	w.wake(keys)
}

// wake submits the first jobs that wait for the given keys.
func (w *lockWaits) wake(keys []kv.Key) {
	var woken []*job
	w.mu.Lock()
	for _, key := range keys {
		if q := w.queues[key]; q != nil {
			first := min(len(q.jobs), wakeAtOnce)
			woken, q.jobs = append(woken, q.jobs[:first]...), q.jobs[first:]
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
	if q := w.queues[key]; q != nil {
		q.jobs = slices.DeleteFunc(q.jobs, func(j *job) bool {
			if !chosen(j) {
				return false
			}
			taken = append(taken, j)
			return true
		})
	}
	return taken
}

// watch looks after a key's queue until that has been empty for a while. A deciding shard may be slow or
// down, so the questions to it, one at a time, do not delay the jobs whose time is up.
func (w *lockWaits) watch(ctx context.Context, key kv.Key) {
	var asking atomic.Bool
	for {
		closing := !sleep.For(ctx, askEvery)
		if w.dropIfUnused(key, closing) {
			return
		}
		if waiters, due := w.startQuestion(key, asking.Load()); due {
			asking.Store(true)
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

func (w *lockWaits) dropIfUnused(key kv.Key, closing bool) (dropped bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	q := w.queues[key]
	if len(q.jobs) > 0 {
		q.used = time.Now()
	} else if dropped = closing || time.Since(q.used) >= maxWait; dropped {
		delete(w.queues, key)
	}
	return dropped
}

// startQuestion reports whether it is time to ask about a key's locks, and if so returns its waiters.
func (w *lockWaits) startQuestion(key kv.Key, asking bool) (waiters []kv.Txn, due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	q := w.queues[key]
	if asking || len(q.jobs) == 0 || time.Since(q.asked) < min(q.asked.Sub(q.changed)/2, longestAskPause) {
		return nil, false
	}
	q.asked = time.Now()
	return q.waiters(), true
}

func (w *lockWaits) endAborted(key kv.Key, aborted []kv.Txn) {
	for _, j := range w.take(key, func(j *job) bool { return slices.Contains(aborted, j.request.Txn()) }) {
		j.answer = kv.Answer{Status: kv.Aborted}
		j.end(nil)
	}
}

// reread has a page wait for the intents among its records, as so many reads would.
func (s *server) reread(ctx context.Context, encoded []byte, locked []kv.Key, passesLocks bool) ([]byte, error) {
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
		if <-j.done; passesLocks && errors.Is(j.err, kv.ErrBlocked) {
			return kv.ReadPast(ctx, s.peers, key)
		}
		return j.answer.Record, cmp.Or(j.err, j.answer.Status.Err())
	})
	return page.Append(nil), err
}
