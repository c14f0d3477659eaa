package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Every member renews its tokens with every other, so each knows how long its commits would take if it led.
// Only reports use that.

// roundTripTicks is how long a measurement counts.
const roundTripTicks = 4 * renewTicks

// A roundTrip is how long a peer took to answer, and the tick at which it did.
type roundTrip struct {
	took time.Duration
	at   int64
}

// noteRoundTrip takes a token, whose Term repeats the time of its request. A witness of v0.8.0 leaves that out.
func (c *Core) noteRoundTrip(seat uint64, m *pb.Message) {
	if asked := time.Duration(m.GetTerm()); asked != 0 {
		c.peers[seat].roundTrip = roundTrip{max(c.config.Clocks().SinceBoot-asked, 1), c.now}
	}
}

// majorityRoundTrip returns 0 unless enough peers have answered lately.
func (c *Core) majorityRoundTrip() time.Duration {
	var times []time.Duration
	for _, p := range c.others() {
		if p.roundTrip.took != 0 && c.now-p.roundTrip.at <= roundTripTicks {
			times = append(times, p.roundTrip.took)
		}
	}
	if len(times) == 0 || len(times)+1 < c.majority() {
		return 0
	}
	slices.Sort(times)
	return times[c.majority()-2]
}
