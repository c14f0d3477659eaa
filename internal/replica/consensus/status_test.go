package consensus

import (
	"strings"
	"testing"
)

func TestRecoveryIsAdvisedOnlyForALongSilence(t *testing.T) {
	advises := func(s *script) bool { return strings.Contains(s.Status().Waiting, "recover") }
	s := asSuspect(t, 3)
	s.tick(silentTicks)
	s.require(!advises(s), "a replica that has just started has not had time to hear anyone")
	s.hello(restartedPeer(2, 1))
	s.tick(1)
	s.require(advises(s) && !strings.Contains(s.Status().Waiting, "n2"), "only the silent member is named")

	s = asTrusted(t, 3)
	for range 2 * silentTicks {
		s.append(trustedPeer(2), 2, commandData(nil))
		s.tick(1)
	}
	s.Disconnected("n2")
	s.tick(leaseTicks)
	s.require(strings.Contains(s.Status().Waiting, "n3") && !advises(s), "the other follower had no reason to speak")
}
