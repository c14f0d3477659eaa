package state_test

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state/statetest"
)

func TestATimeKeepsItsZone(t *testing.T) {
	type day struct{ time.Time }
	type sailing struct {
		At    time.Time
		Calls map[string][]*time.Time
		Days  []day
	}
	sailings := statetest.NewTable[sailing]("t")
	ctx := statetest.NewStore(t).Deploy(sailings).Context()
	describe := func(t time.Time) string {
		return t.Location().String() + " " + t.String() + " " + t.AddDate(0, 6, 0).String()
	}
	for _, zone := range []*time.Location{
		time.UTC, time.FixedZone("CET", 3600), time.FixedZone("UTC", 3600), time.FixedZone("a", 0), time.FixedZone("Europe/Paris", 7200),
		must.Get(time.LoadLocation("CET")), must.Get(time.LoadLocation("Europe/London")), must.Get(time.LoadLocation("Etc/GMT+5")),
		must.Get(time.LoadLocation("America/Argentina/Buenos_Aires")),
	} {
		at := time.Date(2030, 1, 2, 3, 4, 5, 6, zone)
		must.Pass(t, sailings.Put(ctx, "k", sailing{at, map[string][]*time.Time{"a": {&at}}, []day{{at}}}))
		got, _, err := sailings.Get(ctx, "k")
		must.Pass(t, err)
		for _, back := range []time.Time{got.At, *got.Calls["a"][0], got.Days[0].Time} {
			if describe(back) != describe(at) {
				t.Errorf("stored %s, and got %s", describe(at), describe(back))
			}
		}
	}
	long := time.FixedZone(strings.Repeat("x", 64), 0)
	expectError(t, sailings.Put(ctx, "k", sailing{At: time.Unix(1, 0).In(long)}), ".At: the name of its zone")
}
