package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/pki"
)

// The leader of an embedded shard ships its log to the continuous backup, and now and then its files. No
// commit waits for that. Each round begins with a commit of its own, which notes how far the last one came, and
// which proves that an idle shard has no other commit up to the present.

const shipEvery = time.Second

// errHeld keeps the backup's latest instant from being one at which the shard has a part of a file.
var errHeld = errors.New("the shard ships nothing until its restore has ended")

// backups is a server's part in the continuous backup.
type backups struct {
	cluster    string
	vacate     func() // as in Config
	plan       latestPlan
	current    atomic.Pointer[shipper]
	timescales timescales
}

// A latestPlan is nil until a manager has given one.
type latestPlan struct {
	atomic.Pointer[manage.BackupPlan]
	// repeats counts the times that managers have given any.
	repeats atomic.Uint64
	// last is the last that they gave, even if it was ignored.
	last atomic.Pointer[manage.BackupPlan]
}

// Store ignores an order that is older than the one it has, as from managers that have gone back in time.
func (l *latestPlan) Store(plan *manage.BackupPlan) {
	l.last.Store(plan)
	l.repeats.Add(1)
	for old := l.Load(); old == nil || plan.Given >= old.Given; old = l.Load() {
		// Managers that doubt a plan may have older keys than those with which it was first given.
		doubted := old != nil && old.Given == plan.Given && plan.InForce == 0
		if doubted || l.CompareAndSwap(old, plan) {
			return
		}
	}
}

// A shipper carries out one plan of one cluster, for one term of its server's lead.
type shipper struct {
	*server
	group   *replica.Group
	plan    manage.BackupPlan
	archive *archive.Archive
	owner   archive.Owner
	tenant  archive.Tenant
	// managers is the cluster that the server was in when the shipper began.
	managers pki.Cluster
	// removals marks the shards whose removal it has noted in the archive.
	removals [kv.MaxShards]bool
	// revoked is the list of revocations that it has noted there.
	revoked *pki.Revocations
	// joinedAt is the instant at which the chain ended before it added any.
	joinedAt kv.Instant
	// last is the segment that it put last, and mended rings when the log goes on after a failure.
	last   archive.Segment
	mended sleep.Bell
	// unanswered is when it began to wait for a replica that may have log which it lacks.
	unanswered time.Time
	// extent is from its last listing of the target.
	extent atomic.Pointer[kv.BackupExtent]

	mu                                              sync.Mutex
	progress                                        kv.BackupProgress
	logFailed, baseFailed, auditFailed, pruneFailed error
}

// keptLog is replica.Config.KeepLog.
func keptLog(state replica.Getter) uint64 {
	row, closer, err := state.Get([]byte(shard.ProgressKey))
	if err != nil {
		return 0
	}
	defer closer.Close()
	if p := shard.ParseProgress(row); p.Chain != "" {
		return p.Index
	}
	return 0
}

// runBackups ships whenever the server leads and has a plan, until ctx ends.
func (s *server) runBackups(ctx context.Context) {
	engine, ok := s.engine.(*embedded.Engine)
	process := rand.Uint64()
	for ok && sleep.For(ctx, shard.TickEvery) {
		if plan := s.backups.plan.Load(); plan != nil && engine.Status().Leading {
			(&shipper{server: s, group: engine.Group(), plan: *plan, tenant: archive.Tenant{Process: process}, managers: s.peers.Cluster()}).run(ctx)
		}
	}
}

func (s *shipper) run(ctx context.Context) {
	began, _ := s.group.Status()
	s.tenant.Term = began.Term
	var in kv.Inspection
	err := s.viewAnyShard(ctx, nil, func(v *shard.View) { in = v.Inspect() })
	if err != nil || in.Held || in.Backup.Ended || in.Settings.Format < kv.DatedFormat || s.wallClock.read() == 0 {
		return
	}
	switch {
	case s.plan.Given < in.Backup.Plan:
		return
	case s.plan.Stops():
		s.pause(ctx, in.Backup)
		return
	}
	if s.archive, err = archive.Open(s.plan.Target); err != nil {
		return // The command has checked its form, and the backup's age shows that nothing is shipped.
	}
	s.resume(in, archive.ChainName(in.Settings, began.Group, replica.RecoveryEpoch(began.Term)))
	s.backups.current.Store(s)
	defer s.backups.current.Store(nil)

	shipping, cancel := context.WithCancel(ctx)
	var jobs sync.WaitGroup
	defer jobs.Wait()
	defer cancel()
	jobs.Go(func() {
		defer cancel()
		// A new plan may have a shorter retention, to make room on a full target.
		tend := func() { s.tend(shipping, in.Backup.Plan != s.plan.Given) }
		s.ship(shipping, in.Settings, sync.OnceFunc(func() { jobs.Go(tend) }))
	})
	for sleep.For(shipping, shard.TickEvery) {
		ordered := s.backups.plan.Load().Given == s.plan.Given && s.peers.Cluster().ID == s.managers.ID
		if now, _ := s.group.Status(); !now.Leading || now.Term != began.Term || !ordered {
			break
		}
	}
}

