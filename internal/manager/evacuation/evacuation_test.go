package evacuation

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// A world has zones of eight like machines.
type world struct {
	*testing.T
	controller Controller
	now        clock.Time
	zones      map[string]*Machine
	drained    []string
	plan       Plan
}

func newWorld(t *testing.T, cpu float64, zones ...string) *world {
	w := &world{T: t, zones: map[string]*Machine{}}
	for _, zone := range zones {
		w.zones[zone] = &Machine{Zone: zone, Cores: 1, CPU: cpu, Ready: true}
	}
	w.after(1, "", 0)
	return w
}

// after lets seconds pass, and then expects that part of one zone's work to be withheld, and nothing else.
func (w *world) after(seconds int, zone string, withheld float64) {
	w.Helper()
	for range seconds {
		var machines []Machine
		for _, like := range w.zones {
			for i := range 8 {
				machines = append(machines, *like)
				machines[len(machines)-1].Name = fmt.Sprint(like.Zone, i)
			}
		}
		w.now = w.now.Add(time.Second)
		w.plan = w.controller.Step(w.now, machines, w.drained)
	}
	if w.plan.Withheld[zone] != withheld || len(w.plan.Closed) != int(8*withheld) {
		w.Fatalf("%v of zone %q should be withheld, but the plan is %+v", withheld, zone, w.plan)
	}
}

func (w *world) lose(zone string) (restore func()) {
	like := w.zones[zone]
	delete(w.zones, zone)
	return func() { w.zones[zone] = like }
}

func TestAZoneReturnsGraduallyOnceItsModulesHaveStarted(t *testing.T) {
	w := newWorld(t, 0.5, "a", "b", "c")
	restore := w.lose("a")
	w.after(30, "a", 0)
	restore()
	w.zones["a"].Ready = false
	w.after(30, "a", 1)
	w.zones["a"].Ready = true
	w.after(4, "a", 1)
	w.after(8, "a", 0.5)
	w.after(8, "a", 0)
}

func TestAZoneIsListedAgainBeforeItGetsWork(t *testing.T) {
	w := newWorld(t, 0.5, "a", "b", "c")
	w.zones["a"].Loss[0] = 0.02
	w.after(10, "a", 1)
	if w.plan.Unlisted != "a" {
		t.Errorf("while it loses packets, the plan is %+v", w.plan)
	}
	w.zones["a"].Loss[0] = 0
	w.after(1, "a", 1)
	if w.plan.Unlisted != "" {
		t.Errorf("once the loss has ended, the plan is %+v", w.plan)
	}
}

func TestAZoneReturnsAtOnceIfItIsNeeded(t *testing.T) {
	for _, need := range []func(*world){
		func(w *world) { w.lose("b") },
		func(w *world) { w.zones["b"].Overloaded = true },
		func(w *world) { w.zones["b"].CPU, w.zones["c"].CPU = 1, 0.95 },
	} {
		w := newWorld(t, 0.5, "a", "b", "c")
		w.zones["a"].Loss[0] = 0.02
		w.after(1, "a", 1)
		need(w)
		w.after(1, "a", 0)
		w.after(30, "a", 0)
	}
}

func TestALossyZoneIsEvacuatedUntilItsLossHasEnded(t *testing.T) {
	w := newWorld(t, 0.5, "a", "b", "c")
	w.zones["a"].Loss, w.zones["b"].Loss = [2]float64{0.02, 0.01}, [2]float64{0.015, 0.002}
	w.after(1, "a", 1)
	w.zones["a"].Loss, w.zones["b"].Loss = [2]float64{0, 0.002}, [2]float64{}
	w.after(600, "a", 1)
	w.zones["a"].Loss[1] = 0
	w.after(12, "a", 0.5)
}

func TestALossThatEveryZoneHasKeepsNoneEvacuated(t *testing.T) {
	w := newWorld(t, 0.5, "a", "b", "c")
	w.zones["a"].Loss[1], w.zones["b"].Loss[1], w.zones["c"].Loss[1] = 0.02, 0.003, 0.003
	w.after(1, "a", 1)
	w.zones["a"].Loss[1] = 0.004
	w.after(20, "a", 0)
}

func TestALossyZoneKeepsItsWorkIfThereIsNoBetterPlace(t *testing.T) {
	for _, w := range []*world{newWorld(t, 0.6, "a", "b", "c"), newWorld(t, 0.1, "a", "b"), newWorld(t, 0.1, "a", "b", "")} {
		w.zones["a"].Loss[1] = 0.02
		w.after(10, "a", 0)
		if w.plan.Lossy != "a" {
			t.Errorf("the lossy zone is %q", w.plan.Lossy)
		}
	}
	w := newWorld(t, 0.1, "a", "b", "c")
	w.zones["a"].Loss[1], w.zones["b"].Loss[1] = 0.02, 0.015
	w.after(10, "a", 0)
}

func TestADrainedZoneServesOnlyIfNoOtherIsUp(t *testing.T) {
	w := newWorld(t, 0.9, "a", "b", "c")
	w.drained = []string{"a"}
	w.after(600, "a", 1)
	restoreB, restoreC := w.lose("b"), w.lose("c")
	w.after(1, "a", 0)
	restoreB()
	restoreC()
	w.after(1, "a", 1)
	w.drained = nil
	w.after(13, "a", 0.5)
}

func TestDrainedMachinesAreNoRoomForALossyZonesWork(t *testing.T) {
	w := newWorld(t, 0.6, "a", "b", "c")
	w.zones["b"].Drained, w.zones["b"].CPU = true, 0.1
	w.zones["a"].Loss[1] = 0.02
	w.after(1, "a", 0)
}

func TestAFewLostPacketsKeepAZoneLossyButMakeNoneSo(t *testing.T) {
	w := newWorld(t, 0.5, "a", "b", "c")
	w.zones["a"].Loss[0], w.zones["a"].Rare[0] = 0.01, true
	w.after(30, "a", 0)
	w.zones["a"].Rare[0] = false
	w.after(1, "a", 1)
	w.zones["a"].Rare[0] = true
	w.after(60, "a", 1)
}
