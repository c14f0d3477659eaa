package store

import (
	"cmp"
	"context"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
)

var (
	errStopped   = outcome.Refused("the shard has gone back in time, and has stopped; see `placewell status`")
	errEmpty     = outcome.Refused("the shard is empty; see `placewell status`")
	errUnchecked = outcome.Refused("the shard has yet to check that its database has lost nothing")
)

// viewRecords is view for a read whose records leave the shard.
func (s *server) viewRecords(ctx context.Context, requests []*kv.Request, read func(*shard.View)) error {
	var refused error
	known := s.history.evidence()
	err := s.view(ctx, requests, func(v *shard.View) {
		if v.Err() != nil {
			return // The view reports it.
		}
		switch awaited := s.history.awaited(known, v); {
		case v.Stopped():
			refused = errStopped
		case awaited != nil:
			refused = awaited
		case known.doubts(v):
			refused = errDoubt
		case v.Unchecked(known.commitsFor(v)...), v.Database() != s.history.database.Load():
			refused = errUnchecked
		case !s.history.tenure.allows(leaseNeeded(v), 0):
			refused = errUnleased
		default:
			if refused = known.fenced(v); refused == nil {
				read(v)
			}
		}
	})
	return cmp.Or(err, refused)
}

// beginGeneration serves kv.OpBegin, which is the only change that a stopped shard takes.
func (s *server) beginGeneration(ctx context.Context, next kv.Generation) (serves bool, err error) {
	s.requireBefore(next)
	var rejected error
	j := &job{ctx: ctx, whileStopped: true, done: make(chan struct{})}
	j.change = func(b *shard.Batch) { serves, rejected = b.Begin(next) }
	s.writes.add(j)
	<-j.done
	return serves, cmp.Or(j.err, rejected)
}

// reportStop logs when the shard stops, and when it serves again.
func (s *server) reportStop(stopped bool) {
	switch was := s.stopped.Swap(stopped); {
	case stopped && !was:
		s.log.Error("the shard has gone back in time, or a restore is about to replace it, so it serves nothing; " + manage.AfterStop)
	case was && !stopped:
		s.log.Info("the shard is no longer stopped")
	}
}
