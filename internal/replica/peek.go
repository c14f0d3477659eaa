package replica

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/replica/wal"
)

// Peek shows read the state of a replica that is not running, as it would be if its whole log were committed.
// Opening a replica writes to its directory, so Peek opens a copy in memory, and suits only a small state.
func Peek(dir string, machine Machine, read func(state pebble.Reader) error) (err error) {
	const copied, size = "replica", 1 << 20
	fs := vfs.NewMem()
	if _, err := vfs.Clone(vfs.Default, fs, dir, copied); err != nil {
		return err
	}
	ignore := func(error) {} // The read that meets a fault fails too.
	db, at, err := statedb.Open(statedb.Options{
		FS: fs, Dir: copied, CacheBytes: size, MemtableBytes: size, Logger: slog.New(slog.DiscardHandler), Failed: ignore, Damaged: ignore,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	log, all, err := wal.Open(fs, fs.PathJoin(copied, "log"), size, at.Index)
	if err != nil {
		return err
	}
	defer log.Close()
	if stored := (consensus.Stored{Checkpoint: at, Entries: all.Entries}); !stored.Continues() {
		all.Entries = nil
	}
	state := db.NewIndexedBatch()
	defer state.Close()
	for _, entry := range all.Entries {
		if command, is := consensus.CommandIn(entry); is && entry.GetIndex() > at.Index {
			if _, err := machine.Apply(state, entry.GetIndex(), command); err != nil {
				return err
			}
		}
	}
	return read(state)
}
