package supervisor

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The budget bounds how much CPU a background process uses, but requests would still queue behind
// each of its turns. In the kernel's idle class, it gives up its core as soon as they need it.
//
// The programs that it starts inherit the class, and must leave it too, even if they have left its
// group and lost their parent. So they also inherit a mark: a soft limit that Linux does not enforce.
// One that has lost the mark, as su and runuser make it do, is known by its ancestors.
const markLimit = unix.RLIMIT_LOCKS

// One that has lost both is known by its timer slack, which is also inherited. That has room only for a short mark, which
// takes CAP_SYS_NICE to set and to read. If two processes have the same, a daemon leaves the class early.
const usualSlack, slackMarks = 50_000, 4096 // ns

// A thread that is being created has its class before it is listed, so each change is made again after recheckAfter.
const recheckAfter = time.Second

// reachesDescendants reports whether the calling thread could find and move any program that it starts. Another user's takes
// CAP_SYS_NICE, so without that it must be unable to start one, whether by a capability or by a file such as su.
func reachesDescendants() bool {
	var sets [2]unix.CapUserData
	if unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) != nil {
		return false
	}
	confined, _ := unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) // An error means that it is not.
	return sets[0].Effective&(1<<unix.CAP_SYS_NICE) != 0 || confined == 1 && sets[0].Permitted&(1<<unix.CAP_SETUID) == 0
}

// canLeaveIdle reports whether the kernel lets this node bring its programs back from the idle class.
// That takes CAP_SYS_NICE or an RLIMIT_NICE. If it cannot, the thread that tried is ended.
var canLeaveIdle = sync.OnceValue(func() bool {
	if !reachesDescendants() {
		return false
	}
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

// A classMark has the node's process ID in its upper half, and names one of that node's processes in the lower.
type classMark uint64

func (m classMark) node() int { return int(m >> 32) }

// valid reports false for a limit that no node has set.
func (m classMark) valid() bool { return m.node() != 0 && m != unix.RLIM_INFINITY }

func (m classMark) slack() string { return fmt.Sprintln(usualSlack + 1 + uint64(m)%slackMarks) }

func slackFile(thread int) string { return fmt.Sprintf("/proc/%d/timerslack_ns", thread) }

// isSlackOfIdle reports whether a process is in the idle class, and has m in its timer slack.
func (m classMark) isSlackOfIdle(pid int) bool {
	if !hasClass(pid, unix.SCHED_IDLE) {
		return false
	}
	slack, _ := os.ReadFile(slackFile(pid)) // It may have exited.
	return string(slack) == m.slack()
}

func (p *process) classMark() classMark {
	return classMark(os.Getpid())<<32 | classMark(uint32(p.incarnation))
}

// mark must be called before the process can start any program. One that cannot be marked keeps its class.
func (p *process) mark() {
	_ = unix.Prlimit(p.cmd.Process.Pid, markLimit, &unix.Rlimit{Cur: uint64(p.classMark()), Max: unix.RLIM_INFINITY}, nil)
}

func (p *process) applyClass() {
	p.changingClass.Lock()
	defer p.changingClass.Unlock()
	from, to := unix.SCHED_IDLE, unix.SCHED_NORMAL
	if p.idle.Load() {
		from, to = to, from
		for _, thread := range numberedEntries(fmt.Sprintf("/proc/%d/task", p.cmd.Process.Pid)) {
			if markOf(thread) == p.classMark() { // The process may have exited, and another may have its ID.
				_ = os.WriteFile(slackFile(thread), []byte(p.classMark().slack()), 0)
			}
		}
	}
	for _, pid := range numberedEntries("/proc") {
		if mark := markOf(pid); mark == p.classMark() || !mark.valid() && p.classMark().isSlackOfIdle(pid) {
			moveProcess(pid, from, to)
		}
	}
}

// releaseOrphans takes whatever a dead node has left in the idle class out of it.
// A daemon outlives its node, and a version that serves may go on to use it.
func releaseOrphans() {
	var unmarked []int
	living := map[string]bool{} // the short marks that a running node has yet to release
	for _, pid := range numberedEntries("/proc") {
		switch mark := markOf(pid); {
		case mark.valid() && errors.Is(unix.Kill(mark.node(), 0), unix.ESRCH):
			moveProcess(pid, unix.SCHED_IDLE, unix.SCHED_NORMAL)
		case !hasClass(pid, unix.SCHED_IDLE):
		case mark.valid():
			living[mark.slack()] = true
		default:
			unmarked = append(unmarked, pid)
		}
	}
	for _, pid := range unmarked {
		text, _ := os.ReadFile(slackFile(pid)) // It may have exited.
		slack, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		if slack > usualSlack && slack <= usualSlack+slackMarks && !living[string(text)] {
			moveProcess(pid, unix.SCHED_IDLE, unix.SCHED_NORMAL)
		}
	}
}

// markOf returns a process's own mark. For one in the idle class that shows none, it returns that of its nearest
// marked ancestor. That search is slower, since it reads /proc, where another user's limits need no privilege.
func markOf(pid int) classMark {
	var limit unix.Rlimit
	_ = unix.Prlimit(pid, markLimit, nil, &limit) // The process may be another user's.
	mark := classMark(limit.Cur)
	if !hasClass(pid, unix.SCHED_IDLE) {
		return mark
	}
	for !mark.valid() {
		ancestor, err := procfs.NewProc(pid)
		if err != nil {
			return 0
		}
		// Both are zero if it has exited.
		limits, _ := ancestor.Limits()
		stat, _ := ancestor.Stat()
		mark, pid = classMark(limits.FileLocks), stat.PPID
	}
	return mark
}

func moveProcess(pid, from, to int) {
	for _, thread := range numberedEntries(fmt.Sprintf("/proc/%d/task", pid)) {
		moveThread(thread, from, to)
	}
}

func hasClass(thread, class int) bool {
	found, _, errno := unix.RawSyscall(unix.SYS_SCHED_GETSCHEDULER, uintptr(thread), 0, 0)
	return errno == 0 && int(found) == class
}

// moveThread changes the class of a thread, or of the caller's for 0, and reports whether it did.
// It keeps the thread's niceness, and leaves alone one that is in neither class.
func moveThread(thread, from, to int) bool {
	if !hasClass(thread, from) {
		return false
	}
	var priority int32
	_, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread), uintptr(to), uintptr(unsafe.Pointer(&priority)))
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
