package judge_test

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/judge"
)

// zoneDown has a third of the machines down for a time, which the leader learns 2 s late.
func (w *world) zoneDown(from, to float64) {
	w.seen(from+2, to, func(f *judge.Fleet) {
		for i := 0; i < len(f.Machines); i += 3 {
			f.Machines[i].Up = false
		}
	})
}

// In each case the zone's own failures are brief, and the store then goes on aborting some of a route's requests.
func TestAGoodBuildStandsIfAZoneIsLostOrReturnsNearItsCut(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"it is lost at the cut": func(w *world) { w.zoneDown(0, never); w.failing(0, 1, 0.5) },
		"the leader goes too":   func(w *world) { w.zoneDown(0.5, never); w.failing(0.5, 2, 0.5); w.election = 0.5 },
		"it returns":            func(w *world) { w.zoneDown(-never, 0); w.failing(0, 2, 0.05, other) },
	} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, sizes[2:], func(w *world) { arrange(w); w.failing(1, never, 0.1, other) }, func(_ *world, v judge.Verdict, _ float64) bool {
				return v.Result == judge.Doubtful && strings.Contains(v.Text, "machines were up during its rollout")
			})
		})
	}
}

func TestAZonesLossExcusesOnlyWhatItCanExplain(t *testing.T) {
	for name, kind := range map[string]struct {
		arrange func(*world)
		result  judge.Result
	}{
		"nothing else fails":   {func(w *world) { w.zoneDown(0, never); w.failing(0, 1, 0.5) }, judge.Good},
		"a whole route fails":  {func(w *world) { w.zoneDown(0, never); w.failing(0, never, 1, other) }, judge.Bad},
		"it was lost long ago": {func(w *world) { w.zoneDown(-never, never); w.failing(0, never, 0.1, other) }, judge.Bad},
		"the fleet only grows": {func(w *world) {
			w.seen(-never, 0, func(f *judge.Fleet) { f.Machines = f.Machines[:len(f.Machines)*2/3] })
			w.failing(0, never, 0.5, other)
		}, judge.Bad},
		"it grows, and the leader goes": {func(w *world) {
			w.seen(-never, 0, func(f *judge.Fleet) { f.Machines = f.Machines[:len(f.Machines)*2/3] })
			w.failing(0, never, 0.5, other)
			w.election = 0.5
		}, judge.Bad},
		"only the leader is lost": {func(w *world) { w.election = 0.5; w.failing(0, never, 0.1, other) }, judge.Bad},
	} {
		t.Run(name, func(t *testing.T) { verdicts(t, sizes[2:], kind.arrange, is(kind.result)) })
	}
}

// Among hundreds of machines, only one or two miss a slow shard.
func TestAGoodBuildStandsIfTheStoreBeginsToFailJustBeforeItsCut(t *testing.T) {
	verdicts(t, sizes[3:], func(w *world) {
		w.failing(-1, never, 0.93, other)
		w.during(-0.3, never, func(e *effect) { e.noStore = e.gateway == 0 })
	}, is(judge.Doubtful))
}
