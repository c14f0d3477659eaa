package agent

import (
	"context"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAServingProcessBoundsItsListWithoutACensus(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// No goroutine has these serials, so a census would forget them all.
		const parent, early, first goroutine.Serial = 1 << 40, 1<<40 + 1, 1<<40 + 2
		var d detachedWork
		d.list(detached{serial: early}, detached{serial: parent})
		time.Sleep(forgetAfter + time.Second)
		for serial := range goroutine.Serial(mostListed) {
			d.list(detached{serial: first + serial}, detached{serial: parent})
		}
		if _, listed := d.goroutines[detached{serial: early}]; listed || len(d.goroutines) != mostListed+1 {
			t.Errorf("%d are listed, want the %d recent ones and their parent", len(d.goroutines), mostListed)
		}
	})
}

func TestCensusesStopAProcessForATenthOfItsDrainAtMost(t *testing.T) {
	t.Parallel()
	began := time.Now()
	for took, want := range map[time.Duration]time.Duration{
		0: censusEvery, 600 * time.Millisecond: 6 * time.Second, 5 * time.Second: detachedPatience,
	} {
		if got := nextCensus(began, began.Add(took), began.Add(detachedPatience)).Sub(began); got != want {
			t.Errorf("a census of %v is repeated after %v, want %v", took, got, want)
		}
	}
}

// A count of allocations is of the whole process, so this test is not parallel.
func TestAStepThatIsNotDetachedAllocatesNothing(t *testing.T) {
	type key struct{}
	s := &scope{request: &request{workload: new(workload)}, parent: t.Context(), lease: new(lifetime.Context)}
	ctx, cancel := context.WithTimeout(&frame{scope: s}, time.Hour)
	defer cancel()
	ctx = context.WithValue(ctx, key{}, 1)
	if allocations := testing.AllocsPerRun(100, func() { _ = s.request.admitStep(ctx) }); allocations > 0 {
		t.Errorf("it makes %v allocations", allocations)
	}
}

func TestOnlyAHungRunsOwnStacksAreLogged(t *testing.T) {
	t.Parallel()
	started := make(chan struct{})
	pprof.Do(t.Context(), pprof.Labels("run", "hung"), func(ctx context.Context) {
		go func() {
			close(started)
			<-ctx.Done()
		}()
	})
	<-started
	if stacks := stacksLabelled("hung"); !strings.Contains(stacks, t.Name()+".func1.1") || strings.Contains(stacks, "tRunner") {
		t.Errorf("got %s", stacks)
	}
}
