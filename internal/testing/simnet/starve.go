package simnet

import "time"

// A starvation is the state of a host that has too little CPU for its packets.
type starvation struct {
	cost, stall      time.Duration
	began, busyUntil time.Time
}

// Starve has a host's packets, sent and received, go through one queue, in which each takes cost. Those to or from another
// starved host wait there too, but take no time, as if each carried many messages. The host also stands still for stall
// in every two, and then takes its connections in any order. Zeros end all that.
func (n *Network) Starve(address string, cost, stall time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if delete(n.starved, address); cost > 0 || stall > 0 {
		n.starved[address] = &starvation{cost: cost, stall: stall, began: time.Now().Add(-time.Duration(n.random.Int64N(int64(2*stall + 1))))}
	}
}

// ShiftStalls has a starved host's stalls begin at a given time, which has passed, and not at random.
func (n *Network) ShiftStalls(address string, began time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.starved[address].began = began
}

// Lag adds a delay to each packet that a host sends or receives, as a long queue in that host would.
func (n *Network) Lag(address string, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lags[address] = delay
}

// whileStarved returns how long a packet takes, given its time on the way. The caller holds mu.
func (n *Network) whileStarved(from, to string, way time.Duration) time.Duration {
	now, sender, receiver := time.Now(), n.starved[from], n.starved[to]
	way += sender.wait(now, now, receiver == nil)
	if way += receiver.wait(now, now.Add(way), sender == nil); receiver != nil && receiver.stall > 0 {
		way += time.Duration(n.random.Int64N(int64(receiver.stall / 10)))
	}
	return way
}

// wait returns how long a packet that comes at a time is held up.
func (s *starvation) wait(now, comes time.Time, costs bool) time.Duration {
	if s == nil {
		return 0
	}
	queue := max(s.busyUntil.Sub(now), 0)
	if costs {
		s.busyUntil = now.Add(queue + s.cost)
	}
	if s.stall == 0 {
		return queue
	}
	return queue + max(s.stall-comes.Add(queue).Sub(s.began)%(2*s.stall), 0)
}
