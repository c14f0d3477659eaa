package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Trust says that a replica's word is safe to count. Health says more: that its group commits,
// and could do so with this replica's help at once. A replica that is far behind can be trusted,
// since a copy of the state holds its admission, but a commit that needed it would wait.
//
// The leader judges how far each follower's log has come, and whether the group commits. It
// tells each follower both in every envelope. A follower judges its own state and disk, and tells
// the leader. Nothing but reports depends on health, so a wrong verdict cannot lose a commit.

// lagTicks is how old the newest index that a replica is known to have reached may be.
const lagTicks = 40

// What a replica is Waiting for if it is trusted and has a leader, and yet is not healthy.
const (
	Behind       = "it is behind the leader's log, and is catching up"
	CannotCommit = "its group cannot commit, since too few members keep up"
)

// pursuit measures in time how far one index trails another that keeps rising. A distance in
// entries would mean nothing, since a busy shard logs in a second what the managers do in a day.
type pursuit struct {
	target   uint64
	setAt    int64 // when target was the leading index, plus one; zero before the first
	goodTill int64 // lagTicks after the last target that has been reached was set
}

// advance takes the present values of the trailing and the leading index.
func (p *pursuit) advance(now int64, have, want uint64) {
	if have >= want {
		p.target, p.setAt = want, now+1
	}
	if have < p.target {
		return
	}
	if p.setAt != 0 {
		p.goodTill = p.setAt + lagTicks
	}
	p.target, p.setAt = want, now+1
}

func (p *pursuit) keepsUp(now int64) bool { return now < p.goodTill }

// health is what a replica knows of its own progress.
type health struct {
	applying     pursuit  // of the state, after the commit index
	committing   pursuit  // of a leader's commit index, after its log
	leaderCommit Position // the last term in which a leader told it a commit index, and the highest such
	// Until then, a follower that was sent a copy of the state cannot know how old that is. An
	// append ends the doubt.
	copiedUntil int64
	stalled     bool // as of the last tick, for flags
}

// judgeHealth runs at each tick.
func (c *Core) judgeHealth() {
	h := &c.health
	commit := c.hard.Commit
	if h.leaderCommit.Term == c.hard.Term { // A recovery can take the commit index back.
		commit = max(commit, h.leaderCommit.Index)
	}
	h.applying.advance(c.now, c.log.applied.Index, commit)
	if c.role != raft.StateLeader {
		h.committing, h.stalled = pursuit{}, c.ownFault() != ""
		return
	}
	progress := c.progress()
	for seat, p := range c.others() {
		p.logging.advance(c.now, progress[seat].Match, c.hard.Commit)
	}
	h.committing.advance(c.now, c.hard.Commit, c.last.Index)
	h.stalled = !c.commits()
}

// noteLeaderCommit takes a message from the leader.
func (c *Core) noteLeaderCommit(m *pb.Message) {
	if told := (Position{m.GetTerm(), m.GetCommit()}); told.Compare(c.health.leaderCommit) > 0 {
		c.health.leaderCommit = told
	}
	if m.GetType() == pb.MsgApp {
		c.health.copiedUntil = 0
	}
}

// Copying says that a copy of the state is arriving. It must be repeated at each tick while that lasts.
func (c *Core) Copying() { c.health.copiedUntil = c.now + lagTicks }

// keepsUp reports whether a leader counts the holder of seat, and that holds nearly all of its log.
func (c *Core) keepsUp(seat uint64) bool {
	p := &c.peers[seat]
	return c.present(seat, quorumTicks) && p.is(isTrusted) && p.logging.keepsUp(c.now)
}

// commits reports whether a leader's log commits, and has the majority that the next entry needs.
func (c *Core) commits() bool {
	ready := 1
	for seat := range c.others() {
		if c.keepsUp(seat) {
			ready++
		}
	}
	return ready >= c.majority() && c.health.committing.keepsUp(c.now) && !c.outOfSpace()
}

// ownFault says what is wrong with this replica's disk or state, if anything.
func (c *Core) ownFault() string {
	switch {
	case c.disk.full:
		return ErrDiskFull.Error()
	case c.disk.waited(c.now) >= namedStallTicks:
		return DiskStalled
	case c.disk.trouble == "" && (!c.health.applying.keepsUp(c.now) || c.now < c.health.copiedUntil):
		return Behind
	}
	return c.disk.trouble
}

// fault says why a trusted replica that has a leader is not healthy, if it is not.
func (c *Core) fault() string {
	var group string
	switch leader := &c.peers[c.lead]; {
	case c.role == raft.StateLeader:
		if !c.commits() {
			group = CannotCommit
		}
	case leader.is(youLag):
		group = Behind
	case leader.is(isStalled):
		group = CannotCommit
	}
	return cmp.Or(c.ownFault(), group)
}

// memberFault is a leader's verdict on the holder of another seat.
func (c *Core) memberFault(seat uint64) string {
	switch p := &c.peers[seat]; {
	case !c.present(seat, quorumTicks):
		return "the leader does not hear it"
	case !p.is(isTrusted):
		return restarted
	case p.is(isFull):
		return ErrDiskFull.Error()
	case !c.keepsUp(seat):
		return Behind
	case p.is(isStalled):
		return "it does not keep its state up to date, or its disk is at fault"
	case !c.commits():
		return CannotCommit
	}
	return ""
}
