package store

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// The managers need not reach the target, so the shards tell them which instants it restores. A leader lists it whenever
// its own part has a new base or has been pruned. That of the first shard also lists it now and then, to find what others have deleted.

// A listing says when a shipper must next list the target.
type listing struct {
	// base is the last that a listing has shown to be restorable, and pause the one after a listing that did not.
	base  kv.Instant
	pause time.Duration
	// earliest holds for any listing, and regular for one that nothing has called for.
	earliest, regular time.Time
}

// listTarget finds the backup's extent if that is due. Failures are not reported, since the audit meets and reports the same.
func (s *shipper) listTarget(ctx context.Context, l *listing) {
	p, began := s.state(), time.Now()
	var settings kv.Settings
	called := p.Base != l.base
	if p.Base == 0 || p.Instant < p.Base || began.Before(l.earliest) || !called && began.Before(l.regular) {
		return
	}
	if s.viewAnyShard(ctx, nil, func(v *shard.View) { settings = v.Settings() }) != nil {
		return
	}
	if !called && settings.Index != settings.Map.Present()[0] {
		l.regular = began.Add(auditEvery)
		return
	}
	listed := s.seen.Instant()
	extent, err := s.archive.Extent(ctx, settings.Map)
	if err == nil {
		extent.Listed = listed
		s.extent.Store(&extent)
	}
	rest := max(auditEvery, auditRest*time.Since(began))
	// The other shards may take a while to reach the base's instant.
	if held := extent.Held; len(held) > 0 && held[len(held)-1].To >= p.Base && extent.Oldest != 0 {
		l.base, l.pause = p.Base, 0
	} else {
		l.pause = min(2*l.pause+time.Since(began), rest)
	}
	l.earliest, l.regular = time.Now().Add(l.pause), time.Now().Add(rest)
}
