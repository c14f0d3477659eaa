// Package statedb keeps a replica's applied state in Pebble, together with the
// checkpoint that says how much of the log it reflects.
//
// Pebble's own write-ahead log is off, since the Raft log is one already. A
// crash takes the state back to its last flush, checkpoint included.
package statedb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/diskwatch"
)

// Reserved is the first byte of the keys that this package keeps for itself.
const Reserved = 0xff

// format is the first byte of an encoded checkpoint, and versions the database.
const format = 1

var (
	checkpointKey = []byte{Reserved, 'c'}
	everyKey      = pebble.KeyRange{Start: []byte{0}, End: []byte{Reserved, 0xff}}
)

const (
	stateDir    = "state"
	nextDir     = "state.next" // a state that is about to replace it
	stagingDir  = "staging"    // a copy of records that is arriving
	incomingDir = "incoming"   // a copy of files that is arriving
	outgoingDir = "outgoing"   // copies of files that other replicas are fetching
)

// Options say where a database is, and how large.
type Options struct {
	FS                        vfs.FS
	Dir                       string // holds the directories below
	CacheBytes, MemtableBytes int64
	Logger                    *slog.Logger
	// Failed is told if a flush or compaction fails for good. Pebble would try it again without a pause.
	Failed func(error)
	// Damaged is told of a table that is missing, or fails its checksums. The read that met it fails too.
	Damaged func(error)
}

// DB is an open database. InstallIncoming replaces the embedded one: see Pin.
type DB struct {
	*pebble.DB
	options *pebble.Options
	fs      vfs.FS
	dir     string
	gentle  *throttledFS
	pins    pins
}

func (db *DB) path(names ...string) string {
	return db.fs.PathJoin(append([]string{db.dir}, names...)...)
}

// Open opens or creates a database, and returns its checkpoint.
func Open(o Options) (*DB, consensus.Checkpoint, error) {
	// Writes wait beyond this many. A large batch that awaits its flush takes about two.
	const memtables = 8
	gentle := &throttledFS{FS: manifestFS{o.FS}}
	options := &pebble.Options{
		FS:                          gentle,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		MemTableSize:                uint64(o.MemtableBytes),
		MemTableStopWritesThreshold: memtables,
		// Pebble takes its memtables out of the cache's size.
		CacheSize:                  o.CacheBytes + 2*o.MemtableBytes,
		L0CompactionThreshold:      2 * startDepth, // Pebble counts each layer twice
		L0StopWritesThreshold:      64,
		LBaseMaxBytes:              max(64<<20, 4*o.MemtableBytes),
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     logger{o.Logger},
		// The manifest grows with each flush. Past this size Pebble rewrites it, but
		// only once its edits outnumber the files that it lists.
		MaxManifestFileSize: 2 << 10,
	}
	options.TargetFileSizes[0] = max(2<<20, o.MemtableBytes/8)
	options.Levels[0].BlockSize = 16 << 10                  // each is a system call
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // lower levels inherit both
	// An ingestion that waits among the memtables is durable only through the log that is off.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EventListener = &pebble.EventListener{WriteStallBegin: func(stall pebble.WriteStallBeginInfo) {
		o.Logger.Warn("the state's writes wait for the disk", "reason", stall.Reason)
	}}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { o.Damaged(info.Details) }
	options.EventListener.BackgroundError = func(err error) {
		if diskwatch.Exhausted(err) {
			o.Logger.Error("state database", "error", err)
		} else {
			o.Failed(err)
		}
	}
	options.EnsureDefaults()
	db := &DB{options: options, fs: o.FS, dir: o.Dir, gentle: gentle}
	db.pins.changed.L = &db.pins.mu
	if err := db.open(); err != nil {
		return nil, consensus.Checkpoint{}, err
	}
	at, err := checkpointOf(db.DB)
	if err = errors.Join(err, o.FS.RemoveAll(db.path(stagingDir)), o.FS.RemoveAll(db.path(outgoingDir))); err != nil {
		return nil, consensus.Checkpoint{}, errors.Join(err, db.Close())
	}
	return db, at, nil
}

// checkpointOf returns the zero value for an empty state.
func checkpointOf(state pebble.Reader) (consensus.Checkpoint, error) {
	encoded, closer, err := state.Get(checkpointKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return consensus.Checkpoint{}, nil
	} else if err != nil {
		return consensus.Checkpoint{}, err
	}
	defer closer.Close()
	return decodeCheckpoint(encoded)
}

// Close lets the running compactions finish at full speed, and closes the database.
func (db *DB) Close() error {
	if db.gentle.db.Swap(nil) == nil {
		return nil // A swap has closed it, and failed to open the next.
	}
	return db.DB.Close()
}

// Flush makes the state durable, unless ctx ends first.
func (db *DB) Flush(ctx context.Context) error {
	return db.Pinned(func() error {
		flushed, err := db.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
}

// Size returns the bytes in the state's tables.
func (db *DB) Size() (size int64) {
	_ = db.Pinned(func() error { size = db.Metrics().Total().TablesSize; return nil }) // A state that is not open has none.
	return size
}

// Commit commits batch, without waiting for the disk, as the state at a checkpoint.
func Commit(batch *pebble.Batch, at consensus.Checkpoint) error {
	if err := batch.Set(checkpointKey, encodeCheckpoint(at), nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func encodeCheckpoint(at consensus.Checkpoint) []byte {
	encoded, _ := cbor.Marshal(at) // numbers and strings always encode
	return append([]byte{format}, encoded...)
}

func decodeCheckpoint(encoded []byte) (at consensus.Checkpoint, err error) {
	if len(encoded) == 0 || encoded[0] != format {
		return at, fmt.Errorf("the state is not in format %d: damaged, or from a newer Placewell", format)
	}
	if err := cbor.Unmarshal(encoded[1:], &at); err != nil {
		return at, fmt.Errorf("checkpoint: %w", err)
	}
	return at, at.Check()
}

type logger struct{ *slog.Logger }

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.Error("state database", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return.
func (logger) Fatalf(format string, args ...any) {
	panic("state database: " + fmt.Sprintf(format, args...))
}
