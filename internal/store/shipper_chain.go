package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/kv"
)

// A chain copies one history of one shard to one target. So a leader adds to a chain only with proof that
// the chain ends, in this target, with a commit of its own log. Without proof it begins another, from a new base.

// formerSegment is more entries than a second has. It stands in for the length of a last segment that v0.7.0 did not note.
const formerSegment = 1 << 13

var (
	errChainLost = errors.New("the target has lost the end of the shard's log")
	errForked    = errors.New("the continuous backup has commits that this shard's log lacks")
)

// resume takes up the progress that the shard has committed, unless that was for the log of another origin.
func (s *shipper) resume(in kv.Inspection, origin string) {
	s.owner = archive.Owner{Cluster: s.backups.cluster, Store: in.Settings.Map.Store()}
	p := in.Backup
	p.Chain, p.Paused = cmp.Or(p.Chain, p.Paused), ""
	if p.Plan != s.plan.Given {
		p.Base, p.Damage, p.Damaged = 0, "", 0
	}
	p.Plan, p.Target, p.Retention = s.plan.Given, s.plan.Target.Location, s.plan.Retention
	was := cmp.Or(p.Origin, p.Chain)
	p.Origin = origin
	s.progress = p
	if was != origin {
		s.beginChain(in.Settings, kv.Fork{}, 0)
	}
}

// beginChain draws no random name, so the leaders of a stopped shard, which can commit none, all choose the same.
// Only a leader that has met a copy of its shard adds salt.
func (s *shipper) beginChain(settings kv.Settings, fork kv.Fork, salt uint64) {
	// A shard that was added or restored may have served already, and a restore to an earlier instant needs the keys of those requests.
	start := s.group.LogStart()
	s.update(func(p *kv.BackupProgress) {
		number := fnv.New64a()
		fmt.Fprint(number, p.Origin, p.Chain, uint64(p.Plan)+salt)
		*p = kv.BackupProgress{
			Plan: p.Plan, Target: p.Target, Retention: p.Retention, Origin: p.Origin, Damage: p.Damage, Damaged: p.Damaged, Fork: fork,
			Chain: archive.ChainName(settings, number.Sum64(), s.managers.ID), From: start, Index: start,
		}
	})
}

// join makes sure that the shipper's chain is one that it may add to.
func (s *shipper) join(ctx context.Context, settings kv.Settings) error {
	if err := s.checkClaim(ctx); err != nil {
		return err
	}
	for entered := ""; ; {
		p := s.state()
		chain, err := s.archive.LogFrom(ctx, p.Chain, cmp.Or(p.After, p.Index-min(p.Index, formerSegment)))
		if err != nil {
			return err
		}
		lost := p.Instant != 0 && chain.End().Last < p.Index
		if lost && p.Base != 0 {
			s.noteDamage(errChainLost)
		}
		misnamed := chain.End() == archive.Segment{} && archive.ClusterOf(p.Chain) != s.managers.ID
		if lost || misnamed {
			s.beginChain(settings, kv.Fork{}, 0)
			continue
		}
		// The end is checked again once the chain is entered, since another writer may have added to it until then.
		if err = s.checkEndOf(ctx, chain); err == nil && entered == p.Chain {
			s.joinedAt = chain.End().Instant
			return nil
		} else if err == nil {
			entered, err = p.Chain, s.tenant.Enter(ctx, s.archive, p.Chain)
		}
		if err := s.leaveChainFor(err, settings); err != nil {
			return err
		}
	}
}

// leaveChainFor begins another chain if an error shows that the present one is not the shard's. It returns any other error.
func (s *shipper) leaveChainFor(err error, settings kv.Settings) error {
	p := s.state()
	fork := p.Fork
	if p.Instant != 0 {
		fork = kv.Fork{Chain: p.Chain, Instant: p.Instant, Generation: p.Generation}
	}
	switch {
	case errors.Is(err, errForked):
		s.beginChain(settings, fork, 0)
	case errors.Is(err, archive.ErrChainTaken):
		s.beginChain(settings, fork, s.tenant.Process)
	case errors.Is(err, archive.ErrDamaged):
		s.noteDamage(err)
		fallthrough
	case errors.Is(err, replica.ErrTrimmed):
		s.beginChain(settings, kv.Fork{}, 0)
	default:
		return err
	}
	s.log.Warn("the continuous backup goes on in a new chain", "cause", err)
	return nil
}

// renew closes the chain if a copy of the shard writes it too.
func (s *shipper) renew(ctx context.Context, chain string) error {
	repeats := s.backups.plan.repeats.Load()
	err := s.tenant.Renew(ctx, s.archive, chain, *s.backups.plan.last.Load(), repeats)
	if !errors.Is(err, archive.ErrChainTaken) {
		return err
	}
	if term, deposed := s.group.Confirm(ctx); deposed != nil || term != s.tenant.Term {
		return cmp.Or(deposed, err)
	}
	return cmp.Or(s.archive.CloseChain(ctx, chain), err)
}

// checkEndOf fails with errForked unless the shard's log reaches the end of a chain, and has its last command. No two commands are alike.
func (s *shipper) checkEndOf(ctx context.Context, chain *archive.Chain) error {
	p, end := s.state(), chain.End()
	if end == (archive.Segment{}) || end.Last == p.Index && end.Instant == p.Instant {
		return nil
	} else if end.Last <= p.Index {
		return errForked
	}
	var wanted []byte
	if end.Instant != p.Instant {
		log := chain.Runs[len(chain.Runs)-1].Through(end.Instant)
		err := s.archive.ReadLog(ctx, p.Chain, log[len(log)-1:], func(commands [][]byte) error {
			if len(commands) == 0 {
				return archive.ErrDamaged // The segment with the command is lost.
			}
			wanted = commands[len(commands)-1]
			return nil
		})
		if err != nil {
			return err
		}
	}
	found := wanted == nil
	for after := p.Index; after < end.Last; {
		commands, last, err := s.commands(ctx, after)
		if err != nil || last <= after {
			return cmp.Or(err, errForked)
		}
		found = found || slices.ContainsFunc(commands, func(c []byte) bool { return bytes.Equal(c, wanted) })
		after = last
	}
	if !found {
		return errForked
	}
	return nil
}

// checkTarget fails unless the target is still the store's, and still the one that took the last segment and notes.
func (s *shipper) checkTarget(ctx context.Context, chain string) error {
	if err := s.checkClaim(ctx); err != nil || s.last == (archive.Segment{}) {
		return err
	}
	err := s.archive.CheckHas(ctx, chain, s.last)
	if errors.Is(err, archive.ErrDamaged) {
		return errChainLost
	} else if err != nil {
		return err
	}
	if err = s.tenant.CheckLastNotes(ctx, s.archive, s.state()); errors.Is(err, archive.ErrDamaged) {
		s.noteDamage(err)
		s.update(func(p *kv.BackupProgress) { p.Needs, p.Generation, p.Agreed = "", 0, kv.Agreement{} }) // The next round notes them again.
	}
	return err
}

// noteDamage has the backup show a problem, and no instant, until a new base has been shipped.
func (s *shipper) noteDamage(err error) {
	s.log.Error("the continuous backup is damaged, and goes on from a new base; `placewell backup verify` shows what is left", "error", err)
	s.update(func(p *kv.BackupProgress) { p.Base, p.Damage, p.Damaged = 0, textOf(err), s.wallClock.read() })
}
