package replica

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
)

// A continuous backup takes the state's files now and then, and the commands in between.

// ErrTrimmed marks commands that the log no longer has.
var ErrTrimmed = errors.New("the log no longer has those entries")

// A tail holds the commands that were applied since the last call of Commands, so that a reader which
// keeps up does not read the disk. It holds none before the first call, or once the reader is far behind.
type tail struct {
	mu          sync.Mutex
	open        bool
	skipped     bool // the next entries to be applied do not follow last
	after, last uint64
	commands    []consensus.Command
	bytes       int
}

func (t *tail) add(a *consensus.Apply, limit int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = a.Checkpoint.Index
	if t.open, t.skipped = t.open && !t.skipped && t.bytes < limit, false; !t.open {
		t.after, t.commands, t.bytes = t.last, nil, 0
		return
	}
	for _, command := range a.Commands {
		t.commands = append(t.commands, consensus.Command{Index: command.Index, Data: command.Data})
		t.bytes += len(command.Data)
	}
}

// skip is called when a copy of the state takes the place of some entries.
func (t *tail) skip() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skipped = true
}

// take returns the commands after an entry, if it has them all, and in any case the last entry applied.
func (t *tail) take(after uint64) (commands [][]byte, last uint64, whole bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open = t.last > 0; after < t.after {
		return nil, t.last, false
	}
	for _, command := range t.commands {
		if command.Index > after {
			commands = append(commands, command.Data)
		}
	}
	t.after, t.commands, t.bytes = t.last, nil, 0
	return commands, max(t.last, after), true
}

// Commands returns those in some applied entries that follow the given one, and the last of those entries.
// They have about LogBytes at most, and must not be changed.
func (g *Group) Commands(after uint64) (commands [][]byte, last uint64, err error) {
	commands, applied, whole := g.tail.take(after)
	if whole {
		return commands, applied, nil
	}
	err = g.use(func() error {
		entries, err := g.log.Read(after + 1)
		if err == nil && len(entries) == 0 {
			return ErrTrimmed
		}
		for _, e := range entries[:min(uint64(len(entries)), applied-after)] {
			if command, is := consensus.CommandIn(e); is {
				commands = append(commands, command)
			}
			last = e.GetIndex()
		}
		return err
	})
	return commands, last, err
}

// LogStart returns the earliest entry whose followers Commands can still give.
func (g *Group) LogStart() uint64 {
	status, _ := g.Status()
	if first, _ := g.log.Extent(); first != 0 {
		return min(first-1, status.Applied)
	}
	return status.Applied
}

// keptForBackup returns the entry after which Config.KeepLog wants the log kept.
func (g *Group) keptForBackup() uint64 {
	if g.config.KeepLog != nil {
		if after := g.config.KeepLog(g.db); after != 0 {
			return after
		}
	}
	return math.MaxUint64
}

// StateSize returns the bytes in the state's files.
func (g *Group) StateSize() int64 { return g.db.Size() }

// WithFiles calls use with a directory that has the state's files, as of the entry index or a later one.
// The context that it gives ends if the files come to take room that the disk lacks.
func (g *Group) WithFiles(ctx context.Context, use func(ctx context.Context, dir string, index uint64) error) error {
	return g.use(func() error {
		files, before, err := g.export()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		g.users.Go(func() {
			for sleep.For(ctx, housekeeping) {
				if g.crowdedBy(files) {
					cancel(ErrDiskFull)
				}
			}
		})
		err = use(ctx, g.db.ExportDir(files), before.Applied)
		return errors.Join(cmp.Or(context.Cause(ctx), err), g.db.Unexport(files))
	})
}

// Unattached returns a checkpoint for a state that belongs to no group, and from which one will be founded.
func Unattached() consensus.Checkpoint { return consensus.Genesis(1, 1, []string{"unattached:1"}) }
