package consensus

import "testing"

func TestALongEnvelopeKeepsOnlyItsLeaderInOffice(t *testing.T) {
	for from, keeps := range map[string]bool{"n2": true, "n3": false} {
		s := asSuspect(t, 3)
		s.commit(trustedPeer(2), 2, admitEntry(1, ownIncarnation))
		for range 3 * leaseTicks {
			s.tick(1)
			s.Arriving(from)
		}
		s.require(s.leaderless() != keeps, "only the leader's bytes stand in for heartbeats")
		if keeps {
			s.require(s.sends(ofKind(kindHello)), "the leader hears from its follower meanwhile")
			s.tick(leaseTicks)
			s.require(s.leaderless(), "a leader whose bytes stop is given up")
		}
	}
}
