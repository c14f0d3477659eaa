package overload

import (
	"testing"
	"time"
)

// For 7 s, 60% of the requests are held up. Then all meet a delay that no limit cures, at a fifth of the capacity.
func TestSheddingDoesNotOutlastAPartialOutage(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"100 ms":       {capacity: 800, disk: during(10, 99, 100, 0)},
		"500 ms":       {capacity: 800, disk: during(10, 99, 500, 0)},
		"uneven":       {capacity: 800, disk: during(10, 99, 200, 0), jitter: true},
		"retried":      {capacity: 800, disk: during(10, 99, 200, 0), retries: 10 * time.Second},
		"few requests": {capacity: 100, disk: during(10, 99, 500, 0), retries: 10 * time.Second},
	} {
		s.gateways, s.hops, s.mixed, s.load, s.speed = 3, 2, true, always(0.2), always(1)
		s.lost, s.spared = during(3, 10, 7, 0), 0.4
		refusedEarly := 0
		for _, s.slow = range []float64{0, 0.05} {
			for seed := range uint64(6) {
				record := s.run(seed, 34)
				if refused := sum(record[20:]).refused; refused > 0 {
					t.Errorf("%s, %v slow, seed %d: refused %d that came 10 s after the outage", name, s.slow, seed, refused)
				}
				refusedEarly += sum(record[:20]).refused
			}
		}
		if refusedEarly > 0 {
			t.Errorf("%s: the requests that were held up had %d others refused", name, refusedEarly)
		}
	}
}

// The outage comes with an overload here, so that there is shedding to end.
func TestSheddingThatBeganInAPartialOutageEnds(t *testing.T) {
	t.Parallel()
	for _, delay := range []float64{100, 500} {
		s := scenario{
			capacity: 800, gateways: 3, hops: 2, mixed: true, speed: always(1),
			load: during(3, 10, 3, 0.2), lost: during(3, 10, 7, 0), spared: 0.4, disk: during(10, 99, delay, 0),
		}
		for seed := range uint64(3) {
			record := s.run(seed, 34)
			if sum(record[:20]).refused == 0 {
				t.Errorf("%v ms, seed %d: nothing was shed", delay, seed)
			}
			if late := sum(record[20:]).refused; late > 0 {
				t.Errorf("%v ms, seed %d: refused %d that came 10 s after the outage", delay, seed, late)
			}
		}
	}
}

func TestSheddingAgainstADelayEndsWithoutAnOutage(t *testing.T) {
	t.Parallel()
	const sheds = "it follows an overload" // The delay alone must set nothing shedding.
	for name, s := range map[string]scenario{
		sheds: {load: during(5, 20, 2, 0.5), disk: during(15, 99, 300, 0)},
		"the load rises under it": {
			load: func(at time.Duration) float64 { return min(0.1+at.Seconds()/50, 0.7) }, disk: during(5, 99, 600, 0),
		},
	} {
		s.capacity, s.gateways, s.hops, s.speed = 1000, 2, 2, always(1)
		record := s.run(0, 80)
		if all, late := sum(record), sum(record[60:]); (all.refused > 0) != (name == sheds) || late.refused > 0 {
			t.Errorf("when %s, %d were refused, and %d of them after a minute", name, all.refused, late.refused)
		}
	}
}

// A cluster that has lost machines serves less than its usual rate for a good reason.
func TestARisingFloorSeldomLengthensARealQueue(t *testing.T) {
	t.Parallel()
	for _, speed := range []float64{0.45, 0.6} {
		s := scenario{capacity: 2000, gateways: 6, hops: 2, slow: 0.02, load: always(0.8), speed: during(5, 999, speed, 1)}
		steady := sum(s.run(0, 100)[20:96])
		if rate := float64(steady.done) / 76 / s.capacity / speed; rate < 0.95 || steady.percentile(85) > goal.p95 {
			t.Errorf("at %v of the capacity: rate %.2f, p85 %v", speed, rate, steady.percentile(85))
		}
	}
}

// A frozen replica or a handler that hangs is no reason to doubt an overload.
func TestAFewStuckRequestsDoNotLengthenTheQueue(t *testing.T) {
	t.Parallel()
	for _, usual := range []float64{0.7, 1} {
		s := scenario{
			capacity: 1000, gateways: 4, hops: 2, slow: 0.02, load: during(0, 8, usual, 2), speed: always(1),
			lost: during(8, 999, 5, 0), spared: 0.98,
		}
		if p80 := sum(s.run(0, 70)[20:66]).percentile(80); p80 > goal.p50 {
			t.Errorf("after a load of %v, p80 is %v", usual, p80)
		}
	}
}
