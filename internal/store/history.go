package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// clockFile has a PostgreSQL server's last commit. With it a restarted server notices older rows in a database
// that shows no new start: a copy that has been running all along, or one resumed from a snapshot of memory.
// It is synced only for the first commit of a shard, a start or a generation, so after a power loss its time may be too early.
const clockFile = "database-start"

// A history is what a server knows of its own commits; see shard.Batch.CheckHistory.
type history struct {
	// committing is held while a PostgreSQL server commits, until last is set. So no
	// write that is acknowledged after a roll call is later than the answer to that.
	committing sync.Mutex
	last       atomic.Pointer[kv.Mark]
	// shard is the kv.ShardID of the last rows that a batch found set up, or at first that of the last commit.
	shard atomic.Uint64
	// dir holds clockFile, unless it is empty.
	dir string
	// unsaved is set while clockFile is out of date. The server acknowledges nothing meanwhile.
	unsaved atomic.Pointer[error]
	// roll is for the next batch.
	roll *roll
	// database is the engine.Reading.Database that last passed a check, or 0.
	database atomic.Uint64
	// rivalled is set while another server could serve the shard from another database. This one serves nothing meanwhile.
	rivalled atomic.Pointer[error]
	// waiting says why no batch has passed its check since the start, or since the last that failed one.
	waiting   atomic.Pointer[error]
	reminders reminders
	hearing   hearing
	told      *lastTold
	doubts    doubts
	tenure    tenure
	// present is the clock.Time at which the last batch began that was committed or had nothing to do, or 0.
	present atomic.Int64
}

// A roll holds what a shard's servers have answered to one that was about to use a database.
type roll struct {
	database uint64
	commits  []kv.Mark
	// rival is a server that could serve the shard from another database.
	rival string
	// proves means that the commits are the last of every server, so that rows which have them lack nothing.
	proves bool
}

// readClockFile returns the directory of the file, if the server keeps one, and what the file says.
func readClockFile(config Config) (dir string, last kv.Mark, err error) {
	if config.Postgres == "" || config.Dir == "" {
		return "", last, nil
	}
	path := filepath.Join(config.Dir, clockFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return config.Dir, last, os.MkdirAll(config.Dir, 0o700)
	}
	if err != nil {
		return "", last, err
	}
	// Earlier releases wrote only the first one or two fields.
	fields := append(strings.Fields(string(text)), "0", "0", "0", "0")
	var errs [4]error
	last.Clock, errs[0] = strconv.ParseUint(fields[0], 10, 64)
	last.Time, errs[1] = time.ParseDuration(fields[1])
	last.Generation, errs[2] = strconv.ParseUint(fields[2], 10, 64)
	id, err := strconv.ParseUint(fields[3], 10, 64)
	last.Shard, errs[3] = kv.ShardID(id), err
	err = errors.Join(errs[:]...)
	if err != nil {
		return "", last, fmt.Errorf("%s is damaged, and may be deleted: %w", path, err)
	}
	return config.Dir, last, nil
}

func (h *history) latest() kv.Mark {
	if last := h.last.Load(); last != nil {
		return *last
	}
	return kv.Mark{}
}

// note must be given each commit before that is acknowledged.
func (h *history) note(commit kv.Mark) error {
	before := h.latest()
	h.last.Store(&commit)
	switch {
	case h.dir == "":
	case commit.Clock == before.Clock && commit.Generation == before.Generation && commit.Shard == before.Shard:
		h.advanceFile()
	default:
		if err := h.save(); err != nil {
			return outcome.Unknown("%w", err)
		}
	}
	return nil
}

// fileText has one length for each clock, generation and shard, so that it can be overwritten in place.
func (h *history) fileText() []byte {
	last := h.latest()
	return fmt.Appendf(nil, "%d %024dns %d %d", last.Clock, last.Time, last.Generation, last.Shard)
}

// advanceFile ignores errors, since the file stays true without it, and a bad disk must not stop the shard.
func (h *history) advanceFile() {
	if file, err := os.OpenFile(filepath.Join(h.dir, clockFile), os.O_WRONLY, 0); err == nil {
		_, _ = file.Write(h.fileText())
		_ = file.Close()
	}
}

func (h *history) save() error {
	err := renameio.WriteFile(filepath.Join(h.dir, clockFile), h.fileText(), 0o600)
	if err == nil {
		err = durable.Names(h.dir)
	}
	if err != nil {
		err = fmt.Errorf("the server cannot write %s: %w", filepath.Join(h.dir, clockFile), err)
		h.unsaved.Store(&err)
		return err
	}
	h.unsaved.Store(nil)
	return nil
}

// fault says why the server must leave the shard to the others, or returns nil.
func (h *history) fault() error {
	if err := cmp.Or(h.unsaved.Load(), h.rivalled.Load()); err != nil {
		return *err
	}
	return nil
}

