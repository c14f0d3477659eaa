package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/outcome"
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
}

// requests are the callers that wait on a leader.
type requests struct {
	queued  []proposed // not yet in the log
	pending []proposed // in the log, in order
	backlog int
	batches []uint64 // the last index of each uncommitted batch

	readers []any   // waiting for a round to begin
	rounds  []round // in order; the first ended ones have an index
	ended   int
	reads   int
}

type proposed struct {
	tag   any
	entry *pb.Entry
	index uint64
}

// round is a quorum round, and the reads that arrived before it began.
type round struct {
	readers []any
	index   uint64
}

func (c *Core) answer(tag any, err error) {
	c.work.Answers = append(c.work.Answers, Answer{tag, c.hard.Term, err})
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
	c.queue(p.Tag, commandData(p.Command))
	return nil
}

func (c *Core) queue(tag any, data []byte) {
	r, entry := &c.requests, &pb.Entry{Data: data}
	r.queued = append(r.queued, proposed{tag: tag, entry: entry})
	r.backlog += weight(entry)
	c.settle()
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

// Replace asks for a seat to move to another address. Its former holder is not
// counted from then on, so the other members must be a majority by themselves.
func (c *Core) Replace(tag any, from, to string) {
	seat := uint64(slices.Index(c.addresses, from) + 1)
	support := 1
	for other, p := range c.others() {
		if other != seat && c.present(other, recentTicks) && p.is(isTrusted) {
			support++
		}
	}
	switch {
	case !c.leading():
		c.answer(tag, c.notLeader())
	case seat == 0:
		c.answer(tag, fmt.Errorf("%s is not one of the members %v", from, c.addresses))
	case CheckAddresses([]string{to}) != nil || slices.Contains(c.addresses, to):
		c.answer(tag, fmt.Errorf("%q cannot be a new member of %v", to, c.addresses))
	case len(c.addresses) == 1:
		c.answer(tag, errors.New("the only member cannot be replaced: use a backup"))
	case seat == c.seat:
		c.Resign()
		c.answer(tag, outcome.Refused("%s must first stop leading", from))
	case support < c.majority() || len(c.moves) > 0 || slices.ContainsFunc(c.requests.queued, isMove):
		c.answer(tag, outcome.Refused("replacing %s needs a trusted majority without it, and no other replacement under way", from))
	default:
		c.queue(tag, moveEntry(seat, to))
	}
}

func isMove(p proposed) bool { return hasKind(p.entry, entryMove) }

// startBatch puts the queued proposals in the log, unless the disk is busy or
// the pipeline is full. They would have to wait for those anyway, and as one
// batch they cost one fsync, and one packet each way for each follower.
func (c *Core) startBatch() {
	r := &c.requests
	r.batches = slices.DeleteFunc(r.batches, func(last uint64) bool { return last <= c.hard.Commit })
	if len(r.queued) == 0 || len(c.disk.writes) > 0 || len(r.batches) >= c.config.Pipeline || c.now < c.election.yieldUntil {
		return
	}
	entries := make([]*pb.Entry, len(r.queued))
	for i, p := range r.queued {
		entries[i], p.index = p.entry, c.last.Index+1+uint64(i)
		r.pending = append(r.pending, p)
	}
	r.batches = append(r.batches, c.last.Index+uint64(len(entries)))
	clear(r.queued)
	r.queued = r.queued[:0]
	c.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(c.seat), Entries: entries})
}

// committed returns the tag of the proposal at index, if there is one.
func (r *requests) committed(index uint64) any {
	if len(r.pending) == 0 || r.pending[0].index != index {
		return nil
	}
	p := r.pending[0]
	r.pending[0], r.pending = proposed{}, r.pending[1:]
	r.backlog -= weight(p.entry)
	return p.tag
}

// Confirm asks for proof that this replica leads. The answer comes once a
// quorum round that began later has ended, and the state has caught up with it.
func (c *Core) Confirm(tag any) {
	switch r := &c.requests; {
	case c.role != raft.StateLeader:
		c.answer(tag, c.notLeader())
	case r.reads >= maxReads:
		c.answer(tag, outcome.Refused("%d reads wait for a quorum", maxReads))
	default:
		r.readers = append(r.readers, tag)
		r.reads++
		c.settle()
	}
}

func (c *Core) startRound() {
	if r := &c.requests; len(r.readers) > 0 && len(r.rounds)-r.ended < maxRounds && c.leading() {
		r.rounds, r.readers = append(r.rounds, round{readers: r.readers}), nil
		c.node.ReadIndex(nil) // Raft ends rounds in order
	}
}

func (c *Core) roundEnded(index uint64) {
	if r := &c.requests; r.ended < len(r.rounds) {
		r.rounds[r.ended].index = index
		r.ended++
		c.answerReads()
	}
}

func (c *Core) answerReads() {
	for r := &c.requests; r.ended > 0 && r.rounds[0].index <= c.log.applied.Index; r.ended-- {
		for _, tag := range r.rounds[0].readers {
			c.answer(tag, nil)
		}
		r.reads -= len(r.rounds[0].readers)
		r.rounds = slices.Delete(r.rounds, 0, 1)
	}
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
	for _, round := range append(r.rounds, round{readers: r.readers}) {
		for _, tag := range round.readers {
			c.answer(tag, refusal)
		}
	}
}
