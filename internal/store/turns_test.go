package store

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// contended is one key behind turns, whose batches take a millisecond.
type contended struct {
	keyTurns
	writes queue
}

func newContended() *contended {
	c := &contended{writes: make(queue, 100)}
	c.keyTurns = keyTurns{submit: c.writes.add, lines: map[kv.Key]*turnQueue{}}
	go func() {
		var revision uint64
		for first := range c.writes {
			if first == nil {
				return
			}
			time.Sleep(time.Microsecond)
			batch := c.writes.take([]*job{first}, maxBatch)
			time.Sleep(time.Millisecond)
			for _, j := range batch {
				if j.answer.Status = kv.Lost; j.request.If == revision {
					j.answer.Status, revision = kv.OK, revision+1
				}
				j.answer.Revision = revision
				j.decided()
			}
			endAll(batch, nil)
		}
	}()
	return c
}

func (c *contended) swap(client, revision uint64) kv.Answer {
	return c.write(client, kv.Write{If: revision})
}

func (c *contended) write(client uint64, w kv.Write) kv.Answer {
	j := &job{request: kv.Request{Ticket: kv.Ticket{Client: client}, Write: w}, done: make(chan struct{}, 1)}
	c.add(j)
	<-j.done
	return j.answer
}

func (c *contended) stop(t *testing.T) {
	time.Sleep(2 * turnLength)
	c.writes <- nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.lines) > 0 {
		t.Errorf("a line remains: %+v", c.lines[kv.Key{}])
	}
}

func TestFarAndNearWritersTakeTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, end := newContended(), time.Now().Add(2*time.Second)
		trips := []time.Duration{10 * time.Microsecond, 300 * time.Microsecond, 2 * time.Millisecond, 9 * time.Millisecond}
		const round = 18 * time.Millisecond // a trip and a batch for each, and a batch under way
		wins := make([]int, len(trips))
		var clients sync.WaitGroup
		for id, trip := range trips {
			clients.Go(func() {
				var answer kv.Answer
				for losses, since := 0, time.Now(); time.Now().Before(end); {
					time.Sleep(trip)
					if answer, losses = c.swap(uint64(id), answer.Revision), losses+1; answer.Status == kv.OK {
						if waited := time.Since(since); waited > round+trip && wins[id] > 0 {
							t.Errorf("client %d waited %v", id, waited)
						}
						wins[id], losses, since = wins[id]+1, 0, time.Now()
					} else if losses > 1 && wins[id] > 0 {
						t.Errorf("client %d lost %d times in a row", id, losses)
					}
				}
			})
		}
		clients.Wait()
		if c.stop(t); slices.Min(wins) < 50 {
			t.Errorf("the clients won %v times", wins)
		}
	})
}

func TestATurnLapses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, start := newContended(), time.Now()
		for revision := range uint64(3) {
			c.swap(1, revision)
		}
		if took := time.Since(start); took > 4*time.Millisecond {
			t.Errorf("three writes without a rival took %v", took)
		}
		c.swap(2, 0) // It loses, and never comes back.
		start = time.Now()
		if answer, took := c.swap(1, 3), time.Since(start); answer.Status != kv.OK || took < turnLength ||
			took > turnLength+2*time.Millisecond {
			t.Errorf("got %+v after %v", answer, took)
		}
		c.stop(t)
	})
}

// A queueing is turns whose test decides each write itself.
type queueing struct {
	*testing.T
	keyTurns
	writes queue
}

func newQueueing(t *testing.T) *queueing {
	q := &queueing{T: t, writes: make(queue, 10)}
	q.keyTurns = keyTurns{submit: q.writes.add, lines: map[kv.Key]*turnQueue{}}
	return q
}

func (q *queueing) send(client, revision uint64) *job {
	j := &job{request: kv.Request{Ticket: kv.Ticket{Client: client}, Write: kv.Write{If: revision}}, done: make(chan struct{})}
	q.add(j)
	return j
}

