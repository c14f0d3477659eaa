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

const stat = `cpu  900 0 90 900 90 0 0 0 0 0
cpu0 500 0 50 0 0 0 0 0 0 0
cpu1 100 1 10 400 40 2 3 4 77 77
cpu12 300 0 30 500 50 0 0 0 0 0
intr 1 2 3 4 5 6 7 8
`

func TestOnlyOurCoresCount(t *testing.T) {
	got := parseTicks([]byte(stat), func(core int) bool { return core != 0 })
	if want := (ticks{cores: 2, idle: 990, all: 1440}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if idle := got.idleSince(ticks{idle: 980, all: 1400}); idle != 0.25 {
		t.Errorf("10 ticks of 40 were idle, not %v", idle)
	}
}

func TestACPUThatCannotBeReadCountsAsIdle(t *testing.T) {
	some := ticks{idle: 5, all: 100}
	for _, pair := range [][2]ticks{{{}, {}}, {some, some}, {{}, some}, {some, {}}, {some, {idle: 4, all: 200}}} {
		if idle := pair[1].idleSince(pair[0]); idle != 1 {
			t.Errorf("from %+v to %+v, %v was idle", pair[0], pair[1], idle)
		}
	}
}

func FuzzParseTicks(f *testing.F) {
	f.Add([]byte(stat))
	f.Fuzz(func(t *testing.T, text []byte) {
		if got := parseTicks(text, func(int) bool { return true }); got.idle > got.all {
			t.Errorf("%+v is idle for more than all its time", got)
		}
	})
}
