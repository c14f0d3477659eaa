package store

import (
	"context"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// progress is what a committed batch leaves for the shard's witness; see kv.OpWitness.
type progress struct {
	kv.Progress
	shards    *kv.Map
	unvouched bool
}

// progressOf returns nil if the shard needs no witness.
func progressOf(b *shard.Batch) *progress {
	p, needed := b.Progress()
	if !needed {
		return nil
	}
	return &progress{Progress: p, shards: b.Settings().Map, unvouched: b.Unvouched()}
}

// runProgressReports tells the witness of this server's latest commit, once in each tick.
func (s *server) runProgressReports(ctx context.Context) {
	for sleep.For(ctx, shard.TickEvery) {
		p := s.unreported.Swap(nil)
		if p == nil {
			continue
		}
		if err := s.reportProgress(ctx, p); err != nil && ctx.Err() == nil {
			s.log.Warn("telling another shard of this one's progress failed, and will be tried again", "error", err)
			s.unreported.CompareAndSwap(nil, p)
		}
	}
}

func (s *server) reportProgress(ctx context.Context, p *progress) error {
	s.peers.SetMap(p.shards)
	earlier, err := s.peers.TellWitness(ctx, p.Progress)
	if err != nil || !p.unvouched {
		return err
	}
	return s.change(ctx, func(b *shard.Batch) { b.Vouch(p.Progress, earlier) })
}

func (s *server) witness(ctx context.Context, p kv.Progress) (earlier uint64, err error) {
	var rejected error
	if err := s.change(ctx, func(b *shard.Batch) { earlier, rejected = b.Witness(p) }); err != nil {
		return 0, err
	}
	return earlier, rejected
}
