package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/base/outcome"
)

// The ways in which a run can fail.
var (
	errLostCommit  = errors.New("a committed entry was lost")
	errStaleRead   = errors.New("a confirmed read was stale")
	errTwoLeaders  = errors.New("two leaders in one term")
	errWrongAnswer = errors.New("a proposal got a wrong answer")
	errNoProgress  = errors.New("no progress")
)

func fail(kind error, format string, args ...any) {
	panic(fmt.Errorf("%w: "+format, append([]any{kind}, args...)...))
}

// oracle knows the one true history: whatever any replica has ever applied or relayed.
type oracle struct {
	digests   []uint64 // by index
	latest    Checkpoint
	commits   []commit
	leaders   map[uint64]*Core // by term
	proposals []*proposal      // by id
	promised  []*proposal      // relayed, and not yet applied anywhere
	relays    uint64
	recalls   uint64
	recovered bool // the operator has called Recover

	// The highest index and the latest read that a client has seen succeed.
	acknowledged, confirmed uint64
	reads                   uint64
}

// commit is an entry that was committed in byTerm or earlier.
type commit struct {
	Position
	byTerm uint64
}

type proposal struct {
	id                         uint64
	index                      uint64   // at which it was applied
	logged                     Position // set once its relay is sent
	answered, refused, relayed bool
}

// read must see everything that was applied or relayed anywhere before it began.
type read struct {
	serial uint64
	floor  Position
}

func newOracle(genesis machine) oracle {
	return oracle{digests: make([]uint64, genesis.Index+1), latest: genesis.Checkpoint, leaders: map[uint64]*Core{}}
}

func (o *oracle) newProposal() *proposal {
	p := &proposal{id: uint64(len(o.proposals))}
	o.proposals = append(o.proposals, p)
	return p
}

func (o *oracle) newRead() read {
	o.reads++
	floor := o.latest.Position
	for _, p := range o.promised {
		if p.logged.Index > floor.Index {
			floor = p.logged
		}
	}
	return read{o.reads, floor}
}

// relayed takes a follower's word that p is committed.
func (o *oracle) relayed(n *node, p *proposal) {
	n.log("%s relays %v", n.address, p.logged)
	p.relayed, o.relays, o.promised = true, o.relays+1, append(o.promised, p)
	if p.refused {
		fail(errWrongAnswer, "%+v was relayed", p)
	}
	o.checkPromises()
}

// checkPromises requires what was relayed to be applied in its place.
func (o *oracle) checkPromises() {
	o.promised = slices.DeleteFunc(o.promised, func(p *proposal) bool {
		if p.logged.Index <= o.latest.Index && p.index != p.logged.Index {
			fail(errLostCommit, "%+v was relayed, but not applied there", p)
		}
		return p.index != 0
	})
}

// observe checks a replica's digest at an index, or records it if it is the first there.
func (o *oracle) observe(index, digest uint64) {
	for uint64(len(o.digests)) < index {
		o.digests = append(o.digests, o.digests[len(o.digests)-1])
	}
	if uint64(len(o.digests)) == index {
		o.digests = append(o.digests, digest)
	} else if o.digests[index] != digest {
		fail(errLostCommit, "two states differ at index %d", index)
	}
}

func (o *oracle) applied(c Command, id, digest uint64) {
	o.observe(c.Index, digest)
	p := o.proposals[id]
	if p.refused || p.index != 0 && p.index != c.Index || c.Tag != nil && (c.Tag != any(p) || p.answered) {
		fail(errWrongAnswer, "%+v was applied at %d for %+v", p, c.Index, c.Tag)
	}
	if p.index = c.Index; c.Tag != nil {
		p.answered, o.acknowledged = true, max(o.acknowledged, c.Index)
	}
}

func (o *oracle) reached(state machine, term uint64) {
	o.observe(state.Index, state.digest)
	if state.Index > o.latest.Index {
		o.latest = state.Checkpoint
		o.commits = append(o.commits, commit{state.Position, term})
		o.checkPromises()
	}
}

func (o *oracle) answered(n *node, a Answer) {
	switch tag := a.Tag.(type) {
	case *proposal:
		tag.refused = errors.Is(a.Err, outcome.ErrRefused)
		if tag.answered || tag.refused && (tag.index != 0 || tag.relayed) || !tag.refused && !errors.Is(a.Err, outcome.ErrUnknown) {
			fail(errWrongAnswer, "%+v got %v", tag, a.Err)
		}
		tag.answered = true
	case read:
		if a.Err != nil {
			return
		}
		if n.state.Index < tag.floor.Index || a.Term < tag.floor.Term || n.state.Term != a.Term {
			fail(errStaleRead, "%s confirmed term %d at %v, after %v was applied", n.address, a.Term, n.state.Position, tag.floor)
		}
		o.confirmed = max(o.confirmed, tag.serial)
	}
}

// checkLeader requires a new leader to hold all that earlier terms committed.
func (o *oracle) checkLeader(n *node) {
	c := n.core
	if known := o.leaders[c.hard.Term]; known == c {
		return
	} else if known != nil {
		fail(errTwoLeaders, "%s and %s in term %d", known.config.Address, n.address, c.hard.Term)
	}
	o.leaders[c.hard.Term] = c
	if RecoveryEpoch(c.hard.Term) > 0 && !o.recovered {
		fail(errWrongAnswer, "term %d is of a new era, with no recovery", c.hard.Term)
	}
	n.log("%s leads in term %d", n.address, c.hard.Term)
	for _, want := range slices.Backward(o.commits) {
		if want.byTerm >= c.hard.Term {
			continue
		}
		// A new leader's log is durable, apart from its own first entry.
		if term, _ := c.log.Term(want.Index); term != want.Term && want.Index >= c.log.base.Index {
			fail(errLostCommit, "%s leads in term %d without %v", n.address, c.hard.Term, want.Position)
		}
		return
	}
}
