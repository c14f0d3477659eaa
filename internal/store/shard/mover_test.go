package shard

import (
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// A mover takes one step of a move at each call, as a server does, and may be dropped at any.
type mover struct {
	from   *table
	shards []*table
	next   func()
	sent   []kv.Transfer
	chase  Chase
}

func (tb *table) dropAll(spans []kv.Span) {
	for _, span := range spans {
		for from, to := NewView(tb, nil).NextRows(span, ""); from != ""; from, to = NewView(tb, nil).NextRows(span, to) {
			tb.run(func(b *Batch) { b.DropRows(span, from, to) })
		}
	}
}

func (tb *table) take(page kv.Transfer) (progress kv.Progress) {
	var err error
	if len(page.From) == 0 {
		tb.run(func(b *Batch) { _, err = b.Expect(page.Move) })
		tb.dropAll(NewView(tb, nil).Unopened(page.Move))
	}
	tb.run(func(b *Batch) { progress, err = b.Take(page) })
	tb.check(err)
	return progress
}

func (m *mover) advance() {
	step := m.next
	if m.next = nil; step == nil {
		step = m.begin
	}
	step()
}

// finishOne goes on to the end of a move, while time passes.
func (m *mover) finishOne() {
	for m.advance(); m.next != nil; m.advance() {
		for _, tb := range m.shards {
			tb.reading.Time += 5 * time.Millisecond
		}
	}
}

func (m *mover) begin() {
	var move kv.Move
	m.from.run(func(b *Batch) { move = b.BeginMove() })
	if NewView(m.from, nil).Granted(move) != nil {
		m.next = func() { m.discard(move) }
	} else if move.ID != 0 {
		m.next = func() { m.send(Opening(move), false) }
	}
}

func (m *mover) send(page kv.Transfer, caughtUp bool) {
	m.sent = append(m.sent, page)
	move := page.Move
	taker := m.shards[NewView(m.from, nil).Settings().Map.Owner(move.Span.From)]
	progress := taker.take(page)
	if len(page.From) == 0 && NewView(m.from, nil).BarredFor() != nil {
		m.from.run(func(b *Batch) { b.Unbar(NewView(taker, nil).Inspect()) })
	}
	switch {
	case progress.Granted:
		m.next = func() { m.from.run(func(b *Batch) { b.NoteGrant(move) }); m.next = func() { m.discard(move) } }
	case progress.Status != kv.OK, !progress.Taken && len(page.From) > 0:
	case caughtUp && !page.Grant:
		m.next = func() {
			m.from.run(func(b *Batch) { b.Release(move, progress) })
			m.next = func() { m.read(move, progress.Cursor) }
		}
	default:
		m.next = func() { m.read(move, progress.Cursor) }
	}
}

func (m *mover) read(move kv.Move, cursor []byte) {
	if v := NewView(m.from, nil); v.Move() == move && v.Granted(move) == nil {
		page, pagesLeft := v.Transfer(cursor, false)
		m.from.check(v.Err())
		m.next = func() { m.send(page, m.chase.Over(pagesLeft)) }
	}
}

func (m *mover) discard(move kv.Move) {
	m.from.dropAll(NewView(m.from, nil).Granted(move))
	m.next = func() {
		m.from.run(func(b *Batch) { b.DropLog("") })
		m.from.run(func(b *Batch) { b.EndMove(move) })
	}
}
