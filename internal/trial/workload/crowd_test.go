package workload

import (
	"testing"
	"time"
)

func TestACrowdExcusesOnlyWhatShouldGiveWayToIt(t *testing.T) {
	routes := []*Route{{Name: "book", Priority: Critical}, {Name: "quote"}, {Name: "track"}, {Name: "search", Priority: Sheddable}}
	mix := map[string]float64{"book": 1, "quote": 1, "track": 1, "search": 1}
	for crowd, want := range map[Crowd]string{
		{Route: "search"}:                   "search ",
		{Route: "quote"}:                    "quote search ",
		{Route: "quote", OneCustomer: true}: "search ",
		{OneCustomer: true}:                 "quote track search ",
	} {
		w := Workload{Routes: routes, Traffic: Traffic{Phases: []Phase{{Seconds: 10, Mix: mix}, {Seconds: 10, Mix: mix, Crowd: &crowd}}}}
		var got string
		for _, r := range routes {
			if w.MayShed(r, 15*time.Second) {
				got += r.Name + " "
			}
			if w.MayShed(r, 9*time.Second) || w.MayShed(r, 26*time.Second) {
				t.Errorf("%+v excuses %s outside its time", crowd, r.Name)
			}
		}
		if got != want {
			t.Errorf("%+v excuses %q, not %q", crowd, got, want)
		}
	}
}
