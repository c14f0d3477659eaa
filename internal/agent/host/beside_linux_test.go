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

	"github.com/placewell/placewell/internal/base/garbage"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAnOpenBesideRequestsBorrowsAProcessor(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	h := newHost(t, func(_ context.Context, _ int, r *Replica) error {
		r.Value = runtime.GOMAXPROCS(0)
		return nil
	}, nil)
	h.config.OwnsProcess = true
	h.Want(sized(0), false)
	await(t, h, 1)
	if during, after := h.Replica(0).Value, runtime.GOMAXPROCS(0); during != usual+1 || after != usual {
		t.Errorf("%d processors before, %v during and %d after", usual, during, after)
	}
}

func TestASubprocessOfOpenHasTheUsualPriority(t *testing.T) {
	usual := must.Get(unix.SchedGetAttr(0, 0))
	for _, beforeCut := range []bool{true, false} {
		child := exec.CommandContext(t.Context(), "sleep", "60")
		child.SysProcAttr = &unix.SysProcAttr{Setsid: true}
		h := newHost(t, func(context.Context, int, *Replica) error { return child.Start() }, nil)
		h.config.OwnsProcess = true
		h.Want(sized(0), beforeCut)
		await(t, h, 1)
		if got := must.Get(unix.SchedGetAttr(child.Process.Pid, 0)); got.Policy != usual.Policy || got.Nice != usual.Nice {
			t.Errorf("with beforeCut %v, it has policy %d and niceness %d", beforeCut, got.Policy, got.Nice)
		}
	}
}

// BenchmarkMove measures a process's latency while it opens four modules of 200 MiB.
// It gets a request every 2.4 ms, and each takes about 1 ms. Run it on one core:
//
//	taskset -c 0 go test -bench Move -benchtime 3x ./internal/agent/host
func BenchmarkMove(b *testing.B) {
	const modules, size, gap = 4, 200 << 20, 2400 * time.Microsecond
	garbage.Limit()
	for _, beside := range []bool{false, true} {
		b.Run(fmt.Sprint("beside=", beside), func(b *testing.B) {
			h := New(Config{
				Modules: make([]control.Module, modules), Draining: context.Background(), OwnsProcess: beside,
				Started: func(int, *Replica) {}, Close: func(int, *Replica) {}, Changed: func() {},
				Open: func(_ context.Context, _ int, r *Replica) error { r.Value = touched(size); return nil },
			})
			var latencies []time.Duration
			for b.Loop() {
				began, requests := time.Now(), ticker(b, gap)
				h.Want(control.Slot{Modules: []int{0, 1, 2, 3}, Sizes: slices.Repeat([]int64{size}, modules)}, false)
				for due := began.Add(gap); len(h.Status().Running) < modules || time.Since(due) > 0; due = due.Add(gap) {
					for time.Until(due) > 0 {
						_, _ = requests.Read(make([]byte, 8)) // a failure only makes it spin
					}
					for x, steps := uint64(1), 0; steps < 1_000_000 && x != 0; steps++ {
						x = x*6364136223846793005 + 1
					}
					latencies = append(latencies, time.Since(due))
				}
				requests.Close()
				h.Stop()
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// ticker becomes readable at each tick, so that it wakes a goroutine as a socket does.
func ticker(b *testing.B, every time.Duration) *os.File {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	if period := unix.NsecToTimespec(int64(every)); err == nil {
		err = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil)
	}
	if err != nil {
		b.Skip(err)
	}
	return os.NewFile(uintptr(fd), "ticker")
}

func touched(size int) []byte {
	memory := make([]byte, size)
	for i := 0; i < size; i += 4096 {
		memory[i] = 1
	}
	return memory
}
