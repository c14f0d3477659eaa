package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/placewell/placewell/internal/base/outcome"
)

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

// startRound starts a round of heartbeats for the reads, unless a batch is
// about to go, whose commit proves the same at no cost.
func (c *Core) startRound() {
	r := &c.requests
	if len(r.readers) > 0 && len(r.queued) == 0 && !c.held && len(r.rounds)-r.ended < maxRounds && c.leading() {
		c.work.Round, c.work.Lone = true, len(r.readers) == 1 && !c.work.Round
		r.rounds, r.readers = append(r.rounds, readRound{r.readers, r.relayed}), nil
		c.node.ReadIndex(nil) // Raft ends rounds in order
	}
}

func (c *Core) roundEnded(index uint64) {
	if r := &c.requests; r.ended < len(r.rounds) {
		r.rounds[r.ended].index = max(index, r.rounds[r.ended].index)
		r.ended++
		c.answerReads()
	}
}

func (c *Core) answerReads() {
	r := &c.requests
	done := c.answerRounds(r.rounds[:r.ended])
	r.rounds, r.ended = slices.Delete(r.rounds, 0, done), r.ended-done
	r.piggybacked = slices.Delete(r.piggybacked, 0, c.answerRounds(r.piggybacked))
}

// answerRounds answers those that the state has caught up with, and counts them.
func (c *Core) answerRounds(rounds []readRound) (done int) {
	for ; done < len(rounds) && rounds[done].index <= c.log.applied.Index; done++ {
		for _, tag := range rounds[done].readers {
			c.answer(tag, nil)
		}
		c.requests.reads -= len(rounds[done].readers)
	}
	return done
}
