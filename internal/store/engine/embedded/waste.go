package embedded

import (
	"sync"
	"time"
)

// A range passes each deleted row again, until a compaction has dropped it. Only writes bring one about, so a quiet shard needs asking.

const (
	// A range counts as wasteful once it has passed leastPassed rows that it did not return.
	leastPassed = 2_000
	// A compaction costs about as much as passing mostPassed rows. One is asked for once wasteful ranges pass so many in wastePeriod.
	mostPassed  = 500_000
	wastePeriod = 5 * time.Second
)

// waste counts what wasteful ranges have passed. From and to are those of the worst.
type waste struct {
	passed, worst int
	from, to      string
}

func (w *waste) add(from, to string, passed int) {
	if passed >= leastPassed {
		w.join(waste{passed, passed, from, to})
	}
}

func (w *waste) join(more waste) {
	if w.passed += more.passed; more.worst > w.worst {
		w.from, w.to, w.worst = more.from, more.to, more.worst
	}
}

type recentWaste struct {
	mu    sync.Mutex
	since time.Time
	waste
}

func (e *Engine) noteWaste(more waste) {
	if more.passed == 0 {
		return
	}
	w := &e.wasted
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.since) > wastePeriod || w.passed >= mostPassed {
		w.since, w.waste = time.Now(), waste{}
	}
	if w.join(more); w.passed >= mostPassed {
		e.group.CompactSoon([]byte(w.from), []byte(w.to))
	}
}
