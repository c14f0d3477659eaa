// Package testimony lets the leading manager ask every node, and each node its processes, which commits of the
// store they have been told of; see kv.Verdict. The connections run the other way, so each witness polls for its questions.
package testimony

import (
	"context"
	"sync"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Op answers the last question, if there was one, and waits for the next. A question is the time on its asker's clock.
var Op = rpc.Op[Answer, clock.Time](200)

// opLeave gives a node what one of its processes knows, before that exits.
var opLeave = rpc.Op[kv.Testimonies, struct{}](201)

// An Answer is what a witness knew at some time after a question.
type Answer struct {
	Question clock.Time
	Commits  kv.Testimonies `cbor:",omitempty"`
}

// Give answers the questions that come over conn, until that fails or ctx ends.
func Give(ctx context.Context, conn *rpc.Conn, collect func(context.Context) (kv.Testimonies, error)) {
	var answer Answer
	for err := error(nil); err == nil; {
		if answer.Question, err = Op.Call(ctx, conn, answer); err == nil {
			answer.Commits, err = collect(ctx)
		}
	}
}

// Leave has a node speak for a process that is stopping. Otherwise a machine that returns could end its witnesses before they are asked.
func Leave(node *rpc.Conn, known kv.Testimonies) {
	_, _ = opLeave.Call(context.Background(), node, known) // It fails only if the node has gone.
}

// A Witness is the asker's side of one node or process.
type Witness struct {
	changed sleep.Bell

	mu       sync.Mutex
	question clock.Time
	latest   Answer
	gone     bool
}

// Serve serves Op.
func (w *Witness) Serve(ctx context.Context, answer Answer) (question clock.Time, _ error) {
	w.change(func() {
		if answer.Question > w.latest.Question {
			w.latest = answer
		}
	})
	err := w.await(ctx, func() bool {
		question = w.question
		return question > w.latest.Question
	})
	return question, err
}

// Since returns what the witness knew at some time after the given one. If it has yet to say, it is asked.
func (w *Witness) Since(question clock.Time) (_ kv.Testimonies, heard bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if question > w.question {
		w.question = question
		w.changed.Ring()
	}
	return w.latest.Commits, w.latest.Question >= question
}

func (w *Witness) change(edit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	edit()
	w.changed.Ring()
}

// await calls holds with mu held.
func (w *Witness) await(ctx context.Context, holds func() bool) error {
	for ctx.Err() == nil {
		w.mu.Lock()
		changed, done := w.changed.Next(), holds()
		w.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return outcome.Refused("%w", ctx.Err())
}

// A Panel is the witnesses for which a node speaks.
type Panel struct {
	witnesses sync.Map

	mu sync.Mutex
	// left has each shard's latest commit that a process has given to Leave.
	left map[kv.ShardID]kv.Mark
}

func (p *Panel) inherit(_ context.Context, known kv.Testimonies) (none struct{}, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.left == nil {
		p.left = map[kv.ShardID]kv.Mark{}
	}
	for shard, testimony := range known {
		for _, commit := range testimony.Commits {
			if commit.After(p.left[shard]) {
				p.left[shard] = commit
			}
		}
	}
	return none, nil
}

// Seat offers Op to a process, until the result is called. One that never asks for a question is no witness.
// Nor is one that is excused when the question comes.
func (p *Panel) Seat(mux *rpc.Mux, excused func() bool) (dismiss func()) {
	w := new(Witness)
	opLeave.Handle(mux, p.inherit)
	Op.Handle(mux, func(ctx context.Context, answer Answer) (clock.Time, error) {
		w.change(func() {
			if !w.gone {
				p.witnesses.Store(w, excused)
			}
		})
		return w.Serve(ctx, answer)
	})
	return func() {
		w.change(func() { w.gone = true })
		p.witnesses.Delete(w)
	}
}

// Hear adds what every witness knows now. It waits for each that has not been dismissed.
func (p *Panel) Hear(ctx context.Context, all kv.Testimonies) error {
	question := clock.Now()
	var asked []*Witness
	for key, excused := range p.witnesses.Range {
		if w := key.(*Witness); !excused.(func() bool)() {
			asked = append(asked, w)
			w.Since(question)
		}
	}
	for _, w := range asked {
		if err := w.await(ctx, func() bool { return w.gone || w.latest.Question >= question }); err != nil {
			return err
		}
		told, _ := w.Since(question)
		for _, testimony := range told {
			all.Add(testimony.Commits...)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, commit := range p.left {
		all.Add(commit)
	}
	return nil
}
