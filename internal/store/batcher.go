package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// maxQueued is how many reads, and how many writes, may wait for a batch.
	maxQueued = 1 << 16
	// Only a write that finishes other work is taken once crowdedAt wait, or if it is large and rpc.HeldBytes is over maxHeld.
	crowdedAt, largeWrite, maxHeld = maxQueued * 3 / 4, 64 << 10, 192 << 20
	// maxBatch is the most requests in one transaction.
	maxBatch = 2048
	// In the long run, batches of writes are up to batchEvery apart, and so are each
	// reader's. After a quiet spell, batchBurst need not wait.
	batchEvery = time.Millisecond
	batchBurst = 8
	// A batch of busyBatch writes shows that the shard's cores matter more than a write's wait.
	busyBatch = 16
	// stallAfter is how long a transaction in a database may take before its clients are told to
	// try another server.
	stallAfter = 2 * time.Second
)

// transactionLimit returns how long a batch may take. No other server can serve while a replica leads, and its batches fail
// at once when it is deposed. So it finishes them for as long as clients wait, or they would all send it their work again.
func (s *server) transactionLimit() time.Duration {
	if s.forwarder.group != nil {
		return kv.RetryTimeout
	}
	return stallAfter
}

var (
	errClosing = outcome.Refused("the server is closing")
	errGone    = outcome.Refused("the caller had given up")
)

// A job is a read, a write or a change to the shard, on its way through a batch.
type job struct {
	ctx     context.Context
	request kv.Request
	change  func(*shard.Batch) // in place of request
	answer  kv.Answer
	seen    *kv.InstantClock // its server's
	relay   bool             // its client listens for a follower's word
	relayed bool             // a follower has been given its receipt
	mark    kv.Mark          // of the state that gave the answer, once that is durable
	err     error            // of its batch, or the job's own refusal
	// reads is set for a read, which goes through a batch of writes if it has met a lock.
	reads     bool
	blockedAt time.Time
	// postedTo is nil unless the write was posted.
	postedTo *relay
	posting  kv.Posting
	// whileStopped lets its change be made in a shard that has stopped.
	whileStopped bool
	// ended, if set, is called first. Then done, if set, is closed; otherwise
	// call is answered and the job is used again.
	ended func(*job)
	done  chan struct{}
	call  rpc.Taken
}

var spareJobs = sync.Pool{New: func() any { return new(job) }}

func (j *job) end(err error) { endAll([]*job{j}, err) }

// endIfGone ends j if its caller has given up, and reports whether it did.
func (j *job) endIfGone() (gone bool) {
	if gone = j.ctx.Err() != nil; gone {
		j.end(errGone)
	}
	return gone
}

func endAll(jobs []*job, err error) {
	var replies rpc.Replies
	var reply []byte
	for _, j := range jobs {
		j.err = cmp.Or(err, j.err)
		if j.ended != nil {
			j.ended(j)
		}
		if j.done != nil {
			close(j.done)
			continue
		}
		j.stamp()
		if j.request.Witnesses {
			j.answer.Mark = j.mark
		}
		if j.postedTo != nil {
			j.postedTo.endPosted(j)
		}
		reply = j.answer.Append(reply[:0])
		if j.relayed {
			replies.Defer(j.call, reply)
		} else {
			replies.Add(j.call, reply, j.err)
		}
		*j = job{}
		spareJobs.Put(j)
	}
	replies.Flush()
}

// A queue holds jobs until a batch takes them.
type queue chan *job

func (q queue) add(j *job) {
	select {
	case q <- j:
	default:
		j.end(kv.ErrBusy)
	}
}

// take appends the waiting jobs, up to a limit.
func (q queue) take(jobs []*job, limit int) []*job {
	for len(jobs) < limit {
		select {
		case j := <-q:
			jobs = append(jobs, j)
		default:
			return jobs
		}
	}
	return jobs
}

func requestsOf(jobs []*job) []*kv.Request {
	requests := make([]*kv.Request, 0, len(jobs))
	for _, j := range jobs {
		if j.change == nil {
			requests = append(requests, &j.request)
		}
	}
	return requests
}

// mayFit returns the first jobs, as far as their values could go into one batch. Reading
// ahead for the others would fetch their records again for each batch that they wait for.
func mayFit(jobs []*job) []*job {
	size := 0
	for i, j := range jobs {
		if size += len(j.request.Value); size > engine.MaxChanges && i > 0 {
			return jobs[:i]
		}
	}
	return jobs
}

// refusal says that err, whatever its own outcome, kept a job from starting.
func refusal(err error) error {
	if err == nil || errors.Is(err, outcome.ErrRefused) {
		return err
	}
	if errors.Is(err, engine.ErrTooLarge) {
		return outcome.Refused("%w", engine.ErrTooLarge)
	}
	return outcome.Refused("%s", err.Error())
}

// runWrites runs one batch after another until ctx ends.
func (s *server) runWrites(ctx context.Context) {
	tick := time.NewTicker(shard.TickEvery)
	defer tick.Stop()
	var left []*job
	bucket := pace.Bucket{Every: batchEvery, Burst: batchBurst}
	for backlog := false; ctx.Err() == nil; {
		if len(left) == 0 && !backlog {
			select {
			case first := <-s.writes:
				left = []*job{first}
			case <-tick.C:
			case <-ctx.Done():
			}
		}
		time.Sleep(bucket.Wait(time.Now()))
		bucket.Spend(time.Now())
		bucket.Every = intervalAfter(len(left) + len(s.writes))
		left, backlog = s.runBatch(ctx, left)
	}
	endAll(left, errClosing)
}

