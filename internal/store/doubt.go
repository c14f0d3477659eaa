package store

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

var errDoubt = outcome.Refused("the shard has restarted, and waits until every machine has shown that it lacks no write; see `placewell status`")

// doubts says whether a server may trust the rows of an engine.Reading.Era; see kv.Verdict.
type doubts struct {
	// settled is the last era that it could trust, or 0 if there has been none since it started.
	settled atomic.Uint64
	// sure is set once it has trusted rows of its present shard; see kv.RollAnswer.
	sure atomic.Bool

	mu sync.Mutex
	// own is its doubt of era.
	own kv.Doubt
	era uint64
	// raised is for the managers' next call. It may be another server's, and so may verdict.
	raised  kv.Doubt
	verdict *kv.Verdict
}

// raise asks the managers about an era. It must be repeated until that is settled.
func (d *doubts) raise(era uint64) kv.Doubt {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.era != era {
		d.own, d.era = kv.Doubt(rand.Uint64()|1), era
	}
	d.raised = d.own
	return d.own
}

// relay raises the doubt of a server that the managers may not reach, and returns their last verdict.
func (d *doubts) relay(other kv.Doubt) *kv.Verdict {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.raised = cmp.Or(d.raised, other)
	return d.verdict
}

func (d *doubts) takeRaised() (raised kv.Doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	raised, d.raised = d.raised, 0
	return raised
}

// accept takes a verdict, which may be nil.
func (h *history) accept(verdict *kv.Verdict) {
	d := &h.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case verdict == nil:
	case verdict.Doubt != d.own:
		d.verdict = verdict
	case d.era != 0:
		h.hearing.take(kv.Testimony{Commits: verdict.Commits}) // Whoever finds the era settled must find these too.
		d.settled.Store(d.era)
		d.era = 0
	}
}
