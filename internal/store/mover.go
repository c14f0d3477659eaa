package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

const (
	// intakeRate is the most bytes of rows that a shard copies in a second, from all its givers together.
	intakeRate = 96 << 20
	// A call carries up to pagesPerCall pages of rows, or about callBytes.
	pagesPerCall = 16
	callBytes    = 1 << 20
	// restartAfter is how long a move may fail before its copy is given up, so that its log does not fill the disk.
	restartAfter = 10 * time.Minute
)

// errOvertaken says that another server has gone on with a move, or that one of its shards is in another layout or generation.
var errOvertaken = errors.New("the move has been overtaken")

func (s *server) wakeMover() {
	sleep.Wake(s.giving)
}

// runMover hands slots to other shards whenever a batch has found some to
// give. All progress is in the shards, so whichever server serves next goes on.
func (s *server) runMover(ctx context.Context) {
	for m := (mover{server: s}); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.giving:
		}
		if err := m.run(ctx); err != nil && sleep.For(ctx, shard.TickEvery) && !errors.Is(err, errOvertaken) {
			s.log.Warn("moving slots failed, and will be tried again", "error", err)
		}
	}
}

// A mover takes a giver through the steps that package shard describes.
type mover struct {
	*server
	move       kv.Move
	taker      int
	smallPages bool
	heard      time.Time // when the move began, or the taker last took a page
}

func (m *mover) run(ctx context.Context) error {
	var (
		move    kv.Move
		shards  *kv.Map
		granted bool
	)
	err := m.change(ctx, func(b *shard.Batch) {
		if m.move.ID != 0 && time.Since(m.heard) > restartAfter {
			b.Restart(m.move)
		}
		move = b.BeginMove()
		shards, granted = b.Settings().Map, b.Granted(move) != nil
	})
	if err != nil || move.ID == 0 {
		return err
	}
	if move != m.move {
		m.move, m.taker, m.heard = move, shards.Owner(move.Span.From), time.Now()
	}
	if m.required.predate(move.Generation) {
		return errOvertaken // Its opening would put a majority that was given up in the generation.
	}
	m.peers.SetMap(shards)
	if !granted {
		if err := m.handOver(ctx); err != nil {
			return err
		}
	}
	if err := m.dropRows(ctx, func(v *shard.View) []kv.Span { return v.Granted(move) }); err != nil {
		return err
	}
	if err := m.changeByPages(ctx, (*shard.Batch).DropLog); err != nil {
		return err
	}
	return m.change(ctx, func(b *shard.Batch) { b.EndMove(move) })
}

// handOver returns nil once the taker owns the slots, and the giver knows it.
func (m *mover) handOver(ctx context.Context) error {
	if err := m.changeByPages(ctx, (*shard.Batch).DropLog); err != nil {
		return err
	}
	progress, err := m.send(ctx, shard.Opening(m.move))
	m.smallPages = progress.SmallPages
	// This follows the opening, from which a shard that is being added learns of the generation.
	err = cmp.Or(err, m.unbar(ctx))
	if err == nil && !progress.Granted && shard.Copying(progress.Cursor) {
		progress, err = m.copyRows(ctx, progress.Cursor)
	}
	for chase := new(shard.Chase); err == nil && !progress.Granted; {
		progress, err = m.catchUp(ctx, progress.Cursor, chase)
	}
	if err != nil {
		return err
	}
	return m.change(ctx, func(b *shard.Batch) { b.NoteGrant(m.move) })
}

// unbar asks the takers about the slots that a new generation has barred. One that is silent is asked again with the next span.
func (m *mover) unbar(ctx context.Context) error {
	var shards *kv.Map
	var takers []int
	if err := m.viewRecords(ctx, nil, func(v *shard.View) { shards, takers = v.Settings().Map, v.BarredFor() }); err != nil {
		return err
	}
	var asking errgroup.Group
	for _, i := range takers {
		asking.Go(func() error {
			taker := m.peers.Inspector(ctx)(shards.ID(i), shards.Shards[i])
			return m.change(ctx, func(b *shard.Batch) { b.Unbar(taker) })
		})
	}
	return asking.Wait()
}

// copyRows reads each page while the one before it is on its way.
func (m *mover) copyRows(ctx context.Context, cursor []byte) (progress kv.Progress, _ error) {
	page, _, err := m.readPage(ctx, cursor)
	for err == nil && shard.Copying(endOf(page)) {
		var sending errgroup.Group
		sent := page
		sending.Go(func() error {
			// The taker paces the pages by its own writes. The giver's may feel them more.
			next := time.Now().Add(m.written.governor.Stretch(time.Now(), copyTime(sent)))
			_, err := m.send(ctx, sent)
			sleep.For(ctx, time.Until(next))
			return err
		})
		page, _, err = m.readPage(ctx, endOf(sent))
		err = cmp.Or(sending.Wait(), err)
	}
	if err != nil {
		return progress, err
	}
	return m.send(ctx, page)
}