// pause commits the order to stop, so that no server carries out an earlier one, and the replicas keep no log for the backup.
func (s *shipper) pause(ctx context.Context, was kv.BackupProgress) {
	p := was
	p.Plan, p.Target, p.Base, p.Damage, p.Damaged = s.plan.Given, "", 0, "", 0
	p.Chain, p.Paused, p.Origin = "", cmp.Or(was.Chain, was.Paused), cmp.Or(was.Origin, was.Chain)
	if p != was {
		_ = s.change(ctx, func(b *shard.Batch) { b.NoteProgress(p) }) // The next tick tries again.
	}
}

// ship ships the log until ctx ends, or the chain must be left. It calls afterRound after each try.
func (s *shipper) ship(ctx context.Context, settings kv.Settings, afterRound func()) {
	for err := s.join(ctx, settings); err != nil; err = s.join(ctx, settings) {
		s.noteOutcome(ctx, &s.logFailed, err)
		if !sleep.For(ctx, shipEvery) {
			return
		}
	}
	s.update(func(p *kv.BackupProgress) { p.Joined = true })
	for failing := false; ctx.Err() == nil; {
		next := time.Now().Add(shipEvery)
		err := s.shipLog(ctx)
		s.noteOutcome(ctx, &s.logFailed, err)
		if errors.Is(err, errChainLost) || errors.Is(err, archive.ErrChainTaken) || errors.Is(err, archive.ErrEnteredLate) {
			return
		}
		if failing && err == nil {
			s.mended.Ring()
		}
		failing = err != nil
		afterRound()
		sleep.For(ctx, time.Until(next))
	}
}

// state returns the progress, with its problem.
func (s *shipper) state() kv.BackupProgress {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.progress
	p.Problem, p.Contested, p.Company = p.Damage, s.tenant.Contested(), s.tenant.Company()
	p.Vouched = s.inForce() != 0
	if err := cmp.Or(s.logFailed, s.baseFailed, s.auditFailed, s.pruneFailed); err != nil {
		p.Problem = textOf(err)
	}
	return p
}

// textOf returns valid UTF-8, since a progress with any other text cannot be decoded.
func textOf(err error) string { return strings.ToValidUTF8(err.Error(), "?") }

func (s *shipper) checkClaim(ctx context.Context) error { return s.archive.CheckClaim(ctx, s.owner) }

func (s *shipper) update(change func(p *kv.BackupProgress)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.progress)
}

// noteOutcome logs the first of a run of failures, and its end.
func (s *shipper) noteOutcome(ctx context.Context, last *error, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case ctx.Err() != nil:
	case err != nil && *last == nil:
		s.log.Warn("the continuous backup has failed, and will be tried again", "target", s.plan.Target.Location, "error", err)
	case err == nil && *last != nil:
		s.log.Info("the continuous backup goes on")
	}
	*last = err
}

// shipLog ships the log at least as far as it goes now.
func (s *shipper) shipLog(ctx context.Context) error {
	noted := s.state()
	noted.Joined, noted.Vouched, noted.Contested, noted.Company, noted.Problem = false, false, false, "", ""
	// A shard that has stopped, or whose disk is full, refuses this and may still have log to ship.
	_ = s.change(ctx, func(b *shard.Batch) { b.NoteProgress(noted) })
	if noted.Ended {
		return nil
	}
	if err := s.checkTarget(ctx, noted.Chain); err != nil {
		return err
	}
	var end archive.Segment
	var in kv.Inspection
	var needs kv.ShardSet
	var agreed kv.Agreement
	err := s.viewAnyShard(ctx, nil, func(v *shard.View) {
		in = v.Inspect()
		end, needs, agreed = archive.Segment{Instant: v.Instant(), State: stateOf(in)}, v.Needs(), v.Agreement()
	})
	if in.Held {
		return errHeld
	}
	settings := in.Settings
	if err == nil {
		err = s.renew(ctx, noted.Chain)
	}
	if err == nil && s.last == (archive.Segment{}) {
		err = s.archive.NoteOrder(ctx, s.plan)
	}
	if err == nil {
		err = s.noteRemovals(ctx, settings.Map, end.Instant)
	}
	if err == nil && noted.Generation != settings.Generation+1 {
		err = s.noteGeneration(ctx, settings.Generation, end.Instant)
	}
	if err == nil && noted.Needs == "" {
		err = s.noteAgreement(ctx, agreed) // The log that the chain begins with may not have it.
	}
	if err == nil && noted.Needs == "" {
		err = s.noteNeed(ctx, end.Instant, needs)
	}
	for more := true; more && err == nil; {
		more, err = s.shipSegment(ctx, end)
	}
	if revoked := s.peers.Revocations(); err == nil && revoked != s.revoked {
		if err = s.archive.NoteRevocations(ctx, revoked); err == nil {
			s.revoked = revoked
		}
	}
	return err
}

