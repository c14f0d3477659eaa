package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/archive"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// The leader of an embedded shard ships its log to the continuous backup, and now and then its files. No
// commit waits for that. Each round begins with a commit of its own, which notes how far the last one came, and
// which proves that an idle shard has no other commit up to the present.

const (
	shipEvery = time.Second
	// A base is due once the log since the last has the size of the state, and at least leastLog. That bounds a restore's time.
	leastLog = 256 << 20
	// A base is also due after baseEvery, or after half of a shorter retention, so that old log can be deleted.
	baseEvery = 6 * time.Hour
	// baseRetry is the pause after a base has failed, since each try flushes the state.
	baseRetry = 10 * time.Second
	// pruneRetry is the least time between two prunings, since each lists the whole log.
	pruneRetry = 30 * time.Second
	// abandonAfter bounds the wait for a shipper to end. Nothing cancels a call to a network mount whose server is down.
	abandonAfter = 5 * time.Second
)

// backups is a server's part in the continuous backup.
type backups struct {
	cluster string
	vacate  func()                        // as in Config
	plan    atomic.Pointer[kv.BackupPlan] // nil until a manager has given one
	current atomic.Pointer[shipper]
}

// A shipper carries out one plan, for one term of its server's lead.
type shipper struct {
	*server
	group   *replica.Group
	plan    kv.BackupPlan
	archive *archive.Archive
	// removals marks the shards whose removal it has noted in the archive.
	removals [kv.MaxShards]bool

	mu                                 sync.Mutex
	progress                           kv.BackupProgress
	logFailed, baseFailed, pruneFailed error
}

// keptLog is replica.Config.KeepLog.
func keptLog(state replica.Getter) uint64 {
	row, closer, err := state.Get([]byte(shard.ProgressKey))
	if err != nil {
		return 0
	}
	defer closer.Close()
	return shard.ParseProgress(row).Index
}

// runBackups ships whenever the server leads and has a plan, until ctx ends.
func (s *server) runBackups(ctx context.Context) {
	engine, ok := s.engine.(*embedded.Engine)
	for ok && sleep.For(ctx, shard.TickEvery) {
		if plan := s.backups.plan.Load(); plan != nil && engine.Status().Leading {
			(&shipper{server: s, group: engine.Group(), plan: *plan}).run(ctx)
		}
	}
}

func (s *shipper) run(ctx context.Context) {
	began, _ := s.group.Status()
	var in kv.Inspection
	err := s.viewAnyShard(ctx, nil, func(v *shard.View) { in = v.Inspect() })
	s.progress = in.Backup
	if err != nil || in.Held || in.Backup.Ended || in.Settings.Format < kv.DatedFormat || s.wallClock.read() == 0 {
		return
	}
	if s.archive, err = archive.Open(s.plan.Target); err != nil {
		// The plan is to make no backup, so the replicas need keep no log for one. A failure shows, and the manager then says so again.
		s.backups.plan.Store(nil)
		_ = s.change(ctx, func(b *shard.Batch) { b.NoteProgress(kv.BackupProgress{}) })
		return
	}
	if chain := archive.ChainName(in.Settings, began.Group, replica.RecoveryEpoch(began.Term)); s.progress.Chain != chain {
		// A shard that was added or restored may have served already, and a restore to an earlier instant needs the keys of those requests.
		start := s.group.LogStart()
		s.progress = kv.BackupProgress{Chain: chain, From: start, Index: start}
	}
	// A new plan may have a shorter retention, to make room on a full target.
	mustPrune := s.progress.Plan != s.plan.Given
	if mustPrune {
		s.progress.Plan, s.progress.Base = s.plan.Given, 0
	}
	s.backups.current.Store(s)
	defer s.backups.current.Store(nil)

	shipping, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		s.ship(shipping, mustPrune)
	}()
	for sleep.For(ctx, shard.TickEvery) {
		if now, _ := s.group.Status(); !now.Leading || now.Term != began.Term || *s.backups.plan.Load() != s.plan {
			break
		}
	}
	cancel()
	select {
	case <-ended:
	case <-time.After(abandonAfter):
		s.log.Warn("a call to the continuous backup's target hangs, and is left behind", "target", s.plan.Target.Location)
	}
}

// ship ships the log and the bases until ctx ends.
func (s *shipper) ship(ctx context.Context, mustPrune bool) {
	var bases sync.WaitGroup
	defer bases.Wait()
	startBases := sync.OnceFunc(func() { bases.Go(func() { s.runBases(ctx, mustPrune) }) })
	for ctx.Err() == nil {
		next := time.Now().Add(shipEvery)
		s.noteOutcome(ctx, &s.logFailed, s.shipLog(ctx))
		startBases()
		sleep.For(ctx, time.Until(next))
	}
}

