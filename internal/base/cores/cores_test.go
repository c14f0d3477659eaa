package cores

import "testing"

const stat = `cpu  900 0 90 900 90 0 0 0 0 0
cpu0 500 0 50 0 0 0 0 0 0 0
cpu1 100 1 10 400 40 2 3 4 77 77
cpu12 300 0 30 500 50 0 0 0 0 0
intr 1 2 3 4 5 6 7 8
`

func TestOnlyOurCoresCount(t *testing.T) {
	got := parse([]byte(stat), func(core int) bool { return core != 0 })
	if want := (Ticks{Cores: 2, Idle: 990, All: 1440, Stolen: 4}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if idle := got.IdleSince(Ticks{Idle: 980, All: 1400}); idle != 0.25 {
		t.Errorf("10 ticks of 40 were idle, not %v", idle)
	}
	if stolen := got.StolenSince(Ticks{Idle: 980, All: 1400, Stolen: 2}); stolen != 0.05 {
		t.Errorf("2 ticks of 40 were stolen, not %v", stolen)
	}
}

func TestACPUThatCannotBeReadCountsAsIdle(t *testing.T) {
	some := Ticks{Idle: 5, All: 100}
	for _, pair := range [][2]Ticks{{{}, {}}, {some, some}, {{}, some}, {some, {}}, {some, {Idle: 4, All: 200}}} {
		if idle := pair[1].IdleSince(pair[0]); idle != 1 {
			t.Errorf("from %+v to %+v, %v was idle", pair[0], pair[1], idle)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(stat))
	f.Fuzz(func(t *testing.T, text []byte) {
		if got := parse(text, func(int) bool { return true }); got.Idle > got.All {
			t.Errorf("%+v is idle for more than all its time", got)
		}
	})
}
