package overload

import (
	"testing"
	"time"
)

// When each of these ends, a delay begins that load does not cause, and lasts. The cluster can carry all that comes.
func TestSheddingEndsWithItsCauseThoughADelayRemains(t *testing.T) {
	t.Parallel()
	const end, within = 25, 15
	for name, s := range map[string]scenario{
		"an overload":                        {load: during(15, end, 3, 0.5), speed: always(1)},
		"an overload with impatient clients": {load: during(15, end, 3, 0.5), speed: always(1), patience: time.Second},
		"a loss of CPU":                      {load: always(0.7), speed: during(15, end, 0.3, 1)},
		"the same with impatient clients":    {load: always(0.7), speed: during(15, end, 0.5, 1), patience: time.Second},
		"an outage":                          {load: always(0.5), speed: always(1), lost: during(15, end, 10, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed, delay := range []float64{100, 500, 200} {
				s.capacity, s.gateways, s.hops, s.disk, s.jitter = 800, 3, 2, during(end, 999, delay, 0), delay == 200
				record := s.run(uint64(seed), end+within+15)
				if all, late := sum(record), sum(record[end+within:]); all.refused == 0 || late.refused > 0 {
					t.Errorf("at %v ms, %d were refused, and %d of them came %d s after the end", delay, all.refused, late.refused, within)
				}
			}
		})
	}
}

// The delay is there throughout, so the line never carries what it is asked for afterwards, and nothing but a trial can show that it could.
func TestSheddingEndsThoughTheLoadStaysAboveTheUsual(t *testing.T) {
	t.Parallel()
	s := scenario{capacity: 1000, gateways: 2, hops: 2, speed: always(1), disk: during(5, 999, 500, 0)}
	s.load = func(at time.Duration) float64 { return max(during(0, 10, 0.05, 0.7)(at), during(10, 20, 1.5, 0)(at)) }
	record := s.run(0, 130)
	if all, late := sum(record), sum(record[110:]); all.refused == 0 || late.refused > 0 {
		t.Errorf("%d were refused, and %d of them came 90 s after the overload", all.refused, late.refused)
	}
}
