package overload

import (
	"testing"
	"time"
)

// Clients turn to the one gateway that is not refusing, so it meets the whole overload at once.
func TestAGatewayThatRestartsInAnOverloadIsNotSwamped(t *testing.T) {
	t.Parallel()
	for _, hops := range []int{1, 4} {
		for seed := range uint64(3) {
			s := scenario{
				capacity: 300, gateways: 4, hops: hops, slow: 0.05, other: 0.45, retries: 10 * time.Second, wary: true,
				restart: 20 * time.Second, load: during(0, 5, 0.3, 3), speed: always(1),
			}
			after := sum(s.run(seed, 40)[20:])
			backlog, rate := float64(after.inFlight)/s.capacity, float64(after.done)/20/s.capacity
			if t.Logf("%d hops, seed %d: rate %.2f, backlog %.1f s", hops, seed, rate, backlog); backlog > 2 || rate < 0.95 {
				t.Fail()
			}
		}
	}
}

// What was sent into a partition comes back long after it has healed, as TCP backs off or deadlines pass.
func TestSheddingEndsWithAnOutage(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		scenario
		outages []time.Duration
	}{
		"quiet": {scenario{capacity: 100, gateways: 6, hops: 2}, []time.Duration{4, 7, 15}},
		"busy":  {scenario{capacity: 2000, gateways: 2, hops: 2}, []time.Duration{4, 7, 15}},
		// A slow route's limit regrows once in each round trip, and after 15 s that is too late for some.
		"slow": {scenario{capacity: 2000, gateways: 2, hops: 2, slow: 0.1}, []time.Duration{4, 7}},
	} {
		for _, outage := range c.outages {
			for seed := range uint64(3) {
				c.retries, c.load, c.speed, c.lost = 10*time.Second, always(0.25), always(1), during(10, 10+outage, 10, 0)
				record := c.run(seed, 45)
				refused, p95 := sum(record[10+outage:]).refused, sum(record[12+outage:16+outage]).percentile(95)
				if refused > 0 || p95 > 500*time.Millisecond {
					t.Errorf("%s, out for %d s, seed %d: refused %d that came after it; 2 s later, p95 was %v", name, outage, seed, refused, p95)
				}
			}
		}
	}
}

// The first requests fail before their handlers run, so they show nothing of how long the route works.
func TestSheddingEndsWithAnOutageThatMetASlowRoutesFirstRequests(t *testing.T) {
	t.Parallel()
	s := scenario{
		capacity: 2000, gateways: 6, hops: 2, slow: 0.05, retries: 10 * time.Second,
		load: always(0.15), speed: always(1), lost: during(0, 15, 10, 0), fails: true,
	}
	for seed := range uint64(3) {
		if refused := sum(s.run(seed, 40)[20:]).refused; refused > 0 {
			t.Errorf("seed %d: refused %d that came 5 s after the outage", seed, refused)
		}
	}
}
