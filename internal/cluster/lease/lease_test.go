package lease

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// The protocol as a whole is tested by package rollout/sim.

func TestAdmit(t *testing.T) {
	across := Rights{Until: 100, Older: Window{1, 0, 40}, Newer: Window{2, 50, 90}}
	for _, c := range []struct {
		rights     Rights
		now        clock.Time
		version    control.Version
		hold       clock.Time
		ok, closed bool
	}{
		{across, 39, 1, 0, true, false},
		{across, 40, 0, 50, true, false},
		{across, 50, 2, 0, true, true},
		{across, 90, 0, 100, true, true},
		{across, 100, 0, 0, false, true},
		{Rights{Until: 100}, 10, 0, 0, false, false},
	} {
		version, hold, ok := c.rights.Admit(c.now)
		if closed := c.rights.Closed(1, c.now); version != c.version || hold != c.hold || ok != c.ok || closed != c.closed {
			t.Errorf("%+v: got version %d, hold %d, ok %v, closed %v", c, version, hold, ok, closed)
		}
	}
}

func TestMarginsCoverEveryPairOfClocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := time.Duration(rapid.Int64Range(0, int64(48*time.Hour)).Draw(t, "d"))
		mine, theirs := time.Duration(rapid.IntRange(90, 110).Draw(t, "mine")), time.Duration(rapid.IntRange(90, 110).Draw(t, "theirs"))
		// A duration x on a clock of rate r lasts x/r, so these compare true times.
		if Shrink(d)*mine > d*theirs || Stretch(d)*theirs < d*mine {
			t.Fatalf("%v shrinks to %v and stretches to %v", d, Shrink(d), Stretch(d))
		}
	})
}

func TestHolderIgnoresGrantsThatItNeverAskedFor(t *testing.T) {
	h := NewHolder(1)
	h.Ask(10)
	for _, request := range []Request{{Holder: 2, Sent: 10}, {Holder: 1, Sent: 11}} {
		if h.Take(20, Grant{Request: request, Length: time.Second}); h.Rights() != (Rights{}) {
			t.Fatalf("%+v gave %+v", request, h.Rights())
		}
	}
}

func TestRetiredVersionKeepsOnlyTheLeaseThatItHad(t *testing.T) {
	h := NewHolder(1)
	h.Take(1, Grant{Request: h.Ask(1), Length: 10, Floor: 2})
	h.Take(5, Grant{Request: h.Ask(5), Length: 10, Floor: 3})
	h.Take(8, Grant{Request: h.Ask(8), Length: 10, Floor: 3})
	for version, want := range map[control.Version]clock.Time{1: 0, 2: 11, 3: 18} {
		if got := h.Rights().LeasedUntil(version); got != want {
			t.Errorf("version %d is leased until %d, want %d", version, got, want)
		}
	}
}

// Holders hear of a cut at the same moment, and each reply takes 1 ms.
func TestHoldersCloseInOnACutApartAndWithoutMovingTheirLeases(t *testing.T) {
	const holders, start = 100, clock.Time(time.Hour)
	cut, askers := start.Add(Lead), map[time.Duration]int{}
	for id := range control.Incarnation(holders) {
		h := NewHolder(id + 1)
		for now := start; now < cut; now = h.Due() {
			if now > start {
				askers[cut.Sub(now).Truncate(time.Millisecond)]++
			}
			left, request := cut.Sub(now), h.Ask(now)
			if h.Due() < now.Add(retryAfter) {
				t.Fatal("it does not wait for the reply")
			}
			h.Take(now.Add(time.Millisecond), Grant{
				Request: request, Length: DefaultLength, Older: Right{1, 0, Shrink(left)}, Newer: Right{2, Stretch(left), DefaultLength},
			})
		}
		if r := h.Rights(); r.Until != start.Add(DefaultLength) || r.Newer.From.Sub(r.Older.Until) > 2*time.Millisecond {
			t.Fatalf("with the cut at %d, it has %+v", cut, r)
		}
	}
	for before, n := range askers {
		if before > 10*time.Millisecond && n > holders/5 {
			t.Errorf("%d holders ask %v before the cut", n, before)
		}
	}
}

func TestDroppedGreenSaysNothingOfBlue(t *testing.T) {
	status := control.Status{Oldest: 4, Versions: []control.VersionStatus{{Version: 5, Drained: true}, {Version: 4}}}
	if drained, exited := finished(status); drained != 3 || exited != 3 {
		t.Fatalf("drained up to %d and exited up to %d", drained, exited)
	}
}

func BenchmarkAdmit(b *testing.B) {
	rights := Rights{Until: 100, Newer: Window{2, 0, 90}}
	for b.Loop() {
		rights.Admit(50)
	}
}

// The simulation shows that the bounds are safe, but hardly ever delays a countdown until the next cut.
func TestACountdownIsOnlyForTheLatestCut(t *testing.T) {
	const now = clock.Time(time.Hour)
	g := NewGrantor(now, Logged{Length: DefaultLength, Serving: 1, Floor: 1})
	for version := range control.Version(2) {
		if _, ok := g.Countdown(now, 2+version); ok {
			t.Errorf("there is a countdown to %d before its cut", 2+version)
		}
		g.Schedule(now)
		g.Cut(2 + version)
	}
	_, earlier := g.Countdown(now, 2)
	if _, latest := g.Countdown(now, 3); earlier || !latest {
		t.Errorf("a countdown to the earlier cut: %v; to the latest: %v", earlier, latest)
	}
}

// The simulation's cuts are too far apart to show this, and it never uses a number twice.
func TestAFollowerDoesNotTakeOneCutForAnother(t *testing.T) {
	const first = clock.Time(time.Hour)
	for name, next := range map[string]struct {
		green control.Version
		at    clock.Time
	}{
		"the next version":            {3, first + 1},
		"the same number, used again": {2, first.Add(Lead)},
	} {
		var f Follower
		f.Take(first, first, 2, Countdown{})
		if c, ok := f.Countdown(next.at, next.green); ok {
			t.Errorf("%s: without asking the leader, it answers %+v", name, c)
		}
		f.Take(next.at, next.at+10, next.green, Countdown{For: 900, After: 1100})
		if c, ok := f.Countdown(next.at+100, next.green); !ok || c != (Countdown{For: 800, After: 1010}) {
			t.Errorf("%s: it answers %+v, %v", name, c, ok)
		}
	}
}
