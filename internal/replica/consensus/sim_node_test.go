package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// machine is a state machine that only digests its commands.
type machine struct {
	Checkpoint
	digest uint64
}

// image is what a disk holds durably.
type image struct {
	state   machine
	hard    Hard
	entries []*pb.Entry
	parting Parting
	// memory is set in a copy that was made with its host's memory, while the process was down.
	memory *Mark
}

func (d image) clone() image {
	d.entries = slices.Clone(d.entries)
	return d
}

func (d image) stored() Stored {
	return Stored{d.state.Checkpoint, d.hard, slices.Clone(d.entries), d.parting, Mark{}}
}

func (d image) last() Position {
	if len(d.entries) == 0 || !(Stored{Checkpoint: d.state.Checkpoint, Entries: d.entries}).Continues() {
		return d.state.Position
	}
	return PositionOf(d.entries[len(d.entries)-1])
}

// moves reports whether the disk holds the move of n's seat.
func (d image) moves(n *node) bool {
	roster := d.state.Roster.Addresses
	return roster != nil && roster[n.seat-1] != n.address ||
		slices.ContainsFunc(d.entries, func(e *pb.Entry) bool { return isFor(e, entryMove, uint64(n.seat)) })
}

// node does for a core what package replica does.
type node struct {
	*world
	id, seat int
	address  string

	core          *Core // nil while down
	state, staged machine
	begun         packet // a copy that it has not installed, and may resume at a later invitation
	disk          image
	memory        Mark          // its host's
	clockRate     int           // in hundredths
	timeLost      time.Duration // by its time since boot, at returns to snapshots
	writing       *Write
	storing       *Parting
	deferring     *Core // whose SendDeferred is due

	pausedUntil, stalledUntil int
	copiesFrom                int // until then, its copies break off

	// For the fault budget.
	backups []image
	damaged bool  // it lost part of its disk, and has not been trusted since
	lost    image // the furthest that its disk had come by then
	dead    bool  // for good
	helped  bool  // it has taken the move of its own seat from a member that had no leader
}

func (n *node) leads() bool { return n.core != nil && n.core.role == raft.StateLeader }

func (n *node) start() {
	if n.core != nil || n.dead {
		return
	}
	if !n.disk.stored().Continues() {
		n.disk.entries, n.disk.hard.Commit = nil, 0
	}
	keep := pick(n.world, 2, 10, 1000) * entryOverhead
	n.state, n.pausedUntil = n.disk.state, 0
	stored := n.disk.stored()
	stored.Mark = n.memory
	n.core = New(Config{
		Address: n.address, Incarnation: n.random.Uint64() | 1,
		KeepLog: keep, MaxLog: 32 * keep, Pipeline: 1 + n.random.IntN(3), PacedProposals: n.random.IntN(2) == 0,
		DeferAppends: n.random.IntN(2) == 0, QuickFailover: n.quick, disabledRules: n.disabledRules, Clocks: n.clocks,
	}, stored)
	n.memory = n.core.Mark()
	n.log("%s starts at %v, term %d", n.address, n.core.last, n.core.hard.Term)
	n.startTicker()
}

func (n *node) startTicker() {
	period := tick - 5 + n.random.IntN(11) // clocks are off by up to 10%
	var ticker func()
	ticker = func() { n.core.Tick(); n.later(period, ticker) }
	n.later(n.random.IntN(tick), ticker)
}

// clocks has a true date, and a time since boot that is off by up to 10%.
func (n *node) clocks() Reading {
	now := time.Duration(n.now) * time.Millisecond
	return Reading{time.Second + now*time.Duration(n.clockRate)/100 - n.timeLost, time.Hour + now}
}

// crash stops the node and its host.
func (n *node) crash() {
	n.crashProcess()
	n.memory = Mark{}
}

// crashProcess stops the node. A write under way is lost, done, or cut off after its snapshot.
func (n *node) crashProcess() {
	if n.storing != nil && n.chance(0.5) {
		n.disk.parting = *n.storing
	}
	if w := n.writing; w != nil && n.chance(0.5) {
		if w.Install != nil && n.chance(0.5) {
			n.disk.state = n.staged
		} else {
			n.persist(w)
		}
	}
	n.log("%s crashes", n.address)
	n.core, n.writing, n.storing = nil, nil, nil
}

// later gives an input to this incarnation after a delay.
func (n *node) later(delay int, f func()) {
	core := n.core
	n.after(delay, func() { n.input(core, f) })
}

