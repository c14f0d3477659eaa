package node

import "testing"

func TestLostDatagramsAreNotHiddenByTCPsTraffic(t *testing.T) {
	for lost, want := range map[float64]float32{10: 0.025, leastLost - 1: 0} {
		now := segments{datagrams: packetCounts{all: 400, lost: lost}, tcp: packetCounts{all: 10_000}}
		if got := now.lossSince(segments{}); got != want {
			t.Errorf("%v losses in 400 datagrams gave %v, not %v", lost, got, want)
		}
	}
}
