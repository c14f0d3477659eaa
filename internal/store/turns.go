package store

import (
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// turnLength is how long a key is kept for a writer that has lost, and has little work to do. No turn outlasts longestTurn.
	turnLength  = 25 * time.Millisecond
	longestTurn = time.Second
	// turnTail is how long it is kept after the writer is back, if more of its writes lost.
	turnTail = 4 * time.Millisecond
)

// turnFor allows for twice the work that the writer expects, since more of its updates arrive meanwhile.
func turnFor(w *kv.Write) time.Duration { return min(turnLength+max(2*w.Work, 0), longestTurn) }

// keyTurns makes the writers of a contended key go round in order. Left alone, the
// last winner keeps winning: it knows the new revision first.
//
// Only the writes of the client whose turn it is are submitted, and they never wait
// for each other. A win ends the turn. A loser learns the record, which stays as it is
// because the turn lasts until the loser has written again. That write is sure to win,
// so the next turn begins as soon as it is submitted, and they share a batch.
// Turns are soft state, and every answer still comes from a batch.
type keyTurns struct {
	submit func(*job)

	mu    sync.Mutex
	lines map[kv.Key]*turnQueue
}

// A turnQueue exists while a key has writes running or a turn.
type turnQueue struct {
	running int // writes that were submitted, and have neither won nor been answered
	turn    *turn
	waiting []*job // of other clients than the turn's; empty unless there is a turn
}

// A turn is a client's right to the next write.
type turn struct {
	client uint64
	// These are set once it has lost. It may write again for each write that lost,
	// counting from the one on learned, since any before that were already on their way.
	learned uint64
	owed    int
	back    bool
	lapse   *time.Timer
}

// spend counts a write of the client, and reports whether it is the last of the turn.
func (t *turn) spend(w *kv.Write) bool {
	if !t.back && t.owed > 0 && w.If == t.learned {
		t.back = true
		t.lapse.Reset(turnTail)
	}
	if t.back {
		t.owed--
	}
	return t.back && t.owed == 0
}

func (l *turnQueue) endTurn() {
	if l.turn != nil && l.turn.lapse != nil {
		l.turn.lapse.Stop()
	}
	l.turn = nil
}

// rival returns the client that a write is from, as turns count them. A job's run is a client of
// its own, since its writes are not combined with its process's others, and must compete with them.
func (j *job) rival() uint64 { return j.request.Client ^ j.request.Holder }

// add submits j now or in its turn.
func (t *keyTurns) add(j *job) {
	j.ended = t.ended
	t.update(j.request.Key, func(l *turnQueue) *job {
		switch client := j.rival(); {
		case l.turn == nil:
			l.turn = &turn{client: client}
		case l.turn.client != client:
			l.waiting = append(l.waiting, j)
			return nil
		case l.turn.spend(&j.request.Write):
			l.endTurn()
		}
		return j
	})
}

// decided is called once a batch has decided j. A winner leaves its queue then, since
// the next write can be decided before this one has committed.
func (j *job) decided() {
	if j.ended != nil && j.answer.Status == kv.OK {
		j.ended(j)
		j.ended = nil
	}
}

func (t *keyTurns) ended(j *job) {
	key, client := j.request.Key, j.rival()
	t.update(key, func(l *turnQueue) *job {
		l.running--
		switch lost := j.err == nil && j.answer.Status == kv.Lost; {
		case l.turn != nil && l.turn.client != client:
		case !lost:
			if l.turn != nil && !l.turn.back {
				l.endTurn()
			}
		case l.turn != nil && l.turn.lapse != nil: // losing again does not put the lapse off
			l.turn.learned = j.answer.Revision
			l.turn.owed++
		default:
			held := &turn{client: client, learned: j.answer.Revision, owed: 1}
			held.lapse = time.AfterFunc(turnFor(&j.request.Write), func() { t.lapse(key, held) })
			l.turn = held
		}
		return nil
	})
}

func (t *keyTurns) lapse(key kv.Key, held *turn) {
	t.update(key, func(l *turnQueue) *job {
		if l.turn == held {
			l.turn = nil
		}
		return nil
	})
}

// update changes a key's queue and submits the job that the change returns. If
// the turn is then free, it goes to the first who waits, for all of its writes.
func (t *keyTurns) update(key kv.Key, change func(*turnQueue) *job) {
	t.mu.Lock()
	l := t.lines[key]
	if l == nil {
		l = new(turnQueue)
		t.lines[key] = l
	}
	start := make([]*job, 0, 2)
	if j := change(l); j != nil {
		start = append(start, j)
	}
	if l.turn == nil && len(l.waiting) > 0 {
		l.turn = &turn{client: l.waiting[0].rival()}
		l.waiting = slices.DeleteFunc(l.waiting, func(j *job) bool {
			if j.rival() != l.turn.client {
				return false
			}
			start = append(start, j)
			return true
		})
	}
	if l.running += len(start); l.running == 0 && l.turn == nil {
		delete(t.lines, key)
	}
	t.mu.Unlock()
	for _, j := range start {
		t.submit(j)
	}
}
