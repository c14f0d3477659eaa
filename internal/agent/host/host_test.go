package host

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
)

type opener = func(ctx context.Context, module int, r *Replica) error

func newHost(t testing.TB, open opener, closed func(int, *Replica)) *Host {
	if closed == nil {
		closed = func(int, *Replica) {}
	}
	h := New(Config{
		Modules: []control.Module{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Draining: context.Background(),
		Open: open, Started: func(int, *Replica) {}, Close: closed, Changed: func() {},
	})
	t.Cleanup(h.Stop)
	return h
}

func sized(modules ...int) control.Slot {
	return control.Slot{Modules: modules, Sizes: slices.Repeat([]int64{100}, len(modules))}
}

func expect(t *testing.T, h *Host, running, busy []int) {
	t.Helper()
	synctest.Wait()
	status := h.Status()
	var got []int
	for _, m := range status.Running {
		got = append(got, m.Module)
	}
	if !slices.Equal(got, running) || !slices.Equal(status.Busy, busy) {
		t.Fatalf("running %v and busy %v, want %v and %v", got, status.Busy, running, busy)
	}
}

func TestAModuleDrainsBeforeItCloses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var lives [3]context.Context
		var closes atomic.Int32
		h := newHost(t, func(ctx context.Context, module int, _ *Replica) error {
			lives[module] = ctx
			return nil
		}, func(int, *Replica) { closes.Add(1) })
		h.Want(sized(0), false)
		expect(t, h, []int{0}, nil)
		r := h.Replica(0)
		if !r.Enter() {
			t.Fatal("a running replica refused a call")
		}

		h.Want(sized(1), false)
		expect(t, h, []int{1}, []int{0})
		if r.Enter() || h.Replica(0) != nil || r.Ending.Err() == nil || closes.Load() > 0 || lives[0].Err() != nil {
			t.Error("a draining replica must take no call, and stay whole for the one that it has")
		}
		r.Leave()
		expect(t, h, []int{1}, nil)
		if closes.Load() != 1 || lives[0].Err() == nil {
			t.Error("the replica was not closed")
		}
	})
}

func TestOnlyModulesOfKnownSizeOpenTogether(t *testing.T) {
	for want, slot := range map[time.Duration]control.Slot{
		1 * time.Second: sized(0, 1, 2),
		2 * time.Second: {Modules: []int{0, 1, 2}, Sizes: []int64{0, 100, 100}},
		3 * time.Second: {Modules: []int{0, 1, 2}},
	} {
		bubble.Test(t, func(t *testing.T) {
			h := newHost(t, func(context.Context, int, *Replica) error {
				time.Sleep(time.Second)
				return nil
			}, nil)
			h.Want(slot, true)
			if time.Sleep(want - 1); len(h.Status().Running) == 3 {
				t.Errorf("%v started in less than %v", slot, want)
			}
			time.Sleep(time.Nanosecond)
			expect(t, h, []int{0, 1, 2}, nil)
			if got := h.Status().Running[0].StartTime; got != time.Second {
				t.Errorf("start time %v", got)
			}
		})
	}
}

func TestAFailedModuleIsNamedAndTriedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var tries atomic.Int32
		h := newHost(t, func(_ context.Context, module int, _ *Replica) error {
			if module == 1 && tries.Add(1) < 3 {
				return errors.New("no database")
			}
			return nil
		}, nil)
		h.Want(control.Slot{Modules: []int{1, 2}}, false)
		expect(t, h, []int{2}, nil)
		time.Sleep(2 * firstRetry)
		if problem := h.Status().Problem; !strings.Contains(problem, "module b did not start: no database") || tries.Load() != 2 {
			t.Errorf("%q after %d tries", problem, tries.Load())
		}
		time.Sleep(firstRetry)
		if expect(t, h, []int{1, 2}, nil); h.Status().Problem != "" {
			t.Error("the problem was not cleared")
		}
	})
}

func TestAnOpenThatIsNoLongerWantedIsCancelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var closes atomic.Int32
		h := newHost(t, func(ctx context.Context, _ int, _ *Replica) error {
			<-ctx.Done()
			return nil
		}, func(int, *Replica) { closes.Add(1) })
		h.Want(sized(0), false)
		expect(t, h, nil, []int{0})
		h.Want(sized(), false)
		if expect(t, h, nil, nil); closes.Load() != 1 {
			t.Error("what it opened was not closed")
		}
	})
}

func await(t testing.TB, h *Host, running int) control.ProcessStatus {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); time.Sleep(100 * time.Microsecond) {
		if status := h.Status(); len(status.Running) == running && len(status.Busy) == 0 {
			return status
		}
	}
	t.Fatalf("stuck at %+v", h.Status())
	return control.ProcessStatus{}
}

var litter atomic.Pointer[[]byte]