// state returns the progress, with its problem.
func (s *shipper) state() kv.BackupProgress {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.progress
	if err := cmp.Or(s.logFailed, s.baseFailed, s.pruneFailed); err != nil {
		p.Problem = err.Error()
	}
	return p
}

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
	noted.Problem = ""
	// A shard that has stopped, or whose disk is full, refuses this and may still have log to ship.
	_ = s.change(ctx, func(b *shard.Batch) { b.NoteProgress(noted) })
	if noted.Ended {
		return nil
	}
	if err := s.archive.CheckClaim(ctx, s.backups.cluster); err != nil {
		return err
	}
	var end archive.Segment
	var shards *kv.Map
	err := s.viewAnyShard(ctx, nil, func(v *shard.View) {
		end, shards = archive.Segment{Instant: v.Instant(), State: stateOf(v.Inspect())}, v.Settings().Map
	})
	if err == nil {
		err = s.noteRemovals(ctx, shards, end.Instant)
	}
	for more := true; more && err == nil; {
		more, err = s.shipSegment(ctx, end)
	}
	return err
}

func (s *shipper) noteRemovals(ctx context.Context, m *kv.Map, now kv.Instant) error {
	for i := range m.Shards {
		if m.Removed(i) && !s.removals[i] {
			if err := s.archive.NoteRemoval(ctx, m, i, now); err != nil {
				return err
			}
			s.removals[i] = true
		}
	}
	return nil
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
	commands, last, err := s.group.Commands(from.Index)
	if errors.Is(err, replica.ErrTrimmed) {
		s.log.Warn("the continuous backup has a gap, since the log that it lacks could not be kept; it goes on from a new base", "since", from.Instant)
		status, _ := s.group.Status()
		s.update(func(p *kv.BackupProgress) { p.From, p.Index, p.Base = status.Applied, status.Applied, 0 })
		return false, nil
	} else if err != nil {
		return false, err
	}
	segment := archive.Segment{After: from.Index, Last: last, Instant: from.Instant, State: archive.Serving}
	if len(commands) > 0 {
		command, err := embedded.ParseCommand(commands[len(commands)-1])
		if err != nil {
			return false, err
		}
		segment.Instant = shard.InstantIn(command.Rows)
	}
	if segment.Instant == end.Instant || end.State == archive.Vacant && segment.Instant > end.Instant {
		segment.State = end.State
	}
	if err := s.archive.PutSegment(ctx, from.Chain, segment, commands); err != nil {
		return false, err
	}
	s.update(func(p *kv.BackupProgress) {
		p.Index, p.Instant, p.Ended = last, segment.Instant, segment.State == archive.Vacant
		for _, command := range commands {
			p.Logged += int64(len(command))
		}
	})
	return last > from.Index && segment.Instant < end.Instant, nil
}

func (s *shipper) runBases(ctx context.Context, mustPrune bool) {
	var triedPruning time.Time
	for pause := time.Duration(0); sleep.For(ctx, pause) && !s.state().Ended; {
		if mustPrune && time.Since(triedPruning) > pruneRetry {
			err := s.prune(ctx)
			s.noteOutcome(ctx, &s.pruneFailed, err)
			mustPrune, triedPruning = err != nil, time.Now()
		}
		if pause = shipEvery; s.baseIsDue() {
			err := s.shipBase(ctx)
			if s.noteOutcome(ctx, &s.baseFailed, err); err != nil {
				pause = baseRetry
			}
			mustPrune = mustPrune || err == nil
		}
	}
}

func (s *shipper) baseIsDue() bool {
	size := s.group.StateSize()
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.seen.Instant().Time().Sub(s.progress.Base.Time()) > min(baseEvery, s.plan.Retention/2)
	return s.logFailed == nil && (s.progress.Base == 0 || old || s.progress.Logged > max(size, leastLog))
}

// shipBase ships the state's files.
func (s *shipper) shipBase(ctx context.Context) error {
	var base archive.Base
	chain := s.state().Chain
	err := s.group.WithFiles(ctx, func(ctx context.Context, dir string, index uint64) error {
		base.Index = index
		// The rows of a recovered shard have an old instant, and must not stand for the time whose commits they have lost.
		if err := s.viewAnyShard(ctx, nil, func(v *shard.View) { base.Instant = max(v.Instant(), s.wallClock.read()) }); err != nil {
			return err
		}
		return s.archive.PutBase(ctx, chain, base, dir)
	})
	if err != nil {
		return err
	}
	s.update(func(p *kv.BackupProgress) {
		if p.From <= base.Index {
			p.Base, p.Logged = base.Instant, 0
		}
	})
	return nil
}

// prune deletes what the retention no longer needs. The first shard also sees to the chains of those that are gone.
func (s *shipper) prune(ctx context.Context) error {
	var settings kv.Settings
	proveLead := func() error { return s.viewAnyShard(ctx, nil, func(v *shard.View) { settings = v.Settings() }) }
	if err := cmp.Or(proveLead(), s.archive.CheckClaim(ctx, s.backups.cluster)); err != nil {
		return err
	}
	shards := archive.OneShard(settings.Index)
	if settings.Index == settings.Map.Present()[0] {
		shards = archive.EveryShard
	}
	// The listing comes before a proof, so it has no file of a base that a later leader is putting.
	catalog, err := s.archive.Catalog(ctx, shards)
	if err = cmp.Or(err, proveLead()); err != nil {
		return err
	}
	return s.archive.Prune(ctx, catalog, s.state().Chain, kv.InstantOf(s.wallClock.read().Time().Add(-s.plan.Retention)))
}
