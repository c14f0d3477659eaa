package mirroring

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// follow tells a watch of one route the same tally throughout. It returns the verdict that ends the wait, and when that came.
func follow(tally control.RouteTally, facts func(now time.Duration) Facts) (*Watch, Verdict, time.Duration) {
	w := New(0, Config{Old: shop(1, 1), New: shop(2, 1)})
	for now := tick; ; now += tick {
		known := facts(now)
		known.Runnable, known.PerSecond = true, []float64{100}
		w.Tell(1, control.MirrorTally{Version: 2, Elapsed: time.Second, Routes: []control.RouteTally{tally}})
		if v := w.Step(clock.Time(now), known); v.Waiting == "" || now > time.Hour {
			return w, v, now
		}
	}
}

func TestAMachinesFaultIsNotTakenForACrashOrAHang(t *testing.T) {
	enough := control.FieldTally{Differed: 30, Samples: 10}
	died := func(now time.Duration) Facts { return Facts{Unheard: []time.Duration{0, now + time.Second}} }
	longGone := func(now time.Duration) Facts { return Facts{Unheard: []time.Duration{tick, now + time.Hour}} }
	for name, c := range map[string]struct {
		tally control.RouteTally
		facts func(time.Duration) Facts
		fails bool
	}{
		"processes that went away": {control.RouteTally{Faults: 10, Lost: enough}, longGone, false},
		"timeouts beside a fault":  {control.RouteTally{Faults: 10, Hung: enough}, died, false},
		"timeouts with no fault":   {control.RouteTally{Faults: 10, Hung: enough}, longGone, true},
	} {
		w, v, _ := follow(c.tally, c.facts)
		if strings.HasPrefix(v.Failed, "it hangs") != c.fails || !c.fails && w.Report() != "not tried, since it met a fault: GET /r0/{id}" {
			t.Errorf("%s: the verdict is %+v, and the report %q", name, v, w.Report())
		}
	}
}

func TestTheCutWaitsForAnOverdueCopyToReachTheDefaultTimeout(t *testing.T) {
	w, v, took := follow(control.RouteTally{Requests: 100, Waiting: 5, Running: 5, Overdue: 5}, func(time.Duration) Facts { return Facts{} })
	if v.Failed != "" || took < usualTime+30*time.Second || took > hangTime+tick || !strings.Contains(w.Report(), "did not end in time") {
		t.Errorf("after %v the verdict is %+v, and the report %q", took, v, w.Report())
	}
}

func TestTheCutWaitsForAnOverdueCopyToReachALongTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{time.Minute, 24 * time.Hour} {
		next := shop(2, 1)
		next.Program.Routes[0].Timeout = timeout
		w := New(0, Config{Old: shop(1, 1), New: next})
		w.Tell(1, control.MirrorTally{Version: 2, Routes: []control.RouteTally{{Compared: enough, Faults: 6, Running: 5, Overdue: 5}}})
		waits := func(now time.Duration) bool { return w.Step(clock.Time(now), Facts{Runnable: true}).Waiting != "" }
		if !waits(tick) || !waits(usualTime+time.Minute) || waits(slowestTime+time.Minute) {
			t.Errorf("with a timeout of %v, it should wait a minute for its last copy", timeout)
		}
		if !strings.Contains(w.Report(), "5 more were not tried, since its copies did not end in time, and 6 for other reasons") {
			t.Errorf("the report is %q", w.Report())
		}
	}
}

func TestOneBusyMachineDoesNotStarveACheapRoute(t *testing.T) {
	cores := func(field control.FieldTally, rates ...float64) float64 {
		w, tallies := New(0, Config{Old: shop(1, len(rates)), New: shop(2, len(rates))}), make([]control.RouteTally, len(rates))
		count(&tallies[0], "answer", field)
		w.Tell(1, control.MirrorTally{Version: 2, Routes: tallies})
		return w.Step(1, Facts{PerSecond: rates, Runnable: true, Busy: 0.5, Busiest: 1, Cores: 1}).Orders.Cores
	}
	var none control.FieldTally
	alone := cores(none, 60)
	if beside, shared := cores(none, 60, 0, 0, 0), cores(none, 60, 60); beside != alone || shared != alone/2 {
		t.Errorf("a route has %v cores alone, %v beside idle routes and %v beside a busy one", alone, beside, shared)
	}
	if once, again := cores(control.FieldTally{Differed: 1, Samples: 1}, 60), cores(repeatable, 60); once != alone || again != 0.25 {
		t.Errorf("a route has %v cores, %v after a chance difference and %v after one that repeats", alone, once, again)
	}
}

