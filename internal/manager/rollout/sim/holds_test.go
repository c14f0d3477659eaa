package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/lease"
)

const holdMachines = 600

// medianHold measures, in simulated time, how long the worst gateway holds requests at a cut.
func medianHold(t *testing.T, weather weather, unreachable, followers int) time.Duration {
	var worst []time.Duration
	for seed := range *holdRuns {
		w := newWorld(seed, lease.DefaultLength, holdMachines)
		w.followers = w.newFollowers(followers)
		w.runFor(time.Minute, w.deploy(false))
		w.weather = weather
		w.runFor(lease.DefaultLength, nil)
		for _, n := range w.nodes {
			n.longestHold = 0
		}
		if unreachable > 0 {
			w.followers[0].cutOff = true
		}
		for _, n := range w.nodes[:unreachable] {
			n.cutOff = true
		}
		if w.runFor(2*time.Minute, w.deploy(false)); w.failure != nil {
			t.Fatal(w.failure)
		}
		var hold time.Duration
		for _, n := range w.nodes[unreachable:] {
			hold = max(hold, n.longestHold, n.admitted[2].first-n.admitted[1].last)
		}
		worst = append(worst, hold.Round(100*time.Microsecond))
	}
	slices.Sort(worst)
	t.Logf("%d unreachable, %d followers, %v a packet: the worst hold of each run was %v", unreachable, followers, weather.packet, worst)
	return worst[len(worst)/2]
}

// One message in a hundred is delayed by up to 200 ms.
func TestHolds(t *testing.T) {
	t.Parallel()
	const goal = 20 * time.Millisecond
	for _, unreachable := range []int{0, holdMachines / 100} {
		if medianHold(t, weather{latency: time.Millisecond / 2, slow: 0.01, slowest: 200 * time.Millisecond}, unreachable, 4) > goal {
			t.Errorf("the median is over %v", goal)
		}
	}
}

// Every gateway needs one answer just before the cut, so a slow leader sets the hold.
// The requests that it cannot keep up with must not add much to that.
func TestHoldsWithASlowLeader(t *testing.T) {
	t.Parallel()
	const packet = 40 * time.Microsecond
	oneRound := 2 * holdMachines * packet
	if hold := medianHold(t, weather{latency: time.Millisecond, packet: packet}, 0, 0); hold > oneRound*5/4 {
		t.Errorf("the median is %v, and one answer to each gateway takes %v", hold, oneRound)
	}
}

// Followers divide that work among them. Where some gateway is out of reach, so is one of them.
func TestHoldsWithSlowFollowers(t *testing.T) {
	t.Parallel()
	const packet, followers = 40 * time.Microsecond, 4
	oneRound := 2 * holdMachines * packet
	for unreachable := range 2 {
		if hold := medianHold(t, weather{latency: time.Millisecond / 2, packet: packet}, unreachable, followers); hold > oneRound/2 {
			t.Errorf("the median is %v, and one answer to each gateway takes one manager %v", hold, oneRound)
		}
	}
}

// Followers go on answering from the leader's last word, which is fresher than most gateways' own.
// A gateway or a follower that stalls hardly matters to the others.
func TestOneStallAtACutHoldsTheOtherGatewaysBriefly(t *testing.T) {
	t.Parallel()
	const machines, ahead, stall, goal = 100, 30 * time.Millisecond, 60 * time.Millisecond, 20 * time.Millisecond
	for name, victim := range map[string]func(*world) *host{
		"the leader": func(w *world) *host { return w.log.leader.host },
		"a follower": func(w *world) *host { return w.followers[0].host },
		"a gateway":  func(w *world) *host { return w.nodes[0].host },
	} {
		w := newWorld(1, length, machines)
		w.runFor(time.Minute, w.deploy(false))
		w.runFor(length, nil)
		w.deploy(false)
		l := w.log.leader
		w.runFor(time.Minute, func() bool { return l.driver.State().Serving.Version == 2 })
		w.runFor(l.until(l.driver.Leases.Opens())-ahead, nil)
		victim(w).pausedUntil = w.now + stall
		w.runFor(time.Second, nil)
		var hold time.Duration
		for _, n := range w.nodes[1:] {
			hold = max(hold, n.admitted[2].first-n.admitted[1].last)
		}
		if w.failure != nil || hold > goal {
			t.Errorf("%s stalled, and another gateway held requests for %v, with failure %v", name, hold, w.failure)
		}
		t.Logf("%s: %v", name, hold)
	}
}

// The times are simulated, so they do not depend on the host.
func TestOnlyASilentGatewayDelaysACut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(*world)
		most  time.Duration
	}{
		"healthy":    {func(*world) {}, time.Second},
		"long dead":  {func(w *world) { w.nodes[0].dead = true; w.runFor(2*length, nil) }, time.Second},
		"paused":     {func(w *world) { w.nodes[0].pausedUntil = w.now + 2*time.Second }, 5 * time.Second},
		"just dead":  {func(w *world) { w.nodes[0].dead = true }, lease.Stretch(length) * 10 / 9},
		"new leader": {func(w *world) { w.log.leader.dead = true; w.elect(); w.runFor(length/2, nil) }, time.Second},
	} {
		w := newWorld(1, length, holdMachines)
		w.runFor(time.Minute, w.deploy(false))
		w.runFor(length, nil)
		c.fault(w)
		began := w.now
		w.deploy(false)
		w.log.leader.step()
		if w.runFor(time.Minute, func() bool { return w.judge.newest == 2 }); w.failure != nil || w.now-began > c.most {
			t.Errorf("%s: the cut came after %v, with failure %v", name, w.now-began, w.failure)
		}
		t.Logf("%s: %v", name, w.now-began)
	}
}