func (q *queueing) lose(to uint64, jobs ...*job) {
	for _, j := range jobs {
		j.answer = kv.Answer{Status: kv.Lost, Record: kv.Record{Revision: to}}
		j.end(nil)
	}
}

func (q *queueing) wantSubmitted(when string, want ...*job) {
	q.Helper()
	synctest.Wait()
	if got := q.writes.take(nil, maxBatch); !slices.Equal(got, want) {
		q.Fatalf("%s, the writes submitted were %v, want %v", when, got, want)
	}
}

func TestAClientsWritesDoNotWaitForEachOtherOrForACommit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := newQueueing(t)
		pipeline := []*job{q.send(1, 0), q.send(1, 0), q.send(1, 0)}
		q.wantSubmitted("with no rival", pipeline...)
		second, third := q.send(2, 0), q.send(3, 0)
		q.wantSubmitted("before any was decided")
		pipeline[0].decided()
		q.wantSubmitted("once the first had won", second)
		second.decided()
		q.wantSubmitted("once the first rival had won", third)
	})
}

// Otherwise the rival could win behind each of the loser's tries, and make each guess stale.
func TestNoRivalWritesBetweenALossAndTheRetry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := newQueueing(t)
		loser, rival := q.send(1, 0), q.send(2, 7)
		q.lose(7, loser)
		q.wantSubmitted("after the loss", loser)
		q.wantSubmitted("after the retry", q.send(1, 7), rival)
	})
}

func TestATurnCoversEveryWriteThatLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := newQueueing(t)
		q.lose(7, q.send(1, 0))
		q.writes.take(nil, maxBatch)
		rivals := []*job{q.send(2, 0), q.send(3, 0), q.send(2, 0)}
		stale := q.send(1, 0)
		q.wantSubmitted("after a write that was already on its way", stale)
		q.lose(7, stale)
		q.wantSubmitted("after the first of two retries", q.send(1, 7))
		q.wantSubmitted("after the second", q.send(1, 0), rivals[0], rivals[2])

		q.lose(9, rivals[0], rivals[2])
		q.wantSubmitted("after the only retry", q.send(2, 9))
		time.Sleep(turnTail)
		q.wantSubmitted("after the tail of the turn", rivals[1])
	})
}

func TestAJobHasItsOwnTurnBesideItsProcess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := newQueueing(t)
		ofJob := func(revision uint64) *job {
			j := &job{request: kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{If: revision, Holder: 9}}, done: make(chan struct{})}
			q.add(j)
			return j
		}
		stale := ofJob(0)
		q.wantSubmitted("at first", stale)
		q.lose(5, stale)
		request := q.send(1, 5)
		q.wantSubmitted("while the job reads its permit")
		again := ofJob(5)
		q.wantSubmitted("once the job is back", again, request)
	})
}

// A process runs the functions of all its waiting updates before it writes again, so two of 20 ms outlast the shortest turn.
func TestWritersWithSlowUpdatesTakeTurns(t *testing.T) {
	starved := func(work time.Duration) (wrong error) {
		bubble.Test(t, func(t *testing.T) {
			c, end := newContended(), time.Now().Add(5*time.Second)
			wins := make([]int, 3)
			var clients sync.WaitGroup
			for id := range wins {
				clients.Go(func() {
					for answer := (kv.Answer{}); time.Now().Before(end); {
						time.Sleep(work)
						if answer = c.write(uint64(id), kv.Write{If: answer.Revision, Work: work}); answer.Status == kv.OK {
							wins[id]++
						}
					}
				})
			}
			clients.Wait()
			time.Sleep(2 * work)
			if c.stop(t); slices.Min(wins) < slices.Max(wins)/4 {
				wrong = fmt.Errorf("with %v of work, the clients won %v times", work, wins)
			}
		})
		return wrong
	}
	must.Pass(t, starved(20*time.Millisecond))
	must.Pass(t, starved(40*time.Millisecond))
	must.Pass(t, starved(300*time.Millisecond))
}
