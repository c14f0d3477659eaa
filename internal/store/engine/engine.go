// Package engine says what a shard needs from its storage: ordered rows of
// bytes, with serializable transactions that survive the loss of a machine. An
// engine knows nothing of records. Package shard decides everything, once, on
// the server that runs the transaction, and the engine keeps the effects.
package engine

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// Engine is the storage of one shard, as one of its servers sees it. It is safe
// for concurrent use, except that each Begin must follow the last one's Commit
// or Abort.
type Engine interface {
	// Describe works even if the server cannot serve.
	Describe(ctx context.Context) (kv.Description, error)
	// Found sets up a new shard of the given servers. It does nothing to an existing one.
	Found(ctx context.Context, servers []string) error
	// Await returns once this server seems able to run transactions.
	Await(ctx context.Context) (kv.Description, error)
	// View runs read on a durable state that holds every transaction committed
	// before the call. What it read counts only if View returns nil.
	View(ctx context.Context, read func(Reader) error) error
	// Begin starts the next transaction. It may see earlier ones that have not
	// committed yet, and then fails if they do.
	Begin(ctx context.Context) (Txn, error)
	// Snapshot prepares a snapshot, which reads under ctx. It must be closed before the engine is.
	Snapshot(ctx context.Context) (Snapshot, error)
	// Done is closed if the engine stops by itself. Close then gives the reason.
	Done() <-chan struct{}
	Close() error
}

// Row is a key and its value, which is never empty.
type Row struct {
	Key   string
	Value []byte
	// New, in Changes, may be set if the key had no row before the transaction. If the row
	// is soon deleted again, as a lock is, an engine then need keep no trace of it.
	New bool
}

// Reader reads one state. Values must not be changed, and may be kept.
type Reader interface {
	// Get returns the value of each key, or nil. The keys are sorted.
	Get(keys []string) ([][]byte, error)
	// Range returns, in order, the first rows with from <= key < to. It stops
	// after the given number of rows, or once their values have the given size.
	Range(from, to string, rows, bytes int) ([]Row, error)
}

// MaxAhead is about the most bytes that are read ahead for one batch.
const MaxAhead = 16 << 20

// ErrTooLarge says that the values of some keys have over MaxAhead bytes.
var ErrTooLarge = errors.New("the rows are too large to read at once")

// An AheadReader is a Reader that has to copy the values which it returns.
type AheadReader interface {
	// GetAhead is Get, but may give up with ErrTooLarge, after which the reader can still be used.
	GetAhead(keys []string) ([][]byte, error)
}

// A ClockReader is the Reader of a View or a Txn.
type ClockReader interface {
	// Clock may be called after the first Get. In a View, only a clock that MayRewind is read.
	Clock() Reading
}

// Txn is a transaction. Nothing that it read counts until it has committed.
type Txn interface {
	Reader
	ClockReader
	// Full reports whether the transaction should add no data.
	Full() bool
	// Commit calls done, perhaps later and on another goroutine, with nil or an
	// error that matches outcome.ErrRefused or outcome.ErrUnknown.
	Commit(changes Changes, done func(error))
	Abort()
}

// A DropLimiter is a transaction of an engine whose work for a drop grows with the rows in it.
type DropLimiter interface {
	// LimitDrop returns the end of as much of a range as one transaction should drop.
	LimitDrop(from, to string) (string, error)
}

// A RelayTxn is a transaction of an engine in which another server may learn of a
// commit before the one that makes it.
type RelayTxn interface {
	// CommitAndRelay is Commit. It may also give message to another server, once the
	// changes are committed. Relayed says that it probably has.
	CommitAndRelay(changes Changes, message []byte, done func(relayed bool, err error))
}

// SnapshotIdle is how long a Snapshot may lie unread.
const SnapshotIdle = time.Minute

// A Snapshot keeps one state for a long read, while transactions go on.
type Snapshot interface {
	// Pin comes before any read, and within a transaction that has made its first Get.
	// It takes the state from which that began, which counts only if that commits.
	Pin(ctx context.Context) error
	Reader
	Close()
}

// A Reading is the time on some clock. Only those of one clock can be compared.
// A clock must not go back in time together with the rows, since it is what keeps
// revisions unique. One that starts again needs a Clock that no shard has had before.
type Reading struct {
	Clock uint64
	Time  time.Duration
	// FormerClock is the name under which v0.5.0 stored the same clock, if MayRewind is set.
	FormerClock uint64
	// Lineage changes if the engine knows that committed transactions may have been lost.
	// It is 0 while the engine needs the row OriginKey, and lacks it.
	Lineage uint64
	// MayRewind says that a new Clock may come with older rows and the same Lineage.
	// Clock is then the date at which Time was 0, in microseconds.
	MayRewind bool
	// Database tells one start of a database from every other, and from every copy. It is 0 unless MayRewind is set.
	Database uint64
	// Era changes whenever the engine cannot prove that the rows descend from those that it gave before.
	Era uint64
	// Streamed means that the database ran as a standby in this era.
	Streamed bool
	// Cluster is PostgreSQL's system identifier, which a primary shares with its standbys and with copies of its files.
	// It is 0 if no standby is ever promoted.
	Cluster uint64
	// Replication is set if MayRewind is.
	Replication Replication
	// Exact says that the shard and all its clients have this one clock, so it cannot be fast.
	Exact bool
}

// Replication names the database servers that have a transaction once it has committed.
type Replication struct {
	// Timeline grows with each promotion, from 1.
	Timeline uint64
	// Primary is the name that the database's server has, or would have, as a standby.
	Primary string
	// Standbys has the names of the synchronous standbys, in order. Nameless means that there is another, which no name tells apart.
	Standbys []string
	Nameless bool
}

// OriginKey is a row that is written only once, so that an engine can tell if the rows have been put back from a copy.
const OriginKey = "o"

// MaxChanges is the most bytes that the Changes of a transaction may hold.
const MaxChanges = 4<<20 - 64<<10

// Changes are the effects of a transaction.
type Changes struct {
	// Rows are sorted. A nil Value deletes its key.
	Rows []Row
	// The rows with DropFrom <= key < DropTo are deleted first.
	DropFrom, DropTo string
	// Format is that of the rows. A server that does not know it must not take the changes.
	Format uint64
}