// catchUp sends a page of the log, and releases the slots if that ends the chase.
func (m *mover) catchUp(ctx context.Context, cursor []byte, chase *shard.Chase) (kv.Progress, error) {
	page, pagesLeft, err := m.readPage(ctx, cursor)
	if err != nil {
		return kv.Progress{}, err
	}
	progress, err := m.send(ctx, page)
	if err == nil && chase.Over(pagesLeft) && !page.Grant {
		err = m.change(ctx, func(b *shard.Batch) { b.Release(m.move, progress) })
	}
	return progress, err
}

func (m *mover) readPage(ctx context.Context, cursor []byte) (page kv.Transfer, pagesLeft int, err error) {
	err = m.viewRecords(ctx, nil, func(v *shard.View) {
		if v.Move() != m.move || v.Granted(m.move) != nil {
			return
		}
		page, pagesLeft = v.Transfer(cursor, m.smallPages)
		for size := len(page.Rows); shard.Copying(endOf(page)) && size < callBytes && len(page.Following) < pagesPerCall-1; {
			next, _ := v.Transfer(endOf(page), m.smallPages)
			page.Following, size = append(page.Following, next), size+len(next.Rows)
		}
	})
	if err == nil && page.Move != m.move {
		err = errOvertaken
	}
	return page, pagesLeft, err
}

// copyTime returns how long a page and those that follow it take at full speed.
func copyTime(page kv.Transfer) time.Duration {
	size := len(page.Rows)
	for _, p := range page.Following {
		size += len(p.Rows)
	}
	return time.Duration(size) * time.Second / intakeRate
}

// endOf returns the cursor after a page and those that follow it.
func endOf(page kv.Transfer) []byte {
	if n := len(page.Following); n > 0 {
		return page.Following[n-1].To
	}
	return page.To
}

func (m *mover) send(ctx context.Context, page kv.Transfer) (kv.Progress, error) {
	page.Usual = m.written.governor.Usual()
	progress, err := m.peers.Transfer(ctx, m.taker, page)
	switch {
	case err != nil:
		return progress, err
	case progress.Status == kv.Full:
		return progress, kv.ErrFull
	case progress.Taken:
		m.heard = time.Now()
	case progress.Status != kv.OK, !progress.Granted && len(page.From) > 0:
		return progress, errOvertaken
	}
	return progress, nil
}

// take serves kv.OpTransfer.
func (s *server) take(ctx context.Context, page kv.Transfer) (progress kv.Progress, err error) {
	s.peers.Witness(page.Instant)
	s.written.governor.Assume(page.Usual)
	defer func() { progress.Instant, progress.SmallPages = s.seen.Instant(), s.commitsOneByOne() }()
	var rejected error
	if len(page.From) == 0 {
		err = s.change(ctx, func(b *shard.Batch) { progress, rejected = b.Expect(page.Move) })
		if err = cmp.Or(err, rejected); err != nil || progress.Status != kv.OK || progress.Granted || len(progress.Cursor) > 0 {
			return progress, err
		}
		if err := s.dropRows(ctx, func(v *shard.View) []kv.Span { return v.Unopened(page.Move) }); err != nil {
			return progress, refusal(err)
		}
	}
	var pieces []piece
	for _, p := range append([]kv.Transfer{page}, page.Following...) {
		next := piece{change: func(b *shard.Batch) {
			if rejected == nil && progress.Status == kv.OK {
				progress, rejected = b.Take(p)
			}
		}}
		if shard.Copying(p.From) && p.Released == 0 {
			next.rest = time.Duration(len(p.Rows)) * time.Second / intakeRate
		}
		pieces = append(pieces, next)
	}
	err = s.changeInPieces(ctx, s.intakeTurn, pieces)
	return progress, cmp.Or(err, rejected)
}

// dropRows drops every row in some slots. It stops if they are no longer the ones to drop.
func (s *server) dropRows(ctx context.Context, unwanted func(*shard.View) []kv.Span) error {
	var spans []kv.Span
	if err := s.viewRecords(ctx, nil, func(v *shard.View) { spans = unwanted(v) }); err != nil || len(spans) == 0 {
		return cmp.Or(err, errOvertaken)
	}
	var overtaken error
	still := func(v *shard.View) bool {
		if !slices.Equal(unwanted(v), spans) {
			overtaken = errOvertaken
		}
		return overtaken == nil
	}
	for _, span := range spans {
		for from, to := "", ""; ; {
			err := s.viewRecords(ctx, nil, func(v *shard.View) {
				if still(v) {
					from, to = v.NextRows(span, to)
				}
			})
			for err == nil && overtaken == nil && from != "" {
				err = s.change(ctx, func(b *shard.Batch) {
					if still(b.View) {
						from = b.DropRows(span, from, to)
					}
				})
			}
			if err = cmp.Or(err, overtaken); err != nil {
				return err
			}
			if to == "" {
				break
			}
		}
	}
	return nil
}
