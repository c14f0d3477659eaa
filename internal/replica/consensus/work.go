package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// applyBytes of committed entries are worth applying before the next tick.
const applyBytes = 64 << 10

// Work is what the caller must do next. Its parts may run side by side.
type Work struct {
	// Send may be lost, delayed, reordered or duplicated. For one that
	// IsSnapshot, have the recipient copy the state, and then call SnapshotSent.
	Send []Envelope
	// Write must be made durable, and then reported with Written.
	Write *Write
	// Apply must be executed, and then reported with Applied. It need not be durable.
	Apply *Apply
	// Parting must replace the one on the disk, durably and atomically. Then call PartingStored.
	Parting *Parting
	// Answers end requests, other than proposals that committed.
	Answers []Answer
	// Relay holds the Relay of proposals that are committed, and were made elsewhere.
	Relay [][]byte
	// CatchUp asks, once, for whatever the state refers to. Then call CaughtUp.
	CatchUp bool
	// Recall, if not zero, asks for the durable log from that index on. Then call Recalled.
	Recall uint64
	// Round says that a quorum round began, for the sake of Hold. Lone says that it carries only one read.
	Round, Lone bool
}

// Write is a change to the durable log.
type Write struct {
	// Install, if set, comes first: replace the state, durably and atomically,
	// with the snapshot last offered, and discard the log. No Apply is running.
	Install *Checkpoint
	Hard    Hard
	Entries []*pb.Entry // replace any from their first index on

	local   []*pb.Message // for Raft, once durable
	replies []Envelope    // for peers, once durable
}

// Apply is a run of committed entries.
type Apply struct {
	Commands   []Command
	Checkpoint Checkpoint // to store atomically with the commands' effects

	local   []*pb.Message
	bytes   int
	awaited bool // a proposer waits for it
}

// Command is a committed command.
type Command struct {
	Index uint64
	Data  []byte
	Tag   any // the proposal's, if it was made here and is still unanswered
	// Relayed says that a follower has probably given out the proposal's Relay.
	Relayed bool
}

// Answer ends the request with the given tag.
type Answer struct {
	Tag  any
	Term uint64
	Err  error
}

// disk queues writes and applies. One of each runs at a time, and whatever
// arrives meanwhile is merged, so a slow disk gets larger batches.
type disk struct {
	writes            []*Write
	applies           []*Apply
	writing, applying bool  // element 0 has been handed out
	writeAt, applyAt  int64 // and when
	hard              Hard  // as last queued
	stamp             Stamp // of what is durable
	offered           Checkpoint
	installing        bool
	full              bool
	trouble           string // why else it should not lead
	stalledAt         int64
}

// waited returns how long the oldest running job has taken.
func (d *disk) waited(now int64) (ticks int64) {
	if d.writing {
		ticks = now - d.writeAt
	}
	if d.applying {
		ticks = max(ticks, now-d.applyAt)
	}
	return ticks
}

// Take returns the work that has arisen since it was last called. Its slices
// are valid until the next call of any other method.
func (c *Core) Take() Work {
	work := c.work
	c.work = Work{Send: work.Send[:0], Answers: work.Answers[:0], Relay: work.Relay[:0]}
	return work
}

// SetFull says whether the disk is nearly full.
func (c *Core) SetFull(full bool) { c.disk.full = full }

// SetTrouble says why this replica should not lead, for an operator, or that nothing speaks against it.
func (c *Core) SetTrouble(reason string) { c.disk.trouble = reason }

// Installing reports whether the snapshot last offered is still needed.
func (c *Core) Installing() bool { return c.disk.installing }

func (c *Core) queueWrite(m *pb.Message) {
	d := &c.disk
	install := m.Snapshot != nil
	// A new commit index alone is not worth a write. It rides on the next,
	// unless it may settle a move, which a new holder must not forget.
	settles := len(c.moves) > 0 && c.hard.Commit != d.hard.Commit
	if install || settles || len(m.Entries) > 0 || c.hard.Term != d.hard.Term || c.hard.Vote != d.hard.Vote {
		if install || len(d.writes) == 0 || len(d.writes) == 1 && d.writing {
			d.writes = append(d.writes, &Write{})
		}
		w := d.writes[len(d.writes)-1]
		if install {
			w.Install, d.installing = new(d.offered), true
		}
		w.Entries = Splice(w.Entries, m.Entries)
		w.Hard, d.hard = c.hard, c.hard
	}
	w := &Write{}
	if len(d.writes) > 0 {
		w = d.writes[len(d.writes)-1]
	}
	for _, response := range m.Responses {
		if response.GetTo() == c.seat {
			w.local = append(w.local, response)
		} else {
			w.reply(c.wrap(response))
		}
	}
	if len(d.writes) == 0 {
		c.release(w)
	}
}

