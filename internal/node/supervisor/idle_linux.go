package supervisor

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The budget bounds how much CPU a background process uses, but requests would still queue behind
// each of its turns. In the kernel's idle class, it gives up its core as soon as they need it.
//
// The programs that it starts inherit the class, and must leave it too, even if they have left its
// group and lost their parent. So they also inherit a mark: a soft limit that Linux does not enforce.
const markLimit = unix.RLIMIT_LOCKS

// A thread that is being created has its class before it is listed, so each change is made again after recheckAfter.
const recheckAfter = time.Second

// canLeaveIdle reports whether the kernel lets this node bring a thread back from the idle class.
// That takes CAP_SYS_NICE or an RLIMIT_NICE. If it cannot, the thread that tried is ended.
var canLeaveIdle = sync.OnceValue(func() bool {
	left := make(chan bool)
	go func() {
		runtime.LockOSThread()
		back := moveThread(0, unix.SCHED_NORMAL, unix.SCHED_IDLE) && moveThread(0, unix.SCHED_IDLE, unix.SCHED_NORMAL)
		if back {
			runtime.UnlockOSThread()
		}
		left <- back
	}()
	return <-left
})

// setIdle moves the process and its descendants into the idle class, or out of it.
func (p *process) setIdle(idle bool) {
	if p.idle.Swap(idle) == idle {
		return
	}
	p.applyClass()
	time.AfterFunc(recheckAfter, p.applyClass)
}

// mark must be called before the process can start any program. One that cannot be marked keeps its class.
func (p *process) mark() {
	_ = unix.Prlimit(p.cmd.Process.Pid, markLimit, &unix.Rlimit{Cur: p.incarnation, Max: unix.RLIM_INFINITY}, nil)
}

func (p *process) applyClass() {
	p.changingClass.Lock()
	defer p.changingClass.Unlock()
	from, to := unix.SCHED_IDLE, unix.SCHED_NORMAL
	if p.idle.Load() {
		from, to = to, from
	}
	for _, pid := range numberedEntries("/proc") {
		var limit unix.Rlimit
		if unix.Prlimit(pid, markLimit, nil, &limit) != nil || limit.Cur != p.incarnation {
			continue
		}
		for _, thread := range numberedEntries(fmt.Sprintf("/proc/%d/task", pid)) {
			moveThread(thread, from, to)
		}
	}
}

// moveThread changes the class of a thread, or of the caller's for 0, and reports whether it did.
// It keeps the thread's niceness, and leaves alone one that is in neither class.
func moveThread(thread, from, to int) bool {
	class, _, errno := unix.RawSyscall(unix.SYS_SCHED_GETSCHEDULER, uintptr(thread), 0, 0)
	if errno != 0 || int(class) != from {
		return false
	}
	var priority int32
	_, _, errno = unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread), uintptr(to), uintptr(unsafe.Pointer(&priority)))
	return errno == 0
}

func numberedEntries(dir string) (numbers []int) {
	entries, _ := os.ReadDir(dir) // The process may have exited.
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
