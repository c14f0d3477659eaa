package supervisor

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/must"
)

func TestABusyProcessGetsItsShare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := budget{cores: 1, spare: rapid.Float64Range(-0.2, 1).Draw(t, "spare")}
		overdue := rapid.Float64Range(0, 1.2).Draw(t, "overdue")
		var used, elapsed, stop time.Duration
		for range 1000 {
			used, elapsed = used+slice, elapsed+stop+slice
			stop = b.charge(slice, stop+slice, overdue)
		}
		want := min(max(b.spare/3, 0.05, overdue), 1)
		if got := used.Seconds() / elapsed.Seconds(); math.Abs(got-want) > 0.01 {
			t.Fatalf("it got %.3f of the core, not %.3f", got, want)
		}
	})
}

func TestOnlyAVersionThatStartsBesideAnotherIsStopped(t *testing.T) {
	f := newFixture(t)
	throttled := func() int {
		f.mu.Lock()
		defer f.mu.Unlock()
		processes, _ := f.background()
		return len(processes)
	}
	f.order(f.version(1, control.Starting, 0, spinner))
	if f.await(1, running(1)); throttled() != 0 {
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
	if f.order(blue, f.version(2, control.Starting, 0)); throttled() != 0 {
		t.Error("green is throttled once it is ready")
	}
	if f.order(blue, f.version(2, control.Serving, 0, spinner)); throttled() != 0 {
		t.Error("green is throttled after its cut")
	}
}
