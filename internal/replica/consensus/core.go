package consensus

import (
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// TickEvery is how often Tick must be called. Ticks that a busy or paused
// process misses must be dropped, not made up.
const TickEvery = 50 * time.Millisecond

// Durations, in ticks.
const (
	heartbeatTicks = 2   // between heartbeats, and between hellos
	leaseTicks     = 14  // a follower stands by a silent leader for this long
	quickTicks     = 7   // or, with QuickFailover, for this long
	steadyTicks    = 100 // once it has followed that leader for this long
	quorumTicks    = 20  // a leader goes on without a majority for this long
	turnTicks      = 2   // between the campaigns of two seats
	stallTicks     = 10  // a leader whose disk takes this long gives way
	never          = -1 << 40
)

// maxAppendBytes is the most that an append carries, unless that is one entry.
const maxAppendBytes = 1 << 20

// Config describes one incarnation of a replica.
type Config struct {
	Address     string
	Incarnation uint64 // random, not zero, and never used before; also seeds the timers
	// KeepLog is how many bytes of applied entries stay in memory. A follower takes no more
	// entries while its state is behind a log of MaxLog bytes.
	KeepLog, MaxLog int
	// Pipeline is how many batches of proposals may be uncommitted at once.
	Pipeline int
	// PacedProposals exempts proposals from Hold.
	PacedProposals bool
	// DeferAppends holds back the appends that no commit needs, until SendDeferred.
	DeferAppends bool
	// QuickFailover halves the time for which followers stand by a silent leader.
	QuickFailover bool
	// Clocks reads the host's clocks, by which tokens expire. Unlike ticks, they run through a pause.
	Clocks func() Reading

	disabledRules disabledRules
}

// disabledRules switch safety rules off, so that tests can show each to be needed.
type disabledRules struct{ trustAtStart, trustAtCommit, onePhase bool }

// Core is one replica's protocol state. It is not safe for concurrent use.
type Core struct {
	config Config
	random *rand.Rand
	now    int64
	work   Work

	// node is nil until the replica knows its group and seat, from its disk
	// or from the first envelope.
	node        *raft.RawNode
	group, seat uint64
	peers       []peer // by seat; element 0 is unused
	heardGroup  int64  // the tick of the last envelope for that seat

	// Raft's state as of the last collect.
	hard Hard
	role raft.StateType
	lead uint64
	last Position

	log       stableLog
	roster    Roster      // as committed
	moves     []*pb.Entry // in the log, but not yet in roster
	addresses []string    // roster's, with moves: who may be counted
	seating   uint64      // rises when addresses change

	disk       disk
	trustState trustState
	election   election
	requests   requests
	relays     relays
	health     health
	parting    parting
	unspent    unspentTokens
	tokens     [MaxSeats + 1]token // by the seat that holds each
	held       bool
	forked     bool   // its log has commits that a recovery gave up
	acks       uint64 // how many have advanced a follower's progress
}

// New starts an incarnation from what its disk holds.
func New(config Config, stored Stored) *Core {
	c := &Core{config: config, random: rand.New(rand.NewPCG(config.Incarnation, 0))}
	c.election.heardLeader, c.disk.stalledAt = never, never
	c.parting = parting{stored: stored.Parting, storing: stored.Parting, round: round{askedAt: never}}
	c.trustState.trusted = config.disabledRules.trustAtStart

	at := stored.Checkpoint.Position
	c.roster, c.group, c.last = stored.Checkpoint.Roster, stored.Checkpoint.Roster.Group, at
	c.log.reset(at)
	c.reseat()
	c.hard = stored.Hard
	if !stored.Continues() {
		c.hard.Commit = 0
	} else if entries := stored.Entries; len(entries) > 0 {
		if first := PositionOf(entries[0]); first.Index <= at.Index {
			c.log.reset(first)
			c.log.applied, entries = at, entries[1:]
		}
		c.log.add(entries)
		c.appended(entries[at.Index-c.log.base.Index:])
	}
	if c.hard.Term < c.last.Term {
		c.hard.Term, c.hard.Vote = c.last.Term, raft.None
	}
	c.hard.Commit = min(max(c.hard.Commit, at.Index), c.last.Index)
	c.log.hard, c.disk.hard = c.hard, c.hard
	c.disk.stamp = Stamp{c.hard.Term, c.hard.Vote, c.last}

	if i := slices.Index(c.addresses, config.Address); i >= 0 {
		c.sit(c.group, uint64(i+1), len(c.addresses))
		c.inherit(stored)
		c.collect()
	}
	return c
}

// silentLogger drops Raft's logging, and keeps its panics.
type silentLogger struct{ *raft.DefaultLogger }

func (silentLogger) Infof(string, ...any) {}

// sit starts Raft in a seat of a group of the given size.
func (c *Core) sit(group, seat uint64, size int) {
	c.group, c.seat, c.peers = group, seat, make([]peer, size+1)
	c.election.hadLeader = c.now
	c.log.voters = &pb.ConfState{AutoLeave: new(false)}
	for s := range uint64(size) {
		c.log.voters.Voters = append(c.log.voters.Voters, s+1)
		c.peers[s+1].heard = never
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        seat,
		HeartbeatTick:             1, // required, but Raft is never ticked
		ElectionTick:              2,
		Storage:                   &c.log,
		Applied:                   c.log.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  4 << 20,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          16 << 20,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    silentLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		panic(err) // NewRawNode has no failure but a panic
	}
	c.node = node
}

// Tick advances time by TickEvery.
func (c *Core) Tick() {
	c.now++
	if c.node == nil || c.forked {
		return
	}
	c.tendTokens()
	c.keepParting()
	if c.parting.leaving {
		return
	}
	if c.disk.waited(c.now) >= stallTicks/2 || c.disk.trouble != "" {
		c.disk.stalledAt = c.now
	}
	if !c.leaderless() {
		c.election.hadLeader = c.now
	}
	c.judgeHealth()
	c.dropRuns()
	if c.role == raft.StateLeader {
		c.tickLeader()
	} else {
		c.tickFollower()
	}
	c.settle()
}

// step hands Raft a message. Its errors only say that it ignored one.
func (c *Core) step(m *pb.Message) { _ = c.node.Step(m) }

// stepLocal fires one of the timers that Raft would run itself.
func (c *Core) stepLocal(t pb.MessageType) {
	c.step(&pb.Message{Type: t.Enum(), From: new(raft.LocalAppendThread)})
}

// settle starts whatever an input made possible. Every exported method that
// can move Raft ends with it.
func (c *Core) settle() {
	c.collect()
	if c.role == raft.StateLeader {
		c.handOver()
	}
	if c.role == raft.StateLeader {
		c.sendRelays()
		c.startBatch()
		c.startRound()
		c.collect()
	}
	c.startRecall()
	c.startDisk()
}

// collect turns Raft's output into work. It runs after each input, so every
// envelope is addressed by what was known when Raft made its message.
func (c *Core) collect() {
	for c.node.HasReady() {
		ready := c.node.Ready()
		wasLeader, was := c.role == raft.StateLeader, c.hard
		if h := ready.HardState; !raft.IsEmptyHardState(h) {
			c.hard = Hard{h.GetTerm(), h.GetVote(), h.GetCommit()}
		}
		if s := ready.SoftState; s != nil {
			c.role, c.lead = s.RaftState, s.Lead
		}
		if wasLeader && (c.role != raft.StateLeader || c.hard.Term != was.Term) {
			c.deposed()
		} else if !wasLeader && c.role == raft.StateLeader {
			c.election.ledSince, c.election.failures = c.now, 0
		}
		if c.hard.Vote != raft.None && (c.hard.Term != was.Term || c.hard.Vote != was.Vote) {
			c.campaigning()
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			c.last, c.moves = c.disk.offered.Position, nil
			c.setRoster(c.disk.offered.Roster, c.last.Index)
			c.forgetTokens()
			c.dropClaim()
		}
		c.appended(ready.Entries)
		c.trustIfElected()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				c.queueWrite(m)
			case raft.LocalApplyThread:
				c.queueApply(m)
			default:
				c.sendRaft(m)
			}
		}
		c.trustIfElected() // again, as a move may just have been committed
		for _, read := range ready.ReadStates {
			c.roundEnded(read.Index)
		}
	}
}

func (c *Core) majority() int { return (len(c.peers)-1)/2 + 1 }
