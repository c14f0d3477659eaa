package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A host serves a request each millisecond. Background work at full speed adds harm times their latency.
type host struct {
	Governor
	now         time.Time
	random      *rand.Rand
	usual, harm float64
}

func newHost(harm float64) *host {
	return &host{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2)), usual: 1e6, harm: harm}
}

// serve returns the p99 of a minute, and the mean speed of the work.
func (h *host) serve(working bool) (p99, speed float64) {
	latencies := make([]float64, 60_000)
	for i := range latencies {
		h.now = h.now.Add(time.Millisecond)
		var share float64
		if working {
			share = 1 / h.Stretch(h.now, time.Second).Seconds()
		}
		latencies[i] = h.usual * (1 + h.random.ExpFloat64()) * (1 + h.harm*share)
		h.Note(h.now, time.Duration(latencies[i]))
		speed += share / float64(len(latencies))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], speed
}

func TestWorkIsAsFastAsRequestsAllow(t *testing.T) {
	t.Parallel()
	for harm, leastSpeed := range map[float64]float64{0: 0.95, 0.2: 0.9, 1: 0.35, 2: 0.17} {
		h := newHost(harm)
		usual, _ := h.serve(false)
		if p99, speed := h.serve(true); p99 > 1.5*usual || speed < leastSpeed {
			t.Errorf("work of harm %v ran at %.2f of its speed, and raised p99 %.2f times", harm, speed, p99/usual)
		}
	}
}

func TestWorkIsNotHeldBackForALoadThatHasRisenByItself(t *testing.T) {
	t.Parallel()
	h := newHost(0)
	h.serve(false)
	h.serve(true)
	h.usual *= 5
	_, first := h.serve(true)
	if _, later := h.serve(true); first < 1.0/longestStretch || later < 0.9 {
		t.Errorf("it ran at %.2f of its speed, and then at %.2f", first, later)
	}
}

func TestWorkRegainsItsSpeedOnceTheRequestsHaveStopped(t *testing.T) {
	t.Parallel()
	h := newHost(2)
	h.serve(false)
	h.serve(true)
	var rest time.Duration
	for range 10 {
		h.now = h.now.Add(time.Second)
		rest = h.Stretch(h.now, time.Millisecond)
	}
	if rest != time.Millisecond {
		t.Errorf("a rest of 1ms still takes %v", rest)
	}
}
