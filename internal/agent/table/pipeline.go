package table

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// A key's writes are pipelined: a writer runs its edits on the value of the last
// write that is in flight, and writes on the condition that the record has that value.
//
// Safety does not depend on anything in this file. An edit is a function of the
// value alone, each update is in at most one write that can still win, and a write
// wins only over the value that it was made from. So writes may be reordered, lost
// or answered in any order. The pipeline only decides which value to try, and when.

const (
	// A hot key has about pipelineDepth writes in flight, and never over maxWriters.
	pipelineDepth = 4
	maxWriters    = 2 * pipelineDepth
	// maxPipelined is the size of the largest value that a write follows at once.
	// Each write carries the whole record, so larger ones gain more by being combined.
	maxPipelined = 16 << 10
	// batchTime is about the longest for which a batch's edits run. Its callers are answered together, so
	// without a bound an overload makes each batch longer than the last, until all of them time out.
	batchTime = 100 * time.Millisecond
	// calmAfter is how many writes must win in a row to show that a rival has gone.
	calmAfter = 4
)

// A pipelineKey keeps each author's updates apart, since the store may refuse one author alone.
type pipelineKey struct {
	key    kv.Key
	author Author
}

// A pipeline exists while a key is being updated.
type pipeline struct {
	session *Session
	pipelineKey
	// editing is held from reading the tip until a write extends it, and to correct the tip.
	editing sync.Mutex
	// runs counts the runs of edits, and edited adds up their nanoseconds.
	runs, edited atomic.Int64

	// The rest is guarded by session.mu.
	waiting []*update
	writers []*writer
	// chain holds the writers whose writes are expected to win, each over the one
	// before it. While it is empty, record is believed to be stored.
	chain  []*writer
	record kv.Record
	// contention is above zero from a lost write until calmAfter have won at their first try.
	contention int

	// Most pipelines carry one update, and room is all the memory that it needs.
	room struct {
		writer         writer
		waiting        [1]*update
		writers, chain [1]*writer
	}
}

// newPipeline is called with s.mu held.
func (s *Session) newPipeline(id pipelineKey) *pipeline {
	p := &pipeline{session: s, pipelineKey: id, record: s.cache.get(id.key), contention: s.cache.contention[id.key]}
	p.waiting, p.writers, p.chain = p.room.waiting[:0], p.room.writers[:0], p.room.chain[:0]
	s.pipelines[id] = p
	return p
}

// mayStart reports whether the waiting updates should get a writer now.
//
// They do once they exceed a share of those in flight, which spreads a hot key's writes
// evenly over a commit without a timer. A contended key has one write out of turn at a time,
// since a rival would make them all lose, and each would then need a turn of its own.
func (p *pipeline) mayStart() bool {
	inFlight := 0
	for _, w := range p.writers {
		if !w.followable || p.contention > 0 && !w.inTurn {
			return false
		}
		inFlight += w.size
	}
	return len(p.writers) < maxWriters && len(p.waiting)*pipelineDepth > inFlight
}

// start returns a new writer for the waiting updates, or nil if they must wait.
func (p *pipeline) start() *writer {
	if !p.mayStart() {
		return nil
	}
	w := &p.room.writer
	if w.pipeline != nil {
		w = new(writer)
	}
	w.pipeline = p
	p.writers = append(p.writers, w)
	w.takeWaiting()
	return w
}

// largestBatch is at least 2, so a new writer has a batch of one only if nobody else waits.
func (p *pipeline) largestBatch() int {
	return min(2+int(batchTime/max(p.meanEdit(), 1)), maxWaiting)
}

func (p *pipeline) meanEdit() time.Duration {
	return time.Duration(p.edited.Load() / max(p.runs.Load(), 1))
}

// workAhead returns how long the edits will run if the write of w loses, in whole milliseconds. The caller holds session.mu.
func (w *writer) workAhead() time.Duration {
	edits := min(len(w.batch)+len(w.waiting), w.largestBatch())
	return (time.Duration(edits) * w.meanEdit()).Truncate(time.Millisecond)
}

func (w *writer) takeWaiting() {
	taken := min(len(w.waiting), max(w.largestBatch()-len(w.batch), 0))
	if len(w.batch) == 0 {
		w.batch = w.waiting[:taken:taken]
	} else {
		w.batch = append(w.batch, w.waiting[:taken]...)
	}
	w.waiting, w.size, w.followable = w.waiting[taken:], len(w.batch), false
}

// gather prepares w for another attempt, and reports false if it should end instead.
func (w *writer) gather() bool {
	s := w.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(w.batch) == 0 {
		w.lost = false
		w.writers = slices.DeleteFunc(w.writers, func(other *writer) bool { return other == w })
		if !w.mayStart() {
			if len(w.writers) == 0 {
				delete(s.pipelines, w.pipelineKey)
				s.cache.keepContention(w.key, w.contention)
			}
			return false
		}
		w.writers = append(w.writers, w)
	}
	w.takeWaiting()
	return true
}

// tip returns the record that the next write should replace. It has no revision
// if it is the value of a write in flight.
func (p *pipeline) tip() kv.Record {
	p.session.mu.Lock()
	defer p.session.mu.Unlock()
	if len(p.chain) == 0 {
		return p.record
	}
	return kv.Record{Value: p.chain[len(p.chain)-1].to}
}

// extend makes the write that w is about to send the tip. It returns the writer
// that follows it, if one may start.
func (w *writer) extend(from, to []byte) *writer {
	w.session.mu.Lock()
	defer w.session.mu.Unlock()
	w.from, w.to, w.followable = from, to, len(to) <= maxPipelined
	w.inTurn = w.lost && len(w.chain) == 0
	w.work = w.workAhead()
	w.chain = append(w.chain, w)
	return w.start()
}

// confirm notes that the write of w has won, and so that those before it have been decided.
func (w *writer) confirm(record kv.Record) {
	w.session.mu.Lock()
	defer w.session.mu.Unlock()
	if !w.lost && w.contention > 0 {
		w.contention--
	}
	if at := slices.Index(w.chain, w); at >= 0 {
		w.chain, w.record = slices.Delete(w.chain, 0, at+1), record
	}
}

// correct notes any other end of a store operation, and the record that it found,
// if any. The writes that follow a failed one are expected to lose. Those that can
// still follow from what was found stay in the chain.
func (w *writer) correct(found *kv.Record, lost bool) {
	w.editing.Lock()
	defer w.editing.Unlock()
	w.session.mu.Lock()
	defer w.session.mu.Unlock()
	w.followable, w.lost = false, lost
	if at := slices.Index(w.chain, w); at >= 0 {
		w.chain = w.chain[:at]
	}
	if found == nil {
		return
	}
	w.record = *found
	for len(w.chain) > 0 && !sameValue(w.chain[0].from, found.Value) {
		w.chain = w.chain[1:]
	}
	if lost && len(w.chain) == 0 { // otherwise it has only overtaken the write before it
		w.contention = calmAfter
	}
}

// sameValue tells an absent record, which is nil, from an empty one.
func sameValue(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }
