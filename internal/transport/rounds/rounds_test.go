package rounds

import (
	"testing"
	"time"
)

func TestRoundsFollowTheIdleCPU(t *testing.T) {
	var c cadence
	for _, each := range []struct {
		why     string
		idle    float64
		reviews int
		want    time.Duration
	}{
		{"a busy start", 0.05, 1 + trial, longest},
		{"plenty", 0.5, 1, 0},
		{"enough", 0.22, 200, 0},
		{"a burst", 0.06, 5, 0},
		{"enough again", 0.22, 200, 0},
		{"a backlog", 0.01, 2, longest},
		{"a lasting shortage", 0.14, 300, longest / 2},
		{"a slight one", 0.18, 300, 0},
		{"another backlog", 0.01, 2, longest},
		{"a load that rounds hold back", 0.6, 1, 0},
		{"its return", 0.01, shunned - 1, 0},
		{"the next trial", 0.01, 1, longest},
	} {
		for range each.reviews {
			c = c.next(review{cores: 8, idle: each.idle, allowed: 1})
		}
		if (c.length - each.want).Abs() > time.Microsecond {
			t.Fatalf("after %s a round takes %v", each.why, c.length)
		}
	}
}

func TestAProcessKeepsTheProcessorsThatItNeeds(t *testing.T) {
	for name, each := range map[string]struct {
		had, want int
		review
	}{
		"a light one starts with one":     {0, 1, review{cores: 8, allowed: 8, used: 0.3}},
		"a busier one with more":          {0, 3, review{cores: 16, allowed: 16, used: 2.2}},
		"one that never rests takes more": {1, 2, review{cores: 8, allowed: 8, used: 0.7}},
		"but not more than it is allowed": {1, 1, review{cores: 8, allowed: 1, used: 1}},
		"it keeps what it nearly needs":   {2, 2, review{cores: 8, allowed: 8, rested: 1.02}},
		"and gives up the rest":           {2, 1, review{cores: 8, allowed: 8, rested: 1.2}},
		"its last is never given up":      {1, 1, review{cores: 8, allowed: 8, rested: 1.2}},
		"with cores to spare it has all":  {1, 0, review{cores: 8, allowed: 8, idle: 0.5}},
		"so has a main user of the cores": {0, 0, review{cores: 4, allowed: 4, used: 1.5}},
		"and any on a single core":        {0, 0, review{cores: 1, allowed: 1, used: 0.3}},
		"and a large one on a large host": {mostProcessors, 0, review{cores: 64, allowed: 64}},
	} {
		if got := (cadence{processors: each.had}).next(each.review); got.processors != each.want || (got.length == 0) != (each.want == 0) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
