package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

var errDoubt = outcome.Refused("the shard has restarted, and waits for the managers to check that it lacks no write; see `placewell status`")

// doubts says whether a server may trust the rows of an engine.Reading.Era; see kv.Verdict.
type doubts struct {
	// settled is the last era that it could trust, or 0 if there has been none since it started.
	settled atomic.Uint64
	// trustedTerm is the last term in which an embedded shard's replica followed a leader, and found its era settled.
	trustedTerm atomic.Uint64
	// sure is set once it has trusted rows of its present shard; see kv.RollAnswer.
	sure atomic.Bool

	mu sync.Mutex
	// own is its doubt of era, which it first raised at since.
	own   kv.Doubt
	era   uint64
	since time.Time
	// It ends once it has had a verdict, and the shard's servers have had their time to say what they have told clients.
	judged, heard bool
	// raised is for the managers' next call. It may be another server's, and so may verdict.
	raised  kv.Appeal
	verdict *kv.Verdict
}

// raise asks the managers about the era of some rows, which the server read in a term or on PostgreSQL. It must be repeated until that is settled.
func (d *doubts) raise(v *shard.View, term uint64) kv.Appeal {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.era != v.Era() {
		d.own, d.era, d.since = kv.Doubt(rand.Uint64()|1), v.Era(), time.Now()
		d.judged, d.heard = false, false
	}
	d.raised = kv.Appeal{Doubt: d.own, Waited: time.Since(d.since), Term: term}
	if v.Unrecorded() {
		d.raised.Unrecorded = v.Database()
	}
	return d.raised
}

// relay raises the doubt of a server that the managers may not reach, and returns their last verdict.
//
// A replica that trusts the asker's term needs no managers. Every member votes in a ballot, which begins another era.
// So there has been none since this replica was sure of the rows, and the term's leader has every commit of those before it.
func (d *doubts) relay(other kv.Appeal) *kv.Verdict {
	if other.Term != 0 && other.Term == d.trustedTerm.Load() {
		return &kv.Verdict{Doubt: other.Doubt}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.raised.Doubt == 0 {
		d.raised = other
	}
	return d.verdict
}

func (d *doubts) takeRaised() (raised kv.Appeal) {
	d.mu.Lock()
	defer d.mu.Unlock()
	raised, d.raised = d.raised, kv.Appeal{}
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
		d.judged = true
		d.settle()
	}
}

// serversHeard notes that the testimony of the shard's servers has been taken, since a doubt was raised.
func (d *doubts) serversHeard(doubt kv.Doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if doubt == d.own && d.era != 0 {
		d.heard = true
		d.settle()
	}
}

// settle is called with mu held.
func (d *doubts) settle() {
	if d.judged && d.heard {
		d.settled.Store(d.era)
		d.era = 0
	}
}
