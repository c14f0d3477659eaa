package store

import (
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

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// clockFile names the start of the database under which a PostgreSQL server last committed, and the time of
// its first commit there. With it a server notices that it was restarted on another copy of its database,
// which has been running all along. It is written after that commit, since until then the server needs the old one.
const clockFile = "database-start"

// A history is what a server knows of its own commits; see shard.Batch.CheckHistory.
type history struct {
	// committing is held while a PostgreSQL server commits, until last is set. So no
	// write that is acknowledged after a roll call is later than the answer to that.
	committing sync.Mutex
	last       atomic.Pointer[kv.Mark]
	// dir holds clockFile, unless it is empty.
	dir string
	// unsaved is set while clockFile is out of date. The server acknowledges nothing meanwhile.
	unsaved atomic.Pointer[error]
	// roll holds the answers to a roll call under rollClock, for the next batch.
	roll      []kv.Mark
	rollClock uint64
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
	clock, since, _ := strings.Cut(string(text), " ")
	if last.Clock, err = strconv.ParseUint(clock, 10, 64); err == nil && since != "" {
		last.Since, err = time.ParseDuration(since)
	}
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
	changed := h.dir != "" && commit.Clock != h.latest().Clock
	h.last.Store(&commit)
	if changed {
		if err := h.save(); err != nil {
			return outcome.Unknown("%w", err)
		}
	}
	return nil
}

func (h *history) save() error {
	last := h.latest()
	err := renameio.WriteFile(filepath.Join(h.dir, clockFile), fmt.Appendf(nil, "%d %v", last.Clock, last.Time), 0o600)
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
	if err := h.unsaved.Load(); err != nil {
		return *err
	}
	return nil
}

// begin starts a batch's transaction, once the commit before it is on the server's own disk.
func (s *server) begin(ctx context.Context) (engine.Txn, error) {
	if s.history.fault() != nil {
		if err := s.history.save(); err != nil {
			return nil, err
		}
	}
	return s.engine.Begin(ctx)
}

// lastCommit answers kv.OpLastCommit.
func (h *history) lastCommit(context.Context, struct{}) (kv.Mark, error) {
	h.committing.Lock()
	defer h.committing.Unlock()
	return h.latest(), nil
}

// check has a batch check the shard's history, unless that needs a roll call first.
func (h *history) check(b *shard.Batch) (checked bool) {
	roll := h.roll
	h.roll = nil
	if b.Roll() != nil && (roll == nil || h.rollClock != b.Mark().Clock) {
		return false
	}
	if h.latest().Time == 0 && b.Err() == nil && b.Settings().Map == nil {
		h.last.Store(nil) // The file speaks of a database that this empty one has replaced.
	}
	b.CheckHistory(h.latest(), roll)
	return true
}

// callRoll asks the shard's servers what an aborted batch needed to know. It waits for
// as long as a commit to the database's last start can have been under way.
func (s *server) callRoll(ctx context.Context, b *shard.Batch) {
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	s.history.roll, s.history.rollClock = s.peers.CallRoll(ctx, b.Roll()), b.Mark().Clock
	for i, commit := range s.history.roll {
		if commit.Time == 0 {
			s.log.Warn("the database has started again, and a server that is silent or has restarted cannot show that it lost nothing", "server", b.Roll()[i])
		}
	}
}