func (s *shipper) noteRemovals(ctx context.Context, m *kv.Map, now kv.Instant) error {
	for i := range m.Shards {
		if m.Removed(i) && !s.removals[i] {
			if err := s.archive.NoteRemoval(ctx, s.state().Chain, m, i, now); err != nil {
				return err
			}
			s.removals[i] = true
		}
	}
	return nil
}

func (s *shipper) noteGeneration(ctx context.Context, generation uint64, by kv.Instant) error {
	err := s.archive.NoteGeneration(ctx, s.state().Chain, generation, by)
	if err == nil {
		s.update(func(p *kv.BackupProgress) { p.Generation = generation + 1 })
	}
	return err
}

// noteNeed tells the target which shards have records from an instant on, if that is news.
func (s *shipper) noteNeed(ctx context.Context, from kv.Instant, shards kv.ShardSet) error {
	if shards == "" || shards == s.state().Needs {
		return nil
	}
	err := s.archive.NoteNeed(ctx, s.state().Chain, from, shards)
	if err == nil {
		s.update(func(p *kv.BackupProgress) { p.Needs = shards })
	}
	return err
}

// noteAgreement does nothing for the zero value.
func (s *shipper) noteAgreement(ctx context.Context, agreed kv.Agreement) error {
	if agreed.At == 0 {
		return nil
	}
	err := s.archive.NoteAgreement(ctx, s.state().Chain, agreed)
	if err == nil && agreed.At > s.state().Agreed.At {
		s.update(func(p *kv.BackupProgress) { p.Agreed = agreed })
	}
	return err
}

func stateOf(in kv.Inspection) archive.State {
	switch {
	case len(in.Keeps) == 0 && !in.Lacking:
		return archive.Vacant
	case in.Stopped:
		return archive.Stopped
	}
	return archive.Serving
}

// shipSegment reports whether there is more to ship, up to the instant at which the shard had the state of end.
func (s *shipper) shipSegment(ctx context.Context, end archive.Segment) (more bool, _ error) {
	from := s.state()
	commands, last, err := s.commands(ctx, from.Index)
	if errors.Is(err, replica.ErrTrimmed) {
		s.log.Warn("the continuous backup has a gap, since the log that it lacks could not be kept; it goes on from a new base", "since", from.Instant)
		status, _ := s.group.Status()
		s.update(func(p *kv.BackupProgress) { p.From, p.Index, p.Base, p.Needs = status.Applied, status.Applied, 0, "" })
		return false, nil
	} else if err != nil {
		return false, err
	}
	segment := archive.Segment{After: from.Index, Last: last, Instant: from.Instant, State: archive.Serving}
	for _, encoded := range commands {
		command, err := embedded.ParseCommand(encoded)
		if err != nil {
			return false, err
		}
		segment.Instant = shard.InstantIn(command.Rows)
		if err := s.noteNeed(ctx, segment.Instant, shard.NeedsIn(command.Rows)); err != nil {
			return false, err
		}
		if err := s.noteAgreement(ctx, shard.AgreementIn(command.Rows)); err != nil {
			return false, err
		}
	}
	if segment.Instant == end.Instant || end.State == archive.Vacant && segment.Instant > end.Instant {
		segment.State = end.State
	}
	if err := s.tenant.NoteTenure(ctx, s.archive, from.Chain, max(s.joinedAt, s.last.Instant)); err != nil {
		return false, err
	}
	if err := s.archive.PutSegment(ctx, from.Chain, segment, commands); err != nil {
		return false, err
	}
	s.last = segment
	s.update(func(p *kv.BackupProgress) {
		p.After, p.Index, p.Instant, p.Ended = segment.After, last, segment.Instant, segment.State == archive.Vacant
		p.Tenure = s.tenant.Tenure(segment.Instant)
		for _, command := range commands {
			p.Logged += int64(len(command))
		}
	})
	return last > from.Index && segment.Instant < end.Instant, nil
}
