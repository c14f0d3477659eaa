// Package replica runs one member of a replicated state machine: a Raft group
// whose state is a Pebble database. The manager is one such group, and so is
// each shard of the embedded store.
//
// Every decision is made in package consensus. This package gives it a clock,
// sockets and a disk.
//
// # Goroutines
//
// One mutex guards the core. Whoever has an input takes it, steps the core, and
// hands the resulting work to these, none of which it waits for: the log
// writer, the applier, a sender for each peer, and one for each outgoing
// snapshot. It writes a small message itself, if the socket has room.
// A ticker keeps time, housekeeping watches free space, a trimmer drops old log,
// a preparer writes log files ahead of need, a probe tries the disk,
// a reclaimer frees space when little is left, and one more stores the tokens' file.
package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// MaxCommand is the size of the largest command, in bytes.
const MaxCommand = 8 << 20

// Reserved is the first byte of the keys that the replica keeps for itself. A
// Machine must not write them or an empty key, and must keep its iterators
// below them.
const Reserved = statedb.Reserved

// A Machine is the deterministic state machine that a group replicates. Its
// methods are called from one goroutine at a time.
type Machine interface {
	// Restore says that the whole state was replaced, so anything cached from
	// it must be rebuilt. Open calls it first. After a restart the state may
	// be older than before; the missing commands are then applied again.
	Restore(state pebble.Reader) error
	// Apply executes a committed command. The batch is indexed, so reads see
	// earlier commands; the replica commits it. Indexes only rise. The result
	// goes to the proposer. An error means that the disk failed and stops the
	// replica: a bad command must give a result instead. Command must not be
	// changed, and may be kept.
	Apply(state *pebble.Batch, index uint64, command []byte) (result any, err error)
}

// Config describes one replica.
type Config struct {
	Dir     string      // created if missing, and used by nothing else
	Address string      // where the other members reach Server
	Members []string    // the first members' addresses, Address included, or none for a spare; later the log decides
	Role    pki.Role    // of every member
	Dialer  *rpc.Dialer // reaches the other members
	Server  *rpc.Server // Open registers its services here
	// CatchUp, if set, runs after a start, once the state has caught up and
	// before the replica is trusted. It fetches whatever the state refers to
	// from the other members, and is run again until it succeeds. After an
	// election that needed every member, trust does not wait for it.
	CatchUp func(ctx context.Context, others []string) error
	// Found, if set, returns the first command of a group that this replica is told to found. It is given the founder's own, or nil.
	Found func(founder pki.Identity, first []byte) ([]byte, error)
	// CacheBytes and MemtableBytes size Pebble. The defaults suit a small state.
	CacheBytes, MemtableBytes int64
	// LogBytes is how much of the applied log stays in memory, and the size of
	// a log file. The default is 16 MiB.
	LogBytes int
	// PacedProposals says that the proposer spaces its commands itself. They then
	// start at once, and only rounds for reads wait their turn, which took a write's p50
	// from 2.8 to 2.1 ms. It is off because nothing else would bound the rounds of a proposer
	// that does not pace. Shards turn it on (journal/store-speed.md).
	PacedProposals bool
	// DeferAppends spares the followers that a commit does not need: they get the log
	// in bulk, a few milliseconds late, which saves about a sixth of a busy shard's CPU. It is
	// off because a follower that stalls then delays a commit by up to deferFor. Turn it on
	// for a group that commits all the time, as shards do (journal/store-cost.md).
	DeferAppends bool
	// QuickFailover replaces a silent leader after 0.4 s, not 0.75. It is off because a
	// shorter stall then causes an election. Turn it on for a group that requests wait for,
	// and whose new leader can serve at once, as shards do (journal/store-reachability.md).
	QuickFailover bool
	// KeepMark keeps a mark in the host's memory, by which the replica can count after its process has crashed,
	// though too few others are up to admit it. The commands turn it on. It is off for replicas that
	// a test runs in its own process, for which every stop stands for a reboot (journal/crash-marks.md).
	KeepMark bool
	// KeepLog, if set, reads from the state the entry after which a backup still needs the log, or 0.
	// That is kept within the same limits as for a member that is behind.
	KeepLog func(state Getter) uint64
	// Relay is given the Relay of some proposals that other members made, once they are
	// committed, and before their proposers know. It must neither wait nor call the group.
	Relay  func([]byte)
	Logger *slog.Logger // default slog.Default()
	FS     vfs.FS       // default the operating system's

	// Benchmarks override these defaults.
	pipeline   int
	roundEvery time.Duration
}

type (
	// Status is a replica's view of its group.
	Status = consensus.Status
	// Member is one member of a group, as another sees it.
	Member = consensus.Member
	// NotLeader is the cause of a refusal by a replica that does not lead.
	// Find a pointer to it with errors.As.
	NotLeader = consensus.NotLeader
)

// RecoveryEpoch is the same for two terms only if no Operator.Recover came between them.
func RecoveryEpoch(term uint64) uint64 { return consensus.RecoveryEpoch(term) }

// Behind is what a trusted replica is Waiting for while it does not keep up with its leader.
const Behind = consensus.Behind

// These are as in package consensus.
const (
	LostMajority = consensus.LostMajority
	AwaitsCopy   = consensus.AwaitsCopy
)

// ErrDiskFull is the cause of a refusal for lack of space.
var ErrDiskFull = consensus.ErrDiskFull
