package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// readers is how many batches may be under way in each lane.
	readers = 2
	// A batch of ranges sends its answers once it has worked for rangesFor.
	rangesFor = 20 * time.Millisecond
	// A client's reads wait while maxUnsent bytes of its answers wait to be sent, or any do while all clients have
	// maxUnsentInAll. They are looked at again every unsentPause.
	maxUnsent, maxUnsentInAll = 4 << 20, 32 << 20
	unsentPause               = 4 * time.Millisecond
)

// A readLane has one kind of reads. Nothing bounds the deleted rows that a range passes, so no read of one key waits behind a range.
type readLane struct {
	queue
	limit batchLimit
}

func (s *server) addRead(j *job) {
	j.reads = true
	if step := j.request.Step; step != nil && (step.Kind == kv.StepRange || step.Kind == kv.StepReadQueue) {
		s.ranges.add(j)
	} else {
		s.reads.add(j)
	}
}

// runReads answers a lane's reads until ctx ends. They do not wait for the disk, or for writes.
func (s *server) runReads(ctx context.Context, lane *readLane) {
	var left []*job
	for bucket := (pace.Bucket{Every: batchEvery, Burst: batchBurst}); ctx.Err() == nil; {
		if len(left) == 0 {
			select {
			case first := <-lane.queue:
				left = []*job{first}
			case <-ctx.Done():
				return
			}
		}
		time.Sleep(bucket.Wait(time.Now()))
		began, limit := time.Now(), lane.limit.get()
		jobs := lane.answerable(lane.take(left, limit))
		done := s.answerReads(ctx, lane, jobs[:min(len(jobs), limit)])
		bucket.SpendUnlessLone(began, len(jobs)+len(lane.queue) == 1)
		left = jobs[len(done):]
		endAll(slices.DeleteFunc(done, s.lockWaits.takeRead), nil)
	}
	endAll(left, errClosing)
}

// answerable drops the jobs whose callers have given up, and puts off those whose callers have yet to take their earlier answers.
func (l *readLane) answerable(jobs []*job) []*job {
	jobs = slices.DeleteFunc(jobs, (*job).endIfGone)
	inAll, most := rpc.UnsentBytes(), int64(maxUnsent)
	if inAll == 0 {
		return jobs
	} else if inAll >= maxUnsentInAll {
		most = 1
	}
	var later []*job
	jobs = slices.DeleteFunc(jobs, func(j *job) bool {
		waits := j.done == nil && j.call.Unsent() >= most
		if waits {
			later = append(later, j)
		}
		return waits
	})
	if len(later) > 0 {
		time.AfterFunc(unsentPause, func() {
			for _, j := range later {
				l.add(j)
			}
		})
	}
	return jobs
}

// answerReads gives the first jobs their answers or errors, and returns those.
func (s *server) answerReads(ctx context.Context, lane *readLane, jobs []*job) (done []*job) {
	if len(jobs) == 0 {
		return nil
	}
	var mark kv.Mark
	began, fetched := time.Now(), 0
	err := s.viewRecords(ctx, requestsOf(jobs), func(v *shard.View) {
		mark = v.MarkForClients()
		working, answered := time.Now(), 0
		for i, j := range jobs {
			if j.err = checkShard(j.ctx, v); j.err == nil {
				j.answer, j.mark = v.Get(&j.request), mark
			}
			if answered += len(j.answer.Value); answered >= maxAnswerBytes || lane == &s.ranges && time.Since(working) >= rangesFor {
				jobs = jobs[:i+1]
				break
			}
		}
		fetched = v.Fetched
	})
	if errors.Is(err, engine.ErrTooLarge) {
		lane.limit.cut(len(jobs))
		return nil
	}
	if err == nil {
		s.history.told.keep(mark)
	} else {
		for _, j := range jobs {
			j.err = err
		}
	}
	s.read.add(jobs, began, err)
	lane.limit.note(len(jobs), fetched, time.Since(began), err != nil)
	return jobs
}