func TestMemoryIsMeasuredAndFreed(t *testing.T) {
	sizes := []int64{200 << 10, 32 << 20, 1 << 20}
	h := newHost(t, func(_ context.Context, module int, r *Replica) error {
		litter.Store(new(make([]byte, 4<<20)))
		litter.Store(nil)
		r.Value = slices.Repeat([]byte{1}, int(sizes[module]))
		return nil
	}, nil)
	h.Want(control.Slot{Modules: []int{0, 1, 2}}, false)
	for _, m := range await(t, h, 3).Running {
		if off := m.Memory - sizes[m.Module]; max(off, -off) > 32<<10 {
			t.Errorf("a module of %d bytes was measured as %d", sizes[m.Module], m.Memory)
		}
	}
	held := func() int64 {
		samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
		metrics.Read(samples)
		return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	}
	before := held()
	h.Want(control.Slot{Modules: []int{0, 2}}, false)
	if await(t, h, 2); before-held() < 30<<20 {
		t.Errorf("stopping 32 MiB gave back %d bytes", before-held())
	}
}

func TestMovesLeakNothing(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // each processor keeps dead goroutines, on the heap
	bubble.Test(t, func(t *testing.T) {             // which fails if a goroutine is left
		h := newHost(t, func(_ context.Context, _ int, r *Replica) error {
			r.Value = make([]byte, 64<<10)
			return nil
		}, nil)
		var before int64
		for move := range 1000 {
			h.Want(sized(move%3), false)
			if expect(t, h, []int{move % 3}, nil); move == 100 {
				before = liveHeap(exactReadings)
			}
		}
		if grown := liveHeap(exactReadings) - before; grown > 64<<10 {
			t.Errorf("the heap grew by %d bytes", grown)
		}
	})
}

func TestNoCallMeetsAClosedReplica(t *testing.T) {
	h := newHost(t, func(_ context.Context, _ int, r *Replica) error {
		r.Value = new(atomic.Bool)
		return nil
	}, func(_ int, r *Replica) { r.Value.(*atomic.Bool).Store(true) })
	var callers sync.WaitGroup
	var done atomic.Bool
	for range 2 {
		callers.Go(func() {
			for !done.Load() {
				if r := h.Replica(0); r != nil && r.Enter() {
					if time.Sleep(time.Microsecond); r.Value.(*atomic.Bool).Load() {
						t.Error("closed during a call")
					}
					r.Leave()
				}
				time.Sleep(time.Microsecond)
			}
		})
	}
	for range 100 {
		h.Want(sized(0), false)
		await(t, h, 1)
		h.Want(sized(), false)
	}
	done.Store(true)
	callers.Wait()
}

func TestGarbageIsTouchedOnceTheModulesHaveSettled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHost(t, func(context.Context, int, *Replica) error { return nil }, nil)
		// Touching begins with the only collection that is forced while no module stops.
		touches := func(slot control.Slot, gentle bool, wait time.Duration) uint64 {
			sample := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
			metrics.Read(sample)
			before := sample[0].Value.Uint64()
			h.Want(slot, gentle)
			time.Sleep(wait)
			metrics.Read(sample)
			return sample[0].Value.Uint64() - before
		}
		got := []uint64{
			touches(sized(0), true, settleTime*2/3),
			touches(sized(0, 1), true, settleTime*2/3),
			touches(sized(0, 1), true, time.Minute),
			touches(sized(0, 1), true, time.Minute),
			touches(sized(0, 1, 2), false, time.Minute),
		}
		if want := []uint64{0, 0, 1, 0, 0}; !slices.Equal(got, want) {
			t.Errorf("touches after each step: %v, want %v", got, want)
		}
	})
}

func TestAStandbyFreesItsMemoryInStepsUntilItWakes(t *testing.T) {
	const size = 128 << 20
	unreleased := func() uint64 {
		sample := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	limit := debug.SetMemoryLimit(-1)
	bubble.Test(t, func(t *testing.T) {
		h := newHost(t, func(_ context.Context, _ int, r *Replica) error {
			r.Value = make([]byte, size)
			return nil
		}, nil)
		h.config.OwnsProcess = true
		h.config.PaceHeap = func(ctx context.Context, _ int64) { sleep.For(ctx, 50*time.Millisecond) }
		h.Want(control.Slot{Modules: []int{0}, Sizes: []int64{1}}, false)
		synctest.Wait()
		debug.FreeOSMemory()
		h.Sleep()
		synctest.Wait()
		if held := unreleased(); held < size/2 {
			t.Errorf("all but %d bytes were freed at once", held)
		}
		h.Wake()
		synctest.Wait()
		if got := debug.SetMemoryLimit(-1); got != limit {
			t.Errorf("its modules open under a memory limit of %d", got)
		}
		h.Sleep()
		time.Sleep(time.Minute)
		if held := unreleased(); held > size/8 {
			t.Errorf("it keeps %d bytes", held)
		}
	})
}
