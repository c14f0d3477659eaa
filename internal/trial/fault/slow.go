package fault

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

// slowPeriod is the time in which a slow member runs once and is held up once.
const slowPeriod = 3 * time.Millisecond

// A rhythm returns how long a slow member is next held up, and how long it then runs.
type rhythm func() (held, free time.Duration)

func rhythmOf(e workload.Event) rhythm {
	return func() (held, free time.Duration) {
		if held = slowPeriod - time.Duration(float64(slowPeriod)/e.Factor); e.StallMS > 0 {
			held = workload.Seconds(e.StallMS / 1000 * (0.5 + rand.Float64()))
		}
		return held, time.Duration(float64(held) / (e.Factor - 1))
	}
}

// slow leaves each member a part of its time.
func (in *Injector) slow(members []*local.Member, next rhythm) (undo func() error) {
	ctx, stop := context.WithCancel(in.lifetime)
	var wg sync.WaitGroup
	for _, m := range members {
		if m.Remote {
			continue
		}
		if len(m.Cores) > 0 && mayPreempt() {
			for _, core := range m.Cores {
				wg.Go(func() { occupy(ctx, core, next) })
			}
		} else {
			wg.Go(func() { stutter(ctx, m, next) })
		}
	}
	in.change(members, func(s *state) { s.impaired++ })
	return func() error {
		stop()
		wg.Wait()
		in.change(members, func(s *state) { s.impaired-- })
		return nil
	}
}

// preempt gives the calling goroutine a thread that runs ahead of all ordinary ones. The thread ends with it.
func preempt() error {
	runtime.LockOSThread()
	return unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

func mayPreempt() bool {
	result := make(chan error)
	go func() { result <- preempt() }()
	return <-result == nil
}

// occupy takes a core that a member has to itself, so that the kernel's work on its packets is slow too.
func occupy(ctx context.Context, core int, next rhythm) {
	var only unix.CPUSet
	only.Set(core)
	if preempt() != nil || unix.SchedSetaffinity(0, &only) != nil {
		return // mayPreempt has passed, and the member runs on that core
	}
	for ctx.Err() == nil {
		held, free := next()
		for began := time.Now(); time.Since(began) < held; {
			continue
		}
		nap(free)
	}
}

// stutter stops and continues the processes of a member that shares its cores.
func stutter(ctx context.Context, m *local.Member, next rhythm) {
	send := func(pids []int, s syscall.Signal) {
		for _, pid := range pids {
			_ = syscall.Kill(pid, s) // fails only if it has exited
		}
	}
	for ctx.Err() == nil {
		var pids []int
		if server := m.PID(); server != 0 {
			pids = local.Tree(server)
		}
		for listed := time.Now(); time.Since(listed) < time.Second && ctx.Err() == nil; {
			held, free := next()
			m.UnlessPaused(func() {
				send(pids, syscall.SIGSTOP)
				nap(held)
				send(pids, syscall.SIGCONT)
			})
			nap(free)
		}
	}
}

// nap sleeps in the kernel, since Go's timers are a millisecond coarse.
func nap(d time.Duration) {
	spec := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&spec, nil) // a signal only shortens one nap
}
