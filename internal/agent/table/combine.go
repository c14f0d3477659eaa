package table

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A writer carries a batch of one key's updates. In each attempt it runs their edits,
// in order, on the record that it expects its write to meet, and makes one
// conditional write. A write that wins proves the expectation, so all the edits take
// effect at that instant. One that loses returns a better record to start from.
//
// A caller that can start at once is its own writer, for as long as it is alone. A
// write for several callers is made by a goroutine, under no caller's context.

const (
	// maxWaiting bounds the updates that wait for one key.
	maxWaiting = 1 << 14
	// attemptTimeout bounds a store operation made for several callers.
	attemptTimeout = 10 * time.Second
)

var errBusyKey = outcome.Refused("%d updates are already waiting for this key", maxWaiting)

type writer struct {
	*pipeline
	// work is the kv.Write.Work of its latest write.
	work  time.Duration
	batch []*update
	// found is the value of the last record that the store gave this writer.
	found []byte

	// The rest is guarded by session.mu.
	size int // of the batch
	// from and to are the values before and after its latest write.
	from, to []byte
	// followable is set while it has a write in flight that another may follow.
	followable bool
	// lost is set if its last write lost, and inTurn if it now writes on the record that
	// beat it. The store keeps the key for such a write, so it is nearly sure to win.
	lost, inTurn bool
}

// update applies edit to the record of key atomically, and returns its error.
func (o operation) update(ctx context.Context, key kv.Key, always bool, edit edit) error {
	if txn.InBody() { // The goroutine may run other callers' edits, which are no part of its transaction.
		defer goroutine.CurrentLabels().Restore()
		txn.SuspendBody()
	}
	err := o.submit(key, &update{ctx: ctx, edit: edit, always: always, origin: o.Origin})
	if p, ok := errors.AsType[*panicked](err); ok {
		panic(p)
	}
	return err
}

func (s *Session) submit(key kv.Key, u *update) error {
	id := pipelineKey{key, s.authorOf(u.ctx)}
	s.mu.Lock()
	p := s.pipelines[id]
	if p == nil {
		p = s.newPipeline(id)
	}
	if len(p.waiting) >= maxWaiting {
		s.mu.Unlock()
		return errBusyKey
	}
	defer u.noteQueued(p, time.Now(), p.edited.Load())
	p.waiting = append(p.waiting, u)
	w := p.start()
	if w == nil || len(w.batch) > 1 {
		u.done = make(chan struct{})
	}
	s.mu.Unlock()
	if u.done != nil {
		if w != nil {
			go w.run()
		}
		return u.wait()
	}

	for {
		if w.attempt(u.ctx); !w.gather() {
			return u.err
		}
		if u.ended {
			go w.run()
			return u.err
		}
		if len(w.batch) > 1 {
			u.done = make(chan struct{})
			go w.run()
			return u.wait()
		}
	}
}

func (w *writer) run() {
	for more := true; more; more = w.gather() {
		ctx, cancel := context.WithTimeout(w.session.ctx, attemptTimeout)
		w.attempt(ctx)
		cancel()
	}
}

// attempt makes at most one store operation, and leaves in the batch the updates
// that need another.
func (w *writer) attempt(ctx context.Context) {
	w.editing.Lock()
	base := w.tip()
	value, changed := w.runEdits(base.Value)
	var follower *writer
	if changed {
		follower = w.extend(base.Value, value)
	}
	w.editing.Unlock()
	if follower != nil {
		go follower.run()
	}
	if changed {
		w.write(ctx, base, value)
	} else {
		w.read(ctx, base.Value)
	}
}

func (w *writer) write(ctx context.Context, base kv.Record, value []byte) {
	if base.Revision == 0 && base.Value != nil {
		base = kv.InFlight(base.Value)
	}
	record, won, err := w.session.swap(ctx, w.author, kv.Write{
		Key: w.key, If: base.Revision, Value: value, Delete: value == nil, Queue: true, Guess: true, Work: w.work,
	})
	switch {
	case won:
		w.confirm(record)
		w.endAll(nil)
	case err == nil:
		w.learn(record, true)
	case errors.Is(err, outcome.ErrUnknown):
		w.endIf(func(u *update) bool { return u.changed }, err) // the others wrote nothing, and can run again
		w.correct(nil, false)
	default:
		w.endAll(err)
		w.correct(nil, false)
	}
}

// read checks the value on which the edits changed nothing, unless the store has
// shown it since their callers arrived.
func (w *writer) read(ctx context.Context, value []byte) {
	if sameValue(value, w.found) {
		w.endIf(func(u *update) bool { return u.seen }, nil)
	}
	if len(w.batch) == 0 {
		return
	}
	record, err := w.session.get(ctx, w.key)
	if err != nil || sameValue(record.Value, value) {
		w.endAll(err)
	}
	if err == nil {
		w.learn(record, false)
	}
}

func (w *writer) learn(record kv.Record, lost bool) {
	w.correct(&record, lost)
	w.found = record.Value
	for _, u := range w.batch {
		u.seen = !record.Guessed()
	}
}

// runEdits returns what the batch makes of value, and whether any edit changed it.
func (w *writer) runEdits(value []byte) (_ []byte, changed bool) {
	kept := w.batch[:0]
	for _, u := range w.batch {
		if err := w.session.admit(u.ctx, true); err != nil {
			u.end(err)
		} else if next, live := u.run(w.pipeline, value); live {
			value, changed, kept = next, changed || u.changed, append(kept, u)
		}
	}
	w.batch = kept
	return value, changed
}

func (w *writer) endAll(err error) { w.endIf(func(*update) bool { return true }, err) }

func (w *writer) endIf(matches func(*update) bool, err error) {
	w.batch = slices.DeleteFunc(w.batch, func(u *update) bool {
		if !matches(u) {
			return false
		}
		u.end(err)
		return true
	})
}