// input runs f, if core is still the running incarnation, and does the work that follows.
func (n *node) input(core *Core, f func()) {
	if core == nil || n.core != core {
		return
	}
	if n.now < n.pausedUntil {
		n.later(n.pausedUntil-n.now+n.random.IntN(5), f)
		return
	}
	f()
	n.memory = core.Mark()
	work := core.Take()
	for _, e := range work.Send {
		n.send(n, e)
	}
	if w := work.Write; w != nil {
		n.writing = w
		n.later(n.diskDelay(), func() { n.written(w) })
	}
	if p := work.Parting; p != nil {
		n.storing = p
		n.later(n.diskDelay(), func() { n.disk.parting, n.storing = *p, nil; core.PartingStored() })
	}
	if a := work.Apply; a != nil {
		n.later(n.diskDelay(), func() { n.apply(a) })
	}
	if work.Round && n.chance(0.3) {
		core.Hold(true)
		n.later(n.random.IntN(5), core.Resume)
	}
	if core.Deferring() && n.deferring != core {
		n.deferring = core
		n.later(deferFor, func() { n.deferring = nil; core.SendDeferred() })
	}
	if index := work.Recall; index != 0 {
		entries := n.recall(index)
		n.later(n.diskDelay(), func() { core.Recalled(index, entries) })
	}
	if work.CatchUp {
		n.later(pick(n.world, 0, 0, 30, 300), core.CaughtUp)
	}
	for _, message := range work.Relay {
		n.relayed(n, n.proposals[binary.BigEndian.Uint64(message)])
	}
	for _, a := range work.Answers {
		n.answered(n, a)
	}
	if n.leads() {
		n.checkLeader(n)
	}
	if n.damaged && core.trustState.trusted && n.disk.last() == core.last && n.disk.hard.Term == core.hard.Term && core.last.Index > 0 {
		n.damaged = n.disabledRules != disabledRules{} && n.disk.last().Compare(n.lost.last()) < 0 // flawed trust is no cure
	}
}

// recall reads a few entries from the disk, which may go on to some that are not committed.
func (n *node) recall(index uint64) []*pb.Entry {
	i := slices.IndexFunc(n.disk.entries, func(e *pb.Entry) bool { return e.GetIndex() == index })
	if i < 0 {
		return nil
	}
	n.recalls++
	return slices.Clone(n.disk.entries[i:min(i+pick(n.world, 3, 1000), len(n.disk.entries))])
}

// takeCopy answers a snapshot envelope with its own copy or with an earlier one, or breaks off.
func (n *node) takeCopy(p packet) {
	source := p
	if n.begun.from != nil && Admits(p.envelope.Raft.GetTerm(), n.begun.envelope.Raft.GetTerm()) {
		source = n.begun
	}
	n.begun = packet{}
	if n.now < n.copiesFrom || n.chance(0.2) {
		n.begun = source
		return
	}
	n.staged = source.state
	n.core.Offer(p.envelope, source.state.Checkpoint)
}

func (n *node) diskDelay() int { return max(n.stalledUntil-n.now, 0) + n.random.IntN(n.slowness) }

func (n *node) persist(w *Write) {
	if w.Install != nil {
		n.disk.state, n.disk.entries = n.staged, nil
	}
	n.disk.hard, n.disk.entries = w.Hard, Splice(n.disk.entries, w.Entries)
	n.helped = n.helped || n.id < n.size && image{entries: w.Entries}.moves(n)
}

func (n *node) written(w *Write) {
	n.persist(w)
	if n.writing = nil; w.Install != nil {
		n.state = n.staged
	}
	n.core.Written()
}

func (n *node) apply(a *Apply) {
	for _, c := range a.Commands {
		id := binary.BigEndian.Uint64(c.Data)
		n.state.digest = (n.state.digest+id)*0x9e3779b97f4a7c15 + c.Index
		n.applied(c, id, n.state.digest)
	}
	n.state.Checkpoint = a.Checkpoint
	n.reached(n.state, n.core.hard.Term)
	if n.chance(0.1) { // the state is flushed, and the log is trimmed
		n.disk.state = n.state
		through := n.state.Index - min(n.state.Index, n.random.Uint64N(5))
		if n.chance(0.95) { // Otherwise the disk is short of room.
			through = min(through, n.core.KeepAfter())
		}
		n.disk.entries = slices.DeleteFunc(n.disk.entries, func(e *pb.Entry) bool { return e.GetIndex() <= through })
	}
	n.core.Applied()
}

func (n *node) propose() {
	p := n.newProposal()
	id := binary.BigEndian.AppendUint64(nil, p.id)
	if err := n.core.Propose(Proposal{Tag: p, Command: id, Relay: id}); err != nil {
		n.answered(n, Answer{Tag: p, Err: err})
	}
}

func (n *node) confirm() { n.core.Confirm(n.newRead()) }
