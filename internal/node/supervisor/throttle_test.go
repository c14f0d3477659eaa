package supervisor

import (
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

// spin returns how long a process that never rests takes to do some work.
func spin(b *cpuBudget, work time.Duration) (elapsed time.Duration) {
	for stop := time.Duration(0); work > 0; work -= throttleSlice {
		elapsed += stop + throttleSlice
		stop = b.charge(throttleSlice, stop+throttleSlice)
	}
	return elapsed
}

func TestABusyProcessGetsItsShare(t *testing.T) {
	const work, within = 4 * time.Second, 1000 * time.Hour
	rapid.Check(t, func(t *rapid.T) {
		b := &cpuBudget{cores: 1, within: within, spent: rampTime, spare: rapid.Float64Range(-0.2, 1).Draw(t, "spare")}
		overdue := rapid.Float64Range(0, 1.2).Draw(t, "overdue")
		b.held = time.Duration(overdue * float64(within))
		elapsed := spin(b, work)
		want := min(max(b.spare-0.35, 0.04, overdue*overdue), 1)
		if got := work.Seconds() / elapsed.Seconds(); math.Abs(got-want) > 0.01 {
			t.Fatalf("it got %.3f of the core, not %.3f", got, want)
		}
	})
}

func TestLittleWorkIsSpreadThinAndMuchEndsInTime(t *testing.T) {
	for _, c := range []struct {
		spare             float64
		work, least, most time.Duration
	}{
		{1, 100 * time.Millisecond, 250 * time.Millisecond, 300 * time.Millisecond},
		{0.6, 400 * time.Millisecond, 9500 * time.Millisecond, 10 * time.Second},
		{0.6, 3 * time.Second, 29 * time.Second, 32 * time.Second},
		{0, 3 * time.Second, 38 * time.Second, 42 * time.Second},
	} {
		b := &cpuBudget{cores: 1, within: startsWithin, spare: c.spare}
		if took := spin(b, c.work); took < c.least || took > c.most {
			t.Errorf("%+v: it took %v", c, took)
		}
	}
}

func TestWaitingEarnsNoBurst(t *testing.T) {
	const work = 100 * time.Millisecond
	fresh, waited := &cpuBudget{cores: 1, within: startsWithin}, &cpuBudget{cores: 1, within: startsWithin}
	if waited.charge(0, time.Minute); spin(waited, work) != spin(fresh, work) {
		t.Error("a process that has slept for a minute gets another share")
	}
}

func TestOnlyAVersionThatStartsBesideAnotherIsStopped(t *testing.T) {
	f := newFixture(t)
	budgetNow := func() *cpuBudget {
		f.mu.Lock()
		defer f.mu.Unlock()
		_, b := f.background()
		return b
	}
	f.order(f.version(1, control.Starting, 0, spinner))
	if f.await(1, running(1)); budgetNow() != nil {
		t.Error("the only version is throttled")
	}
	blue := f.version(1, control.Alone, 0)
	f.order(blue, f.version(2, control.Starting, 0, spinner))
	green := f.await(2, running(1))
	stopped := func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", green.PID)))), "(stopped)")
	}
	must.Eventually(t, "green is stopped", stopped)
	must.Eventually(t, "green is continued", func() bool { return !stopped() })
	first := budgetNow()
	if f.order(blue, f.version(2, control.Starting, 0)); budgetNow() != nil {
		t.Error("green is throttled once it is ready")
	}
	if f.order(blue, f.version(2, control.Starting, 0, spinner)); first == nil || budgetNow() != first {
		t.Error("another round of modules begins another budget")
	}
	if f.order(blue, f.version(2, control.Serving, 0, spinner)); budgetNow() != nil {
		t.Error("green is throttled after its cut")
	}
}

func TestAProcessWithSomethingToStopIsNotReady(t *testing.T) {
	ctx, drop := context.WithCancel(t.Context())
	told := control.ProcessStatus{Running: []control.ModuleStatus{{Module: 1}, {Module: 2}}}
	sl := &slot{ctx: ctx, process: &process{channel: &channel{told: told}}}
	readyFor := func(modules ...int) bool {
		sl.wanted.Modules = modules
		return sl.ready()
	}
	if same, fewer, others := readyFor(2, 1), readyFor(1), readyFor(1, 3); !same || fewer || others {
		t.Errorf("it is ready for the same modules: %v, for fewer: %v, for others: %v", same, fewer, others)
	}
	if drop(); readyFor(1, 2) {
		t.Error("it is ready while it exits")
	}
}
