package cores

import (
	"testing"
	"time"
)

func TestThePressureFollowsTheLastSecond(t *testing.T) {
	var g Gauge
	ticks, now := Ticks{All: 1}, time.Now()
	if g.note(ticks, now); g.pressure.Load() != uint32(NoRoom) {
		t.Error("one reading showed a pressure")
	}
	// Two cores have 50 ticks between two readings.
	for _, c := range []struct {
		what         string
		busy, stolen uint64
		readings     int
		want         Pressure
	}{
		{"half busy", 25, 0, 20, None},
		{"one stall of 40 ms", 21, 8, 1, None},
		{"half a second of starvation", 20, 25, 2, Slight + 2},
		{"two seconds of it", 20, 25, 6, Severe - 1},
		{"all is withheld", 0, 50, 8, Severe},
		{"three seconds later", 25, 0, 12, None},
		{"busy with its own work", 42, 0, 8, NoRoom},
		{"busy, with a little withheld", 34, 6, 8, NoRoom},
		{"idle", 0, 0, 40, None},
	} {
		for range c.readings {
			ticks.All, ticks.Idle, ticks.Stolen = ticks.All+50, ticks.Idle+50-c.busy-c.stolen, ticks.Stolen+c.stolen
			now = now.Add(pressureEvery)
			g.note(ticks, now)
		}
		if got := Pressure(g.pressure.Load()); got != c.want {
			t.Errorf("%s: the pressure is %d, not %d", c.what, got, c.want)
		}
	}
}
