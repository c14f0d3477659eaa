package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/base/outcome"
)

// Limits on waiting requests. Past them, new ones are refused.
const (
	maxBacklog = 64 << 20 // bytes of proposals that are not yet committed
	maxReads   = 1 << 16
	maxRounds  = 2 // quorum rounds under way at once
)

// NotLeader is the cause of a refusal by a replica that does not lead.
type NotLeader struct {
	Leader string // an address, or "" if none is known
}

func (e *NotLeader) Error() string {
	if e.Leader == "" {
		return "not the leader, and none is known"
	}
	return "not the leader, which is " + e.Leader
}

// ErrDiskFull is the cause of a refusal for lack of space.
var ErrDiskFull = errors.New("the disk is nearly full")

// Proposal is a command to commit.
type Proposal struct {
	Tag      any // not nil; comes back in one Command or one Answer
	Command  []byte
	Term     uint64 // if not zero, the only term in which to propose it
	Reclaims bool   // it frees space, so a nearly full disk takes it
	// Relay, if not nil, may come out in the Work of a follower that knows the
	// command to be committed. It is neither logged nor sent again.
	Relay []byte
}

// requests are the callers that wait on a leader.
type requests struct {
	queued  []proposed // not yet in the log
	pending []proposed // in the log, in order
	backlog int
	batches []uint64 // the last index of each uncommitted batch

	synced   uint64 // the last index that the leader has acknowledged to itself
	unsynced int    // how many of the last pending ones sendRelays has yet to see
	relayed  uint64 // the last index whose relay was sent

	readers     []any       // waiting for a round to begin
	rounds      []readRound // in order; the first ended ones have their final index
	ended       int
	piggybacked []readRound // in order; their round is the commit of a batch
	reads       int
}

type proposed struct {
	tag     any
	entry   *pb.Entry
	index   uint64
	relay   []byte
	relayer uint64 // the seat that was sent it
}

// readRound is a quorum round, and the reads that arrived before it began.
type readRound struct {
	readers []any
	index   uint64
}

func (c *Core) answer(tag any, err error) {
	if tag != nil {
		c.work.Answers = append(c.work.Answers, Answer{tag, c.hard.Term, err})
	}
}

func (c *Core) notLeader() error { return outcome.Refused("%w", &NotLeader{c.leader()}) }

// Propose asks for a command to be committed, or refuses it at once. If an
// accepted proposal commits, so have all accepted before it in the same term.
func (c *Core) Propose(p Proposal) error {
	switch {
	case c.role != raft.StateLeader || p.Term != 0 && p.Term != c.hard.Term:
		return c.notLeader()
	case !p.Reclaims && c.outOfSpace():
		return outcome.Refused("%w", ErrDiskFull)
	case c.requests.backlog > maxBacklog:
		return outcome.Refused("over %d MiB of commands wait to commit", maxBacklog>>20)
	}
	c.queue(p.Tag, commandData(p.Command), p.Relay)
	c.settle()
	return nil
}

func (c *Core) queue(tag any, data, relay []byte) {
	r, entry := &c.requests, &pb.Entry{Data: data}
	r.queued = append(r.queued, proposed{tag: tag, entry: entry, relay: relay})
	r.backlog += entryBytes(entry)
}

// outOfSpace reports whether a commit would need a nearly full disk.
func (c *Core) outOfSpace() bool {
	roomy, full := 1, 0
	for seat, p := range c.others() {
		if c.present(seat, quorumTicks) && p.is(isFull) {
			full++
		} else if c.present(seat, quorumTicks) {
			roomy++
		}
	}
	return c.disk.full || full > 0 && roomy < c.majority()
}

// startBatch puts the queued proposals in the log, unless the disk is busy or
// the pipeline is full. They would have to wait for those anyway, and as one
// batch they cost one fsync, and one packet each way for each follower.
func (c *Core) startBatch() {
	r := &c.requests
	r.batches = slices.DeleteFunc(r.batches, func(last uint64) bool { return last <= c.hard.Commit })
	if len(r.queued) == 0 || c.holdsProposals() || len(c.disk.writes) > 0 ||
		len(r.batches) >= c.config.Pipeline || c.now < c.election.yieldUntil {
		return
	}
	entries := make([]*pb.Entry, len(r.queued))
	for i, p := range r.queued {
		entries[i], p.index = p.entry, c.last.Index+1+uint64(i)
		r.pending = append(r.pending, p)
	}
	r.unsynced += len(entries)
	last := c.last.Index + uint64(len(entries))
	r.batches, c.work.Round = append(r.batches, last), true
	if len(r.readers) > 0 {
		r.piggybacked, r.readers = append(r.piggybacked, readRound{r.readers, last}), nil
	}
	clear(r.queued)
	r.queued = r.queued[:0]
	c.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(c.seat), Entries: entries})
}

// committed returns the proposal at index, or else one without a tag.
func (r *requests) committed(index uint64) proposed {
	if len(r.pending) == 0 || r.pending[0].index != index {
		return proposed{}
	}
	p := r.pending[0]
	r.pending[0], r.pending = proposed{}, r.pending[1:]
	r.backlog, r.unsynced = r.backlog-entryBytes(p.entry), min(r.unsynced, len(r.pending))
	return p
}

func (c *Core) failRequests() {
	r, refusal := c.requests, c.notLeader()
	c.requests = requests{}
	for _, p := range r.pending {
		c.answer(p.tag, outcome.Unknown("the leader was deposed before the command committed"))
	}
	for _, p := range r.queued {
		c.answer(p.tag, refusal)
	}
	for _, round := range slices.Concat(r.rounds, r.piggybacked, []readRound{{readers: r.readers}}) {
		for _, tag := range round.readers {
			c.answer(tag, refusal)
		}
	}
}

// Idle reports whether every proposal has had its answer.
func (c *Core) Idle() bool {
	return c.requests.backlog == 0 && !slices.ContainsFunc(c.disk.applies, func(a *Apply) bool { return a.awaited })
}

// Hold says whether new rounds must wait, which lets the caller pace them more
// finely than by ticks. Held requests start with the next input after it is lifted.
func (c *Core) Hold(held bool) { c.held = held }

// Holding reports whether requests wait for a hold to be lifted.
func (c *Core) Holding() bool {
	return c.held && len(c.requests.readers) > 0 || c.holdsProposals() && len(c.requests.queued) > 0
}

func (c *Core) holdsProposals() bool { return c.held && !c.config.PacedProposals }

// Resume lifts a hold, and starts what waited.
func (c *Core) Resume() {
	if c.held = false; c.node != nil {
		c.settle()
	}
}