func TestAnOverloadStopsTheCopiesAndNotTheirTime(t *testing.T) {
	w, v, took := follow(control.RouteTally{Requests: 100, Waiting: 50}, func(now time.Duration) Facts { return Facts{Overloaded: now > time.Second} })
	if v.Orders.Running() || took > usualTime+tick || w.Report() != "not tried, since the fleet was overloaded: GET /r0/{id}" {
		t.Errorf("after %v the orders are %+v, and the report %q", took, v.Orders, w.Report())
	}
}

func TestCopiesAreGivenAtMostHalfOfTheIdleCPU(t *testing.T) {
	for _, busy := range []float64{0.4, 0.7, 0.9} {
		const perSecond = 8
		w := New(0, Config{Old: shop(1, 1), New: shop(2, 1)})
		orders := w.Step(1, Facts{PerSecond: []float64{perSecond}, Runnable: true, Busy: busy, Busiest: busy, Cores: 1}).Orders
		byGap := 3 * busy / perSecond / orders.Routes[0].Gap.Seconds()
		if most := (1-busy)/2 + 0.001; byGap > most || orders.Cores > most || byGap < most/2 {
			t.Errorf("at %v, the orders are %+v", busy, orders)
		}
	}
}

func TestOnlyWhatWasComparedWholeIsReportedAsTried(t *testing.T) {
	for want, tally := range map[string]control.RouteTally{
		"not tried, since it is long: GET /r0/{id}":     {Compared: 300, Partly: map[string]int{"it is long": 300}},
		"not tried, since it is a stream: GET /r0/{id}": {PassedOver: map[string]int{"it is a stream": 300}},
		"tried on copies of requests: GET /r0/{id} (200)\nGET /r0/{id}: 100 more were not tried, since it is long, and 7 for other reasons": {
			Compared: 300, Partly: map[string]int{"it is long": 100}, Faults: 3, PassedOver: map[string]int{"it is a stream": 4},
		},
		"tried on copies of requests: GET /r0/{id} (300)\nGET /r0/{id}: the old version's copies disagree in answer, so nothing is known of that": {
			Compared: 300, Fields: map[string]control.FieldTally{"answer": {Varied: 300}},
		},
	} {
		if w, _, _ := follow(tally, func(time.Duration) Facts { return Facts{} }); plain(w.Report()) != want {
			t.Errorf("the report is %q, and not %q", plain(w.Report()), want)
		}
	}
}

func TestTheOrdersSayWhatOnlyOneVersionDeclares(t *testing.T) {
	old, next := shop(1, 1), shop(2, 1)
	old.Program.Modules, old.Program.Contained = []control.Module{{Name: "desk"}, {Name: "mail"}, {Name: "cards"}, {Name: "gone"}}, []int{0, 2, 3}
	next.Program.Modules, next.Program.Contained = []control.Module{{Name: "desk"}, {Name: "cards"}, {Name: "fresh"}, {Name: "mail"}}, []int{0, 2, 3}
	table := func(name string, fields ...schema.Field) schema.Table {
		return schema.Table{Name: name, Forms: []schema.Form{{Fields: append([]schema.Field{{Type: "struct"}}, fields...)}}}
	}
	fees := table("fees", schema.Field{Path: "ByName", Type: "map[string]int"})
	old.Program.Tables = []schema.Table{fees, table("loads"), table("plain")}
	next.Program.Tables = []schema.Table{fees, table("loads", schema.Field{Path: "Note", Type: "string"}), table("plain")}
	orders := New(0, Config{Old: old, New: next}).Step(1, Facts{}).Orders
	got := fmt.Sprint(orders.Barred)
	for _, form := range orders.Stored {
		got += fmt.Sprint(" ", form.Table, form.Added)
	}
	if got != "[mail cards gone] fees[] loads[Note]" {
		t.Errorf("the orders have %s", got)
	}
}
