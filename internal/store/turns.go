package store

import (
	"sync"
	"time"

	"github.com/placewell/placewell/internal/kv"
)

// turnLength is how long a key is kept for a writer that has lost.
const turnLength = 25 * time.Millisecond

// turns makes the writers of a contended key go round in order. Left alone, the
// last winner keeps winning: it knows the new revision first.
//
// While one write is being committed, the next in line is sent right behind it.
// That one loses, and so learns the new record: as a guess at once, or else in the
// same commit. Then the turn is its client's, and all others wait until it has
// written again. Turns are soft state, and every answer still comes from a batch.
type turns struct {
	submit func(*job)

	mu    sync.Mutex
	lines map[kv.Key]*line
}

// A line exists while a key has writes running or a turn.
type line struct {
	running int
	turn    *turn
	waiting []*job // empty unless there is a turn
}

// A turn is a client's right to the next write.
type turn struct {
	client uint64
	losing *job        // its write, until that has lost
	lapse  *time.Timer // from then on
}

// add submits j now or in its turn.
func (t *turns) add(j *job) {
	j.ended = t.ended
	t.update(j.request.Key, func(l *line) *job {
		switch {
		case l.turn == nil && l.running > 0:
			l.turn = &turn{client: j.request.Client, losing: j}
		case l.turn == nil:
		case l.turn.client == j.request.Client && l.turn.losing == nil:
			l.turn.lapse.Stop()
			l.turn = nil
		default:
			l.waiting = append(l.waiting, j)
			return nil
		}
		return j
	})
}

func (t *turns) ended(j *job) {
	key := j.request.Key
	t.update(key, func(l *line) *job {
		l.running--
		switch lost := j.err == nil && j.answer.Status == kv.Lost; {
		case l.turn != nil && l.turn.losing != j:
		case !lost:
			l.turn = nil
		default:
			held := &turn{client: j.request.Client}
			held.lapse = time.AfterFunc(turnLength, func() { t.lapse(key, held) })
			l.turn = held
		}
		return nil
	})
}

func (t *turns) lapse(key kv.Key, held *turn) {
	t.update(key, func(l *line) *job {
		if l.turn == held {
			l.turn = nil
		}
		return nil
	})
}

// update changes a key's line and submits the job that the change returns. If
// the turn is then free, it goes to the first who waits.
func (t *turns) update(key kv.Key, change func(*line) *job) {
	t.mu.Lock()
	l := t.lines[key]
	if l == nil {
		l = new(line)
		t.lines[key] = l
	}
	start := [2]*job{change(l)}
	if l.turn == nil && len(l.waiting) > 0 {
		start[1], l.waiting = l.waiting[0], l.waiting[1:]
		l.turn = &turn{client: start[1].request.Client, losing: start[1]}
	}
	for _, j := range start {
		if j != nil {
			l.running++
		}
	}
	if l.running == 0 && l.turn == nil {
		delete(t.lines, key)
	}
	t.mu.Unlock()
	for _, j := range start {
		if j != nil {
			t.submit(j)
		}
	}
}
