package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// Beside the log, a shipper ships bases, checks that the target still has the last, and prunes. These take turns.

const (
	// A base is due once the log since the last has the size of the state, and at least leastLog. That bounds a restore's time.
	leastLog = 256 << 20
	// A base is also due after baseEvery, or after half of a shorter retention, so that old log can be deleted.
	baseEvery = 6 * time.Hour
	// baseRetry is the pause after a base has failed, since each try flushes the state.
	baseRetry = 10 * time.Second
	// pruneRetry is the least time between two prunings, since each lists the whole log.
	pruneRetry = 30 * time.Second
	// The last base is looked for every auditEvery. Reading it and its log is followed by a rest that is auditRest times as long.
	auditEvery = 5 * time.Second
	auditRest  = 100
)

// tend runs until ctx ends.
func (s *shipper) tend(ctx context.Context, mustPrune bool) {
	var due struct{ base, pruning, audit, reading time.Time }
	var listed listing
	mended := s.mended.Next()
	for pause := time.Duration(0); sleep.For(ctx, pause) && !s.state().Ended; pause = shipEvery {
		select {
		case <-mended:
			mended, due.base, due.pruning, due.audit = s.mended.Next(), time.Time{}, time.Time{}, time.Time{}
		default:
		}
		if mustPrune && s.inForce() != 0 && s.tenant.MayPrune() && time.Now().After(due.pruning) {
			err := s.prune(ctx)
			s.noteOutcome(ctx, &s.pruneFailed, err)
			mustPrune, due.pruning = err != nil, time.Now().Add(pruneRetry)
			listed.base = 0
		}
		if began := time.Now(); began.After(due.audit) {
			thorough := began.After(due.reading)
			err := s.audit(ctx, thorough)
			s.noteOutcome(ctx, &s.auditFailed, err)
			due.audit = time.Now().Add(auditEvery)
			if thorough && err == nil {
				due.reading = time.Now().Add(auditRest * time.Since(began))
			}
		}
		if time.Now().After(due.base) && s.baseIsDue() {
			err := s.shipBase(ctx)
			s.noteOutcome(ctx, &s.baseFailed, err)
			if err != nil {
				due.base = time.Now().Add(baseRetry)
			}
			mustPrune = mustPrune || err == nil
		}
		s.listTarget(ctx, &listed)
	}
}

func (s *shipper) baseIsDue() bool {
	size := s.group.StateSize()
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.seen.Instant().Time().Sub(s.progress.Base.Time()) > min(baseEvery, s.plan.Retention/2)
	return s.logFailed == nil && s.tenant.MayPutBase() && s.progress.Needs != "" && (s.progress.Base == 0 || old || s.progress.Logged > max(size, leastLog))
}

// shipBase ships the state's files.
func (s *shipper) shipBase(ctx context.Context) error {
	var base archive.Base
	before := s.state()
	err := s.group.WithFiles(ctx, func(ctx context.Context, dir string, index uint64) error {
		err := s.viewAnyShard(ctx, nil, func(v *shard.View) {
			// The rows of a recovered shard have an old instant, and must not stand for the time whose commits they have lost.
			base = archive.Base{Index: index, Instant: max(v.Instant(), s.wallClock.read())}
		})
		if err != nil {
			return err
		}
		return s.archive.PutBase(ctx, before.Chain, base, dir)
	})
	if err != nil {
		return err
	}
	if before.After > base.Index {
		before.After = before.From // The replica's account of what it has applied may lag behind what was shipped.
	}
	s.update(func(p *kv.BackupProgress) {
		if p.From == before.From {
			p.Base, p.BaseAfter, p.Logged, p.Damage = base.Instant, before.After, 0, ""
		}
	})
	return nil
}

// audit asks for a new base if the target has lost any of the last, or of the log since.
func (s *shipper) audit(ctx context.Context, thorough bool) error {
	p := s.state()
	if p.Base == 0 {
		return nil
	}
	if err := s.checkClaim(ctx); err != nil {
		return err
	}
	err := s.archive.Audit(ctx, p, thorough)
	if errors.Is(err, archive.ErrDamaged) {
		s.noteDamage(err)
		return nil
	}
	return err
}

// inForce returns the time until which the plan is known to have been the last order, or 0.
func (s *shipper) inForce() kv.Instant {
	if plan := s.backups.plan.Load(); plan.Given == s.plan.Given {
		return min(plan.InForce, s.wallClock.read())
	}
	return 0
}

// prune deletes what the retention no longer needs.
func (s *shipper) prune(ctx context.Context) error {
	var settings kv.Settings
	proveLead := func() error { return s.viewAnyShard(ctx, nil, func(v *shard.View) { settings = v.Settings() }) }
	if err := cmp.Or(proveLead(), s.checkClaim(ctx)); err != nil {
		return err
	}
	ordered, err := s.archive.LastRetention(ctx, s.plan.Given) // A full target may lack this plan's own note.
	if err != nil {
		return err
	}
	// The listing comes before a proof, so it has no file of a base that a later leader is putting.
	catalog, err := s.archive.Survey(ctx, settings)
	if err = cmp.Or(err, proveLead()); err != nil {
		return err
	}
	return s.archive.Prune(ctx, catalog, s.state().Chain, kv.InstantOf(s.inForce().Time().Add(-max(s.plan.Retention, ordered))))
}
