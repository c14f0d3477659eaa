package store

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// freezeTarget is how long a move should keep a key waiting. The number of slots
// in each step is adjusted to it.
const freezeTarget = 50 * time.Millisecond

func (s *server) wakeMover() {
	sleep.Wake(s.giving)
}

// runMover hands slots to the newest shard whenever a batch has found some to
// give. All progress is in the shards, so whichever server serves next goes on.
func (s *server) runMover(ctx context.Context) {
	for steps := (stride{width: 16}); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.giving:
		}
		if frozen, err := s.moveStep(ctx, steps.width); err != nil {
			s.log.Warn("moving slots failed, and will be tried again", "error", err)
			sleep.For(ctx, shard.TickEvery)
		} else {
			steps.adjust(frozen)
		}
	}
}

// A freeze is how long a step kept its slots waiting.
type freeze struct {
	// probe is the time of a load with no records, and copying that of all the spaces.
	probe, copying time.Duration
	spaces         int
	// empty has the time of each space that had no record to move.
	empty []time.Duration
}

// A stride chooses the number of slots in each step.
type stride struct {
	width int
	// emptyRead is the mean time that it has lately taken to find nothing in a space.
	// Reads wait their turn, so on a fast disk that is far above the time of a probe.
	emptyRead time.Duration
}

// adjust narrows the steps only for the time that grows with their records. Each space costs
// a read and a load however narrow the step is.
func (s *stride) adjust(frozen freeze) {
	for _, took := range frozen.empty {
		s.emptyRead += (took - s.emptyRead) / 8
	}
	switch fixed := max(frozen.probe, s.emptyRead) * time.Duration(2*frozen.spaces); {
	case frozen.copying < max(freezeTarget/2, fixed):
		s.width = min(2*s.width, kv.Slots/16)
	case frozen.copying > max(freezeTarget, 2*fixed):
		s.width = max(s.width/2, 1)
	}
}

// moveStep takes some slots through the steps described in package shard.
func (s *server) moveStep(ctx context.Context, width int) (frozen freeze, err error) {
	// Slots are released only while their new shard answers, and has room.
	var settings kv.Settings
	var begun bool
	if err := s.viewRecords(ctx, nil, func(v *shard.View) { settings, begun = v.Settings(), v.Leaving() }); err != nil {
		return frozen, err
	}
	if settings.Map == nil {
		return frozen, errStepOvertaken
	}
	s.peers.SetMap(settings.Map)
	start, newest := time.Now(), len(settings.Map.Shards)-1
	if err := s.peers.Load(ctx, newest, kv.Load{Generation: settings.Generation}); err != nil && (!begun || !errors.Is(err, kv.ErrFull)) {
		return frozen, err
	}
	frozen.probe = time.Since(start)

	var grant kv.Load
	err = s.change(ctx, func(b *shard.Batch) { grant, settings = b.Release(width), b.Settings() })
	if err != nil || grant.Grant == (kv.Span{}) {
		return frozen, err
	}
	if len(settings.Map.Shards)-1 != newest {
		return frozen, errStepOvertaken
	}
	current := step{server: s, span: grant.Grant, generation: grant.Generation, taker: newest}
	if err := current.view(ctx, func(v *shard.View) { current.spaces = v.Spaces() }); err != nil {
		return frozen, err
	}
	if err := current.offer(ctx, grant, &frozen); err != nil {
		return frozen, err
	}
	return frozen, current.discard(ctx)
}

var errStepOvertaken = errors.New("the shard's rows have changed under a step of the move")

// A step is the move of the slots that a shard released in one generation. It reads and deletes nothing in another.
type step struct {
	server     *server
	span       kv.Span
	generation uint64
	taker      int
	spaces     []string
}

func (s step) view(ctx context.Context, read func(*shard.View)) error {
	var leaving bool
	err := s.server.viewRecords(ctx, nil, func(v *shard.View) {
		read(v)
		leaving = v.StillLeaving(s.span, s.generation)
	})
	if err == nil && !leaving {
		return errStepOvertaken
	}
	return err
}

// offer returns nil once the new shard has taken each slot of the grant, now or before.
func (s step) offer(ctx context.Context, grant kv.Load, frozen *freeze) error {
	start := time.Now()
	for _, space := range s.spaces {
		began := time.Now()
		records, err := s.copySpace(ctx, space)
		if err != nil {
			return err
		}
		if records == 0 {
			frozen.empty = append(frozen.empty, time.Since(began))
		}
	}
	frozen.copying, frozen.spaces = time.Since(start), len(s.spaces)
	return s.server.peers.Load(ctx, s.taker, grant)
}

func (s step) copySpace(ctx context.Context, space string) (records int, _ error) {
	page := kv.Page{Next: kv.Listing{From: kv.Key{Space: space}, Slot: s.span.From}}
	for page.Next.Slot < s.span.To {
		if err := s.view(ctx, func(v *shard.View) { page = v.Page(page.Next, s.span.To) }); err != nil {
			return records, err
		}
		if len(page.Entries) == 0 {
			continue
		}
		records += len(page.Entries)
		if err := s.server.peers.Load(ctx, s.taker, kv.Load{Page: page.Append(nil), Generation: s.generation}); err != nil {
			return records, err
		}
	}
	return records, nil
}

func (s step) discard(ctx context.Context) error {
	for _, space := range s.spaces {
		err := s.server.changeByPages(ctx, func(b *shard.Batch, from string) string {
			if !b.StillLeaving(s.span, s.generation) {
				return ""
			}
			return b.Discard(s.span, space, from)
		})
		if err != nil {
			return err
		}
	}
	return s.server.change(ctx, func(b *shard.Batch) {
		if b.StillLeaving(s.span, s.generation) {
			b.Forget(s.span)
		}
	})
}
