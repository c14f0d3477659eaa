package batchpoll

import (
	"testing"
	"time"
)

func TestRoundsFollowTheIdleCPU(t *testing.T) {
	var c pollMode
	for _, each := range []struct {
		why     string
		idle    float64
		reviews int
		want    time.Duration
	}{
		{"a busy start", 0.05, 1 + trialReviews, maxInterval},
		{"plenty", 0.5, 1, 0},
		{"enough", 0.22, 200, 0},
		{"a burst", 0.06, 5, 0},
		{"enough again", 0.22, 200, 0},
		{"a backlog", 0.01, 2, maxInterval},
		{"a lasting shortage", 0.14, 300, maxInterval / 2},
		{"a slight one", 0.18, 300, 0},
		{"another backlog", 0.01, 2, maxInterval},
		{"a load that rounds hold back", 0.6, 1, 0},
		{"its return", 0.01, backoffReviews - 1, 0},
		{"the next trial", 0.01, 1, maxInterval},
	} {
		for range each.reviews {
			c = c.next(observation{cores: 8, idle: each.idle, allowed: 1})
		}
		if (c.interval - each.want).Abs() > time.Microsecond {
			t.Fatalf("after %s a round takes %v", each.why, c.interval)
		}
	}
}

func TestAProcessKeepsTheProcessorsThatItNeeds(t *testing.T) {
	for name, each := range map[string]struct {
		had, want int
		observation
	}{
		"a light one starts with one":     {0, 1, observation{cores: 8, allowed: 8, used: 0.3}},
		"a busier one with more":          {0, 3, observation{cores: 16, allowed: 16, used: 2.2}},
		"one that never rests takes more": {1, 2, observation{cores: 8, allowed: 8, used: 0.7}},
		"but not more than it is allowed": {1, 1, observation{cores: 8, allowed: 1, used: 1}},
		"it keeps what it nearly needs":   {2, 2, observation{cores: 8, allowed: 8, rested: 1.02}},
		"and gives up the rest":           {2, 1, observation{cores: 8, allowed: 8, rested: 1.2}},
		"its last is never given up":      {1, 1, observation{cores: 8, allowed: 8, rested: 1.2}},
		"with cores to spare it has all":  {1, 0, observation{cores: 8, allowed: 8, idle: 0.5}},
		"so has a main user of the cores": {0, 0, observation{cores: 4, allowed: 4, used: 1.5}},
		"and any on a single core":        {0, 0, observation{cores: 1, allowed: 1, used: 0.3}},
		"and a large one on a large host": {maxProcessors, 0, observation{cores: 64, allowed: 64}},
	} {
		if got := (pollMode{processors: each.had}).next(each.observation); got.processors != each.want || (got.interval == 0) != (each.want == 0) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
