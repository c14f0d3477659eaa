package host

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const paceEnv = "HOST_TEST_PACE"

// TestMain also plays green for BenchmarkPace: it starts 1,600 MiB of modules.
func TestMain(m *testing.M) {
	pace := os.Getenv(paceEnv)
	if pace == "" {
		os.Exit(m.Run())
	}
	const modules, size = 16, 100 << 20
	h := New(Config{
		Modules: make([]control.Module, modules), Draining: context.Background(),
		Started: func(int, *Replica) {}, Changed: func() {},
		Open: func(_ context.Context, _ int, r *Replica) error {
			if pace == "nice" {
				runtime.LockOSThread()
				_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19)
			}
			r.Value = touched(size)
			return nil
		},
	})
	var slot control.Slot
	for i := range modules {
		slot.Modules, slot.Sizes = append(slot.Modules, i), append(slot.Sizes, size)
	}
	if pace == "none" {
		time.Sleep(2 * time.Second)
		return
	}
	h.Want(slot, pace == "idle")
	for len(h.Status().Running) < modules {
		time.Sleep(20 * time.Millisecond)
	}
}

// BenchmarkPace measures blue's latency while green starts on the same core. Blue
// gets a request every 2.4 ms, and each takes 1.5 ms of CPU.
func BenchmarkPace(b *testing.B) {
	const gap, work = 2400 * time.Microsecond, 1500 * time.Microsecond
	for _, pace := range []string{"none", "normal", "nice", "idle"} {
		b.Run(pace, func(b *testing.B) {
			runtime.LockOSThread() // for good: the thread is pinned, and green inherits that
			var allowed, one unix.CPUSet
			_ = unix.SchedGetaffinity(0, &allowed)
			for cpu := 0; one.Count() == 0; cpu++ {
				if allowed.IsSet(cpu) {
					one.Set(cpu)
				}
			}
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				b.Skip(err)
			}
			var latencies []time.Duration
			for b.Loop() {
				green := exec.Command(os.Args[0])
				green.Env = append(os.Environ(), fmt.Sprint(paceEnv, "=", pace), "GOMAXPROCS=1")
				if err := green.Start(); err != nil {
					b.Fatal(err)
				}
				done := make(chan error, 1)
				go func() { done <- green.Wait() }()
				for due := time.Now(); len(done) == 0; due = due.Add(gap) {
					if wait := time.Until(due); wait > 0 {
						_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil)
					}
					for began, used := clock.ThreadCPU(), time.Duration(0); used < work; {
						used = clock.ThreadCPU() - began
					}
					latencies = append(latencies, time.Since(due))
				}
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

func TestOnlyAnOpenBeforeTheCutYields(t *testing.T) {
	policy := func() uint32 {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Skip(err)
		}
		return attr.Policy
	}
	usual := policy()
	h := newHost(t, func(_ context.Context, _ int, r *Replica) error {
		r.Value = policy()
		return nil
	}, nil)
	h.Want(sized(0), true)
	await(t, h, 1)
	h.Want(sized(0, 1), false)
	await(t, h, 2)
	if before, after := h.Replica(0).Value, h.Replica(1).Value; before != uint32(unix.SCHED_IDLE) || after != usual {
		t.Errorf("policy %v before the cut and %v after", before, after)
	}
}
