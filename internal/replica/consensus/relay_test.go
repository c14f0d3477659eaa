package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// askToRelay delivers a leader's relay for the entry at a position.
func (s *script) askToRelay(leader sender, at Position, text string) {
	s.deliver(s.from(leader, kindRelay, &pb.Message{Term: new(at.Term), Index: new(at.Index), Context: []byte(text)}))
}

func (s *script) hasRelayed(texts ...string) bool { return slices.Equal(s.relayed, texts) }

func TestRuleRelayWaitsForTheLeadersDisk(t *testing.T) {
	t.Parallel()
	s := asLeader(t, 3)
	s.writesStall = true
	s.propose("a")
	s.tick(1)
	s.require(!s.sends(ofKind(kindRelay)), "no relay is sent before the leader's sync")
	s.writesStall = false
	s.drain()
	s.require(s.sends(ofKind(kindRelay)), "the sync sends it")
	s.tick(1)
	s.require(!s.sends(ofKind(kindRelay)), "it is sent once")
}

func TestRuleRelayGoesOnlyToAFollowerThatCompletesAMajority(t *testing.T) {
	t.Parallel()
	s := asLeader(t, 5)
	s.propose("a")
	s.require(!s.sends(ofKind(kindRelay)), "two of five are no majority")

	s = asLeader(t, 3)
	s.hello(restartedPeer(2, 1))
	s.hello(restartedPeer(3, 1))
	s.propose("a")
	s.require(!s.sends(ofKind(kindRelay)), "a suspect is not counted")

	s = asLeader(t, 3)
	s.Replace("move", "n2", "n4", 0)
	s.drain()
	s.hello(restartedPeer(3, 1))
	s.propose("a")
	s.require(!s.sends(ofKind(kindRelay)), "a seat's former holder is not counted")
}

func TestRuleRelayWaitsForTheFollowersDisk(t *testing.T) {
	t.Parallel()
	s, leader := asTrusted(t, 3), trustedPeer(2)
	s.writesStall = true
	s.append(leader, 2, commandData(nil))
	s.askToRelay(leader, s.last, "early")
	s.require(s.hasRelayed(), "nothing is relayed before the follower's sync")
	s.writesStall = false
	s.drain()
	s.require(s.hasRelayed("early"), "the sync releases it")

	s.append(leader, 2, commandData(nil))
	s.askToRelay(leader, s.last, "late")
	s.require(s.hasRelayed("early", "late"), "a relay that comes after the sync goes at once")
}

func TestRuleRelayNeedsTheEntryItself(t *testing.T) {
	t.Parallel()
	s := asTrusted(t, 3)
	missed := Position{2, s.last.Index + 1}
	s.askToRelay(trustedPeer(2), missed, "a")
	s.deliver(s.from(trustedPeer(2), kindRaft, appendOf(2, missed, commandData(nil))))
	s.require(s.hasRelayed(), "an append that does not connect is no proof")
	s.append(trustedPeer(3), 3, commandData(nil))
	s.askToRelay(trustedPeer(2), missed, "b")
	s.require(s.hasRelayed(), "another leader's entry at that index is no proof")
}

func TestRuleReadWaitsForWhatWasRelayed(t *testing.T) {
	t.Parallel()
	s := asLeader(t, 3)
	s.propose("a")
	s.require(s.sends(ofKind(kindRelay)), "a synced proposal is relayed")
	s.read("read")()
	s.require(!s.answered("read"), "a client may know of an entry that the leader has not seen committed")
	s.ack(trustedPeer(3))
	s.require(s.confirmed("read"), "its commit ends the read")
}

func TestACommandIsRelayedOnlyIfItsRelayerHasIt(t *testing.T) {
	t.Parallel()
	for acker, want := range map[uint64]bool{2: true, 3: false} {
		s := asLeader(t, 3)
		s.appliesStall = true
		s.propose("a")
		s.require(s.sends(func(e Envelope) bool { return e.kind == kindRelay && e.To == 2 }), "the follower that is ahead gets the relay")
		s.ack(trustedPeer(acker))
		s.require(s.apply.Commands[0].Relayed == want, "the proposer learns whether to answer by itself")
	}
}
