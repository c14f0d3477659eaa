package batchpoll

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

func TestOnlyLightWorkInShortPiecesKeepsASingleProcessor(t *testing.T) {
	var s singleMode
	for _, each := range []struct {
		why      string
		used     float64
		longWork time.Duration
		reviews  int
		want     bool
	}{
		{"a moment of light work", 0.3, 0, shortestWait - 1, false},
		{"more of it", 0.3, 0, 1, true},
		{"a small burst", 0.8, 0, 2, true},
		{"one long computation", 0.3, 20 * time.Millisecond, 1, true},
		{"another", 0.3, 20 * time.Millisecond, 1, false},
		{"the first wait again", 0.3, 0, shortestWait, false},
		{"twice that", 0.3, 0, shortestWait, true},
		{"a good try", 0.3, 0, goodTry, true},
		{"a full processor", 1, 0, 1, false},
		{"no longer a wait than before", 0.3, 0, 2 * shortestWait, true},
		{"a lasting rise", 0.7, 0, 20, false},
		{"much more of it", 0.7, 0, 2 * longestWait, false},
	} {
		for range each.reviews {
			s = s.next(observation{allowed: 2, used: each.used, longWork: each.longWork})
		}
		if s.on != each.want {
			t.Fatalf("after %s the mode is %+v", each.why, s)
		}
	}
}

func TestAProcessWithOverTwoProcessorsKeepsThemAll(t *testing.T) {
	for _, allowed := range []int{3, 64} {
		var s singleMode
		for range longestWait {
			s = s.next(observation{allowed: allowed, used: 0.1})
		}
		if s.on {
			t.Errorf("light work is left one of %d processors", allowed)
		}
	}
}

func TestRegularBurstsSeldomMeetASingleProcessor(t *testing.T) {
	const reviews = 100_000
	for _, period := range []int{3, 17, 31, 101, 397, 431} {
		var s singleMode
		met := 0
		for i := range reviews {
			seen := observation{allowed: 2, used: 0.2}
			if i%period == 0 {
				seen.used = 1
				if s.on {
					met++
				}
			}
			s = s.next(seen)
		}
		if met > longShare*reviews {
			t.Errorf("of the bursts that came every %d reviews, %d met a single processor", period, met)
		}
	}
}

func TestAGapBetweenReadsIsLongWorkOnlyIfItUsedTheCPU(t *testing.T) {
	const gap = 25 * longWork
	var m longWorkMeter
	m.turn(true)
	time.Sleep(gap)
	m.note()
	if work := m.take(); work >= gap-longWork {
		t.Errorf("a lull counted as %v of work", work)
	}
	for until := clock.ProcessCPU() + 2*gap; clock.ProcessCPU() < until; {
		continue
	}
	m.note()
	if work := m.take(); work < gap {
		t.Errorf("a computation of %v counted as %v", 2*gap, work)
	}
}

func TestABacklogOfShortPiecesIsNoLongWork(t *testing.T) {
	const pieces, piece = 400, longWork / 16
	longWorks.turn(true)
	defer longWorks.turn(false)
	longWorks.take()
	for range pieces {
		for until := clock.ProcessCPU() + piece; clock.ProcessCPU() < until; {
			continue
		}
		NoteWrite()
	}
	NoteRead()
	if work := longWorks.take(); work > pieces*piece*3/4 {
		t.Errorf("%d pieces of %v counted as %v of long work", pieces, piece, work)
	}
}