// begin starts a batch's transaction, once the commit before it is on the server's own disk.
func (s *server) begin(ctx context.Context) (engine.Txn, error) {
	if s.history.unsaved.Load() != nil {
		if err := s.history.save(); err != nil {
			return nil, err
		}
	}
	return s.engine.Begin(ctx)
}

// lastCommit answers kv.OpLastCommit. Another shard's rows would lack the commit, and that shard would stop.
func (h *history) lastCommit(ctx context.Context, _ struct{}) (kv.Mark, error) {
	if err := checkID(ctx, kv.ShardID(h.shard.Load())); err != nil {
		return kv.Mark{}, err
	}
	h.committing.Lock()
	defer h.committing.Unlock()
	return h.latest(), nil
}

// away reports whether the server has seen nothing of the database for longer than a batch may take.
func (h *history) away() bool {
	present := clock.Time(h.present.Load())
	return present == 0 || clock.Now().Sub(present) > stallAfter
}

// errNeedsRoll ends a batch that is to be tried again after callRoll.
var errNeedsRoll = errors.New("the shard's other servers must be asked first")

// check has a batch check the shard's history. After an error the batch must be aborted.
func (h *history) check(b *shard.Batch, known evidence) error {
	id := b.Settings().ID()
	if id != kv.Unnamed {
		h.shard.Store(uint64(id))
	}
	called := cmp.Or(h.roll, &roll{})
	h.roll = nil
	h.tenure.see(b.View)
	switch {
	case b.Err() != nil:
		return nil // Finish reports it.
	case called.database == b.Database():
	case b.Roll(h.away() || h.database.Load() != b.Database() || !h.tenure.allows(leaseNeeded(b.View), renewBefore)) != nil:
		return errNeedsRoll
	default:
		called = &roll{}
	}
	if id == kv.Unnamed {
		// The last commit was to a shard that this empty one has replaced. Its time still matters if a dump is being loaded.
		h.last.Store(&kv.Mark{Time: known.own.Time})
		h.reminders.expected.Store(false)
		h.hearing.until.Store(nil)
	}
	b.CheckHistory(append(called.commits, known.commitsFor(b.View)...)...)
	if called.rival != "" && !b.Stopped() {
		err := outcome.Refused("the shard's server %s uses another database than this one does", called.rival)
		h.rivalled.Store(&err)
		h.database.Store(0)
		return err
	}
	h.rivalled.Store(nil)
	if err := h.awaited(known, b.View); err != nil {
		return err
	}
	if !h.tenure.allows(leaseNeeded(b.View), 0) {
		return errUnleased
	}
	// The witnesses are asked only now, when no other database can confirm any more.
	if known.doubts(b.View) && !called.proves {
		h.roll = called
		return errDoubt
	}
	h.doubts.settled.Store(b.Era())
	if known.Lasting {
		b.ExpectReminders()
	}
	if !b.Stopped() {
		h.database.Store(b.Database())
		h.doubts.sure.Store(id != kv.Unnamed)
	}
	if err := known.fenced(b.View); err != nil {
		h.roll = called
		return err
	}
	h.waiting.Store(nil)
	return nil
}

// afterFailedCheck seeks what an aborted batch lacked, and returns what runBatch does.
func (s *server) afterFailedCheck(ctx context.Context, b *shard.Batch, jobs []*job, err error) (left []*job, backlog bool) {
	if errors.Is(err, errNeedsRoll) {
		s.callRoll(ctx, b)
		return jobs, true
	}
	if errors.Is(err, errUnrecorded) {
		if err = refusal(s.recordStandbys(ctx)); err == nil {
			return jobs, true
		}
	}
	var appeal kv.Appeal
	if errors.Is(err, errDoubt) {
		var term uint64
		if group := s.forwarder.group; group != nil {
			term = group.Status().Term
		}
		appeal = s.history.doubts.raise(b.View, term)
	}
	s.borrowReminder(ctx, b.Settings(), appeal)
	s.history.waiting.Store(&err)
	s.report(err)
	endAll(jobs, err)
	return nil, false
}

// callRoll asks the shard's servers what an aborted batch needed to know. It waits for
// as long as a commit to the database's last start can have been under way.
func (s *server) callRoll(ctx context.Context, b *shard.Batch) {
	id, servers, h := b.Settings().ID(), b.Roll(true), &s.history
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	called, reminder, bid := &roll{database: b.Database()}, h.reminders.latest.Load(), h.tenure.ask()
	whole, sure := true, true
	for i, answer := range s.peers.CallRoll(ctx, id, servers) {
		called.commits, whole, sure = append(called.commits, answer.Mark), whole && answer.Whole, sure && answer.Sure
		if answer.Database != 0 && answer.Database != called.database {
			called.rival = servers[i]
		}
	}
	if called.proves = whole && sure; !whole {
		h.reminders.outdated.Store(reminder) // The managers must speak for the silent server.
	} else if called.rival == "" && bid.Database == called.database {
		h.reminders.outdated.Store(nil)
		h.tenure.extend(bid)
	}
	h.roll = called
}
