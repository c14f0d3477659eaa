package overload

import (
	"math/rand/v2"
	"testing"
	"time"
)

// read gives the gate the same reading every 10 ms for span.
func (d *door) read(span time.Duration, b Backlog) {
	for end := d.now.Add(span); d.now < end; d.now = d.now.Add(10 * time.Millisecond) {
		b.Busy = d.now.Sub(origin)
		d.gate.NoteBacklog(d.now, b)
	}
}

func TestASurgeIsMetAtTheFirstLateness(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		requests int
		span     time.Duration
		backlog  Backlog
		hurried  bool
	}{
		"a surge":                  {60, ms, Backlog{Late: 50 * ms, Saturated: true}, true},
		"delayed acknowledgements": {60, time.Second, Backlog{Late: 40 * ms, Saturated: true}, false},
		"the wake of a stall":      {10, 100 * ms, Backlog{Late: 90 * ms, Saturated: true}, false},
		"a standing backlog":       {10, 130 * ms, Backlog{Late: 90 * ms, Saturated: true}, true},
		"a machine that keeps up":  {60, ms, Backlog{Saturated: true}, false},
		"a machine with idle time": {60, time.Second, Backlog{Late: 60 * ms}, false},
	} {
		d := door{now: origin}
		d.run(10*time.Second, 0, time.Second)
		d.read(ms, Backlog{})
		for range c.requests {
			d.limiter.Enter(d.now, new(Ticket), URL{}, &d.gate)
		}
		d.read(c.span, c.backlog)
		if throttled := d.gate.Review(d.now, false).Throttle; throttled != c.hurried || d.gate.Hurried(d.now) != c.hurried {
			t.Errorf("after %s, throttling is %t and hurry is %t", name, throttled, d.gate.Hurried(d.now))
		}
	}
}

// Nearly all of their handshakes are slower than their quickest.
func TestClientsOnAJitteryNetworkAreNoStorm(t *testing.T) {
	for _, jitter := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
		for _, every := range []time.Duration{time.Millisecond, 5 * time.Millisecond, 15 * time.Millisecond} {
			var gate Gate
			random := rand.New(rand.NewPCG(1, 2))
			for since := time.Duration(0); since < 5*time.Minute; since += time.Millisecond {
				now := origin.Add(since)
				if since%every == 0 {
					gate.NoteHandshake(now, time.Duration(random.Int64N(int64(jitter))))
				}
				if gate.Review(now, since > 15*time.Second).Throttle || gate.Hurried(now) {
					t.Errorf("with a jitter of %v and a handshake every %v, a busy gateway refused after %v", jitter, every, since)
					break
				}
			}
		}
	}
}

// Its own refusals would otherwise keep it in a hurry for as long as the network stayed slow.
func TestAGatewayWithIdleCoresServesHoweverLateHandshakesAre(t *testing.T) {
	d := door{now: origin}
	d.run(time.Second, 0, time.Second)
	d.run(200*time.Millisecond, 90*time.Millisecond, time.Second)
	d.review(90*time.Millisecond, false)
	ticket := new(Ticket)
	if d.limiter.Enter(d.now, ticket, URL{}, &d.gate); d.gate.inFlight == 0 {
		t.Error("a request was not started")
	}
}
