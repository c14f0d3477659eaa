package task

import (
	"context"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// A kind of task that has nothing due is not polled. Its runner notes the kind's stamp, which the shard changes with
// each task that it stores, and when the next task is due. One read gives the stamps of all kinds, and a process's
// runners take their turns together, so that they share that read.

// stampsLast is how long a read of the stamps is shared.
const stampsLast = pollEvery / 4

// A Watch is shared by the runners of one process. The zero value is ready.
type Watch struct {
	once sync.Once
	// origin is where the turns are counted from. It is random, so that those of other processes lie between them.
	origin time.Time
	seed   maphash.Seed

	mu sync.Mutex
	// reads has the latest at each probe.
	reads map[int]*stampsRead
}

type stampsRead struct {
	began time.Time
	// done is closed once stamps is set. It is no mutex, since a simulation's clock stands still while one is awaited.
	done   chan struct{}
	stamps kv.QueueStamps
}

// nextTurn returns the number of the next turn, if they have the given length, and the time until it. If other processes share the
// tasks, each turn comes late by up to half that, at random. Otherwise one whose turns came just after another's would find none.
func (w *Watch) nextTurn(length time.Duration, shared bool) (turn int, wait time.Duration) {
	w.once.Do(func() { w.origin, w.seed = time.Now().Add(-rand.N(1000*time.Hour)), maphash.MakeSeed() })
	passed := time.Since(w.origin)
	for turn = int(passed / length); ; turn++ {
		wait = time.Duration(turn)*length - passed
		if shared {
			wait += time.Duration(maphash.Comparable(w.seed, turn) % uint64(length/2))
		}
		if wait > 0 {
			return turn, wait
		}
	}
}

// stamp returns that of a space at the shard which holds probe, or "" if that is not known.
func (w *Watch) stamp(ctx context.Context, store kv.Store, probe int, space string) string {
	read, isNew := w.latest(probe)
	if isNew {
		read.stamps, _ = kv.ReadQueueStamps(ctx, store, probe) // The poll that follows a failure reports its own.
		close(read.done)
	}
	select {
	case <-read.done:
		return read.stamps.Of(space)
	case <-ctx.Done():
		return ""
	}
}

// latest returns the read to share at a probe. If it is new, the caller must make it.
func (w *Watch) latest(probe int) (read *stampsRead, isNew bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if read = w.reads[probe]; read != nil && time.Since(read.began) <= stampsLast {
		return read, false
	}
	if w.reads == nil {
		w.reads = map[int]*stampsRead{}
	}
	read = &stampsRead{began: time.Now(), done: make(chan struct{})}
	w.reads[probe] = read
	return read, true
}

// A lull is what a runner knows of one shard and state, after a poll that found nothing due.
type lull struct {
	// stamp was read before that poll. For as long as it stands, no task is due before until.
	stamp string
	until kv.Instant
}

// dueHeads is queue.Heads for the tasks that are due now. It asks for nothing during a lull.
func (r *Runner) dueHeads(ctx context.Context, probe int, state queue.State) (page queue.Page, err error) {
	key, now := [2]int{probe, int(state)}, kv.InstantOf(r.Driver.Clock().Now())
	next, last := lull{}, now
	// A test's driver needs each poll that it asks for.
	if known, lulled := r.lulls.LoadAndDelete(key); lulled && r.Driver == nil {
		if next.stamp = r.Watch.stamp(ctx, r.Store, probe, r.space()); next.stamp != "" && next.stamp == known.(lull).stamp {
			if now < known.(lull).until {
				r.lulls.Store(key, known)
				return page, nil
			}
			// Only a kind that stands still looks ahead, which takes a shard past the rows of attempts that have ended.
			next.until, last = math.MaxInt64, math.MaxInt64
		}
	}
	if page, err = queue.Heads(ctx, r.Store, r.space(), probe, state, last); err != nil {
		return page, err
	}
	due := page.Tasks[:0]
	for _, head := range page.Tasks {
		if next.until = min(next.until, head.Time); head.Time <= now {
			due = append(due, head)
		}
	}
	if page.Tasks = due; len(due) == 0 {
		r.lulls.Store(key, next)
	}
	return page, nil
}
