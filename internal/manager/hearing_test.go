package manager

import (
	"testing"
	"time"
)

func TestOnlySlowRoundsAndSilentMachinesTogetherDeposeALeader(t *testing.T) {
	const quick, slow = time.Millisecond, 400 * time.Millisecond
	for name, c := range map[string]struct {
		took                   time.Duration
		rounds, overdue, fleet int
		want                   bool
	}{
		"a congested link":    {slow, 4, 2, 6, true},
		"a lost zone":         {quick, 8, 300, 600, false},
		"slow followers":      {slow, 8, 0, 6, false},
		"no machines":         {slow, 8, 0, 0, false},
		"a busy leader":       {slow, 8, 60, 600, false},
		"a pause of its host": {3 * time.Second, 2, 6, 6, false},
	} {
		var h hearing
		for range 8 {
			h.noteRound(quick)
		}
		for range c.rounds {
			h.noteRound(c.took)
		}
		if got := h.deaf(c.overdue, c.fleet); got != c.want {
			t.Errorf("with %s, deaf is %t", name, got)
		}
	}
}

func TestALeaderThatStarvesAFewMachinesGivesWay(t *testing.T) {
	var h hearing
	for range 4 * time.Second / roundEvery {
		h.noteRound(400 * time.Millisecond)
	}
	if !h.deaf(1, 6) || !h.deaf(1, 600) {
		t.Error("a congested leader stays while one machine loses its lease")
	}
	if h.deaf(0, 6) {
		t.Error("a leader gives way though it hears every machine")
	}
	for range 5 {
		h.noteRound(time.Millisecond)
	}
	if h.deaf(1, 6) {
		t.Error("a leader gives way after its link has cleared")
	}
}
