package overload

import (
	"testing"
	"time"
)

// The backlog of retries outlasts the overload by up to a minute. New requests must not notice it.
func TestNewRequestsPassRetriesThatAreCounted(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"eager clients":  {retries: 10 * time.Second},
		"package client": {retries: time.Minute, polite: true},
	} {
		s.capacity, s.gateways, s.hops, s.slow, s.counted = 1000, 2, 2, 0.02, true
		s.load, s.speed = during(5, 45, 2, 0.5), always(1)
		record := s.run(0, 60)
		late, rate := sum(record[47:]), float64(sum(record[20:52]).done)/32/s.capacity
		if late.refused > 0 || late.percentile(100) > goal.lateSlowest || rate < 0.95 {
			t.Errorf("%s: rate %.2f; from 2 s after the fall, %d refused and the slowest took %v", name, rate, late.refused, late.percentile(100))
		}
	}
}

// Those who are served come straight back as new requests, which alone would fill the cluster.
func TestRetriesDoNotStarveInAClosedLoop(t *testing.T) {
	t.Parallel()
	s := scenario{
		capacity: 500, gateways: 2, hops: 2, callers: 3000, retries: time.Minute, polite: true, counted: true,
		load: always(0), speed: always(1),
	}
	all := sum(s.run(0, 100))
	if all.gaveUp > 0 || all.refused == 0 || float64(all.done) < 0.95*100*s.capacity {
		t.Errorf("%d were done and %d gave up, after %d refusals", all.done, all.gaveUp, all.refused)
	}
}