// intervalAfter returns how far apart batches of so many writes should be. Small ones
// are half as far apart as large ones, which takes a quarter of batchEvery off a write.
func intervalAfter(writes int) time.Duration {
	return batchEvery * time.Duration(busyBatch+min(writes, busyBatch)) / (2 * busyBatch)
}

// runBatch commits jobs and whichever others are waiting. It returns those that
// it left, and whether the next batch must follow at once.
func (s *server) runBatch(work context.Context, jobs []*job) (left []*job, backlog bool) {
	ctx, cancel := context.WithTimeout(work, s.transactionLimit())
	known := s.history.evidence()
	txn, err := s.begin(ctx)
	began := time.Now()
	jobs = slices.DeleteFunc(s.writes.take(jobs, s.writeLimit.get()), (*job).endIfGone)
	if err != nil {
		cancel()
		s.written.add(jobs, began, err)
		endAll(jobs, refusal(err))
		return nil, false
	}
	present := int64(clock.Now())
	ahead := mayFit(jobs[:min(len(jobs), s.writeLimit.get())])
	batch := shard.NewBatch(txn, requestsOf(ahead))
	for errors.Is(batch.Err(), engine.ErrTooLarge) {
		ahead = ahead[:s.writeLimit.cut(len(ahead))]
		batch = shard.NewBatch(txn, requestsOf(ahead))
	}
	if batch.Settings().Map == nil {
		present = 0 // So a new shard calls the roll, and its servers are connected before one must be answered in time.
	}
	wasStopped, leased := batch.Stopped(), leaseNeeded(batch.View)
	if err := s.history.check(batch, known); err != nil {
		txn.Abort()
		cancel()
		return s.afterFailedCheck(work, batch, jobs, err)
	}
	batch.After(s.peers.Instant()) // A change may act on what another shard has answered.
	dated := s.date(work, batch)
	batch.Reserved = s.lockWaits.isReserved
	var taken, guessed []*job
	answered := 0 // bytes
	for left = jobs; len(left) > len(jobs)-len(ahead) && batch.Room() && answered < maxAnswerBytes; left = left[1:] {
		j := left[0]
		batch.After(j.request.Instant)
		switch misdirected := checkShard(j.ctx, batch.View); {
		case j.endIfGone():
		case j.request.Late():
			j.end(kv.ErrLate)
		case misdirected != nil:
			j.end(misdirected)
		case batch.Stopped() && !j.whileStopped:
			j.end(errStopped)
		case j.change != nil:
			j.change(batch)
			taken = append(taken, j)
		case batch.Settings().Map == nil:
			j.end(errEmpty) // A verdict would leave rows in a table that an operator may be about to load.
		default:
			s.lockWaits.answer(j, batch)
			answered += len(j.answer.Value)
			if j.answer.Status == kv.Blocked && !j.request.NeedsVerdict() {
				batch.Transacted = true
				s.lockWaits.add(work, j)
			} else if j.answer.Guessed() {
				guessed = append(guessed, j)
			} else {
				j.decided()
				taken = append(taken, j)
			}
		}
	}
	s.agree(work, batch, dated)
	changes, idle, err := batch.Finish()
	s.writeLimit.note(len(ahead), batch.Fetched, time.Since(began), err != nil)
	s.witness(batch.View)
	ended := s.noteTransactions(batch)
	s.guessed.Add(int64(len(guessed)))
	endAll(guessed, refusal(err))
	stopped := batch.Stopped()
	if !stopped { // A leader that has been deposed may only seem to lack a commit, so a stop is reported by inspect.
		s.reportStop(false)
	}
	// A stopped shard writes nothing, since an operator may still be loading its rows.
	if err != nil || idle && len(taken) == 0 || wasStopped && stopped {
		txn.Abort()
		cancel()
		if err == nil {
			s.history.present.Store(present)
		}
		s.report(err)
		s.written.add(taken, began, err)
		endAll(taken, refusal(err))
		return left, false
	}
	giving, mark, hasShard := batch.Giving(), batch.Mark(), batch.Settings().Map != nil
	s.borrowRequirements(s.working, batch.Settings())
	forClients := batch.MarkForClients()
	s.history.committing.Lock()
	defer s.history.committing.Unlock()
	commit(txn, changes, forClients, taken, func(relayed bool, err error) {
		cancel()
		// The mark of stopped or empty rows would stop the right database, if the server is pointed back at that.
		if err == nil && !stopped && hasShard {
			s.hasShard.Store(true)
			s.history.present.Store(present)
			if err = s.history.note(mark); err != nil {
				s.log.Error("this server serves nothing until it can write its disk", "error", err)
			} else if !s.history.tenure.allows(leased, 0) {
				err = errLapsed
			}
		}
		if err == nil {
			s.history.told.keep(forClients)
		}
		s.written.add(taken, began, err)
		for _, j := range taken {
			j.relayed = relayed && j.hasReceipt()
			if err == nil {
				j.mark = forClients
			}
		}
		endAll(taken, err)
		s.report(err)
		if err == nil {
			s.resolver.add(ended)
			s.history.hearing.forget(known.told)
		}
		if err == nil && giving {
			s.wakeMover()
		}
	})
	return left, batch.Backlog()
}

// change runs a function as part of a batch. What it saw and did counts only if
// the result is nil.
func (s *server) change(ctx context.Context, change func(*shard.Batch)) error {
	j := &job{ctx: ctx, change: change, done: make(chan struct{})}
	s.writes.add(j)
	<-j.done
	return j.err
}