// reply adds e, in place of the last reply if e acknowledges more than it.
func (w *Write) reply(e Envelope) {
	if n := len(w.replies); n > 0 {
		old := w.replies[n-1]
		if isAck(old.Raft) && isAck(e.Raft) && old.ToIncarnation == e.ToIncarnation &&
			old.Raft.GetTerm() == e.Raft.GetTerm() && old.Raft.GetIndex() <= e.Raft.GetIndex() {
			w.replies = w.replies[:n-1]
		}
	}
	w.replies = append(w.replies, e)
}

func isAck(m *pb.Message) bool { return m.GetType() == pb.MsgAppResp && !m.GetReject() }

// release delivers the responses that waited for w.
func (c *Core) release(w *Write) {
	c.work.Send = append(c.work.Send, w.replies...)
	for _, e := range w.replies {
		c.noteReleased(e.Raft)
	}
	for _, m := range w.local {
		switch {
		case c.isBallotVote(m):
			c.countVote(c.seat, c.config.Incarnation, m)
		case m.GetType() == pb.MsgAppResp && !c.trustState.trusted:
			c.trustState.ownAck = m
		case m.GetType() == pb.MsgAppResp && m.GetTerm() == c.hard.Term && c.role == raft.StateLeader:
			c.requests.synced = m.GetIndex()
			c.step(m)
		default:
			c.step(m)
		}
	}
}

func (c *Core) queueApply(m *pb.Message) {
	d := &c.disk
	if len(d.applies) == 0 || len(d.applies) == 1 && d.applying {
		d.applies = append(d.applies, &Apply{})
	}
	a := d.applies[len(d.applies)-1]
	a.Commands = slices.Grow(a.Commands, len(m.Entries))
	for _, e := range m.Entries {
		p := c.requests.committed(e.GetIndex())
		a.bytes, a.awaited = a.bytes+entryBytes(e), a.awaited || p.tag != nil
		if hasKind(e, entryCommand) {
			a.Commands = append(a.Commands, Command{e.GetIndex(), e.Data[1:], p.tag, c.wasRelayed(p)})
			continue
		}
		c.moves = slices.DeleteFunc(c.moves, func(move *pb.Entry) bool { return move.GetIndex() <= e.GetIndex() })
		c.setRoster(c.roster.after(e.Data), e.GetIndex())
		c.answer(p.tag, nil)
	}
	a.Checkpoint = Checkpoint{PositionOf(m.Entries[len(m.Entries)-1]), c.roster}
	a.local = append(a.local, m.Responses...)
}

func (c *Core) startDisk() {
	d := &c.disk
	// Raft commits nothing while it has a snapshot to install, so applies drain.
	if !d.writing && len(d.writes) > 0 && c.now >= c.parting.holdsUntil && (d.writes[0].Install == nil || len(d.applies) == 0) {
		c.work.Write, d.writing, d.writeAt = d.writes[0], true, c.now
	}
	if d.applying || len(d.applies) == 0 {
		return
	}
	// Nobody waits for a follower's state, so it applies once a tick, in bulk.
	if a := d.applies[0]; c.role != raft.StateFollower || a.awaited || !c.trustState.trusted || c.now > d.applyAt || a.bytes >= applyBytes {
		c.work.Apply, d.applying, d.applyAt = d.applies[0], true, c.now
	}
}

// Written reports that the last Write is durable.
func (c *Core) Written() {
	d := &c.disk
	w := d.writes[0]
	d.writes, d.writing = slices.Delete(d.writes, 0, 1), false
	d.stamp = d.stamp.after(w)
	if w.Install != nil {
		d.installing = false
		c.log.reset(w.Install.Position)
		c.catchUpIfAdmitted()
	}
	c.log.add(w.Entries)
	c.release(w)
	c.settle()
}

// Applied reports that the last Apply is visible in the state.
func (c *Core) Applied() {
	d := &c.disk
	a := d.applies[0]
	d.applies, d.applying = slices.Delete(d.applies, 0, 1), false
	c.log.applied = a.Checkpoint.Position
	for _, m := range a.local {
		c.step(m)
	}
	c.log.trim(c.config.KeepLog)
	c.catchUpIfAdmitted()
	c.answerReads()
	c.settle()
}
