// Package replica runs one member of a replicated state machine: a Raft group
// whose state is a Pebble database.
package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/pki"
	"github.com/placewell/placewell/internal/rpc"
)

// MaxCommand is the size of the largest command, in bytes.
const MaxCommand = 4 << 20

// Reserved is the first byte of the keys that the replica keeps for itself. A
// Machine must not write them, and must keep its iterators below them.
const Reserved = 0xff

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
	Dir     string      // created if missing; holds nothing else
	Address string      // where the other members reach Server
	Members []string    // the first members' addresses, Address included; later the log decides
	Role    pki.Role    // of every member
	Dialer  *rpc.Dialer // reaches the other members
	Server  *rpc.Server // Open registers its service here
	// CatchUp, if set, runs after a start, once the state has caught up and
	// before the replica asks to be trusted. It fetches whatever the state
	// refers to from the other members, and is run again until it succeeds.
	CatchUp func(ctx context.Context, others []string) error
	// CacheBytes and MemtableBytes size Pebble. The defaults suit a small state.
	CacheBytes, MemtableBytes int64
	Logger                    *slog.Logger // default slog.Default()
}

// Status is a replica's view of its group.
type Status struct {
	Address      string
	Bootstrapped bool
	Trusted      bool // false from a start until it has been admitted again
	// Leading means that this replica won Term and has applied an entry of
	// it. Only Confirm proves that it still leads.
	Leading bool
	Leader  string // an address, or "" if none is known
	Term    uint64
	Applied uint64
	Members []Member
	Waiting string // why there is no leader or no trust, for an operator
}

// Member is one member of a group, as another sees it.
type Member struct {
	Address string
	Heard   bool   // within the last election timeout; only a leader hears everyone
	Trusted bool   // by its own last message
	Match   uint64 // how much of the log it holds; known only to the leader
}

// NotLeader is the cause of a refusal by a replica that does not lead. Find
// it with errors.As.
type NotLeader struct {
	Leader string // an address, or "" if none is known
}

func (e *NotLeader) Error() string { return "not the leader; the leader is " + e.Leader }

// ErrDiskFull is the cause of a refusal for lack of space.
var ErrDiskFull = errors.New("the disk is nearly full")

// ErrBootstrapped is returned by Bootstrap if the group exists already.
var ErrBootstrapped = errors.New("the group exists already")

var errPending = errors.New("replica: not implemented")

// Group is the local member of a group. It is safe for concurrent use.
type Group struct{ db *pebble.DB }

// Open starts a replica. An empty one waits for Bootstrap or for a leader.
func Open(Config, Machine) (*Group, error) { return nil, errPending }

// Propose commits a command, and returns its result once State shows it. The
// error matches outcome.ErrRefused or outcome.ErrUnknown. The caller gives up
// command. One command costs about as much as a hundred small writes, so put
// many in each; concurrent proposals are pipelined and share fsyncs.
func (g *Group) Propose(context.Context, []byte) (any, error) { return nil, errPending }

// ProposeIn is Propose, refused unless this replica leads in the given term.
func (g *Group) ProposeIn(context.Context, uint64, []byte) (any, error) { return nil, errPending }

// Reclaim is Propose for a command that frees space: a nearly full disk takes it.
func (g *Group) Reclaim(context.Context, []byte) (any, error) { return nil, errPending }

// Confirm proves, by a quorum round that began after the call, that this
// replica leads in the returned term, and waits until State shows everything
// committed before the call. Calls share rounds. An error is a refusal.
func (g *Group) Confirm(context.Context) (term uint64, err error) { return 0, errPending }

// State reads the applied state. It must not be used after Close.
func (g *Group) State() pebble.Reader { return g.db }

// Status returns the present status, and a channel that is closed when
// Leading, Leader, Term, Trusted or the membership next changes.
func (g *Group) Status() (Status, <-chan struct{}) { return Status{}, nil }

// Done is closed when the replica has stopped; Close then gives the reason.
func (g *Group) Done() <-chan struct{} { return nil }

// Close hands over leadership and stops. Call it before closing the Server.
func (g *Group) Close() error { return errPending }

// Operator sends an operator's commands to a group.
type Operator struct {
	Dialer  *rpc.Dialer
	Role    pki.Role // of the members
	Members []string
}

// Bootstrap founds a group. Every member must be running and empty, with the
// same Config.Members. It retries until ctx ends, and returns once one leads.
func Bootstrap(context.Context, *rpc.Dialer, pki.Role, []string) error { return errPending }

// Statuses asks every member; one that does not answer has only Address and Waiting.
func (Operator) Statuses(context.Context) []Status { return nil }

// Recover ends the wait for members that are dead for good.
func (Operator) Recover(context.Context, []string) error { return errPending }

// Replace moves a member's seat to an empty replica at another address.
func (Operator) Replace(_ context.Context, _, _ string) error { return errPending }

// Backup writes the state as of some moment after the call.
func (Operator) Backup(context.Context, io.Writer) error { return errPending }

// Restore founds a group, like Bootstrap, with the state in a backup. If first
// is not nil, it is applied as a command before any other.
func (Operator) Restore(_ context.Context, _ io.ReadSeeker, _ []byte) error { return errPending }
