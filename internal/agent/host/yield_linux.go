package host

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// yieldNiceness leaves a thread about a tenth of a core that others want.
const yieldNiceness = 10

// yielding holds the id of each thread that is inside yield.
var yielding sync.Map

// yield runs work at a low priority.
//
// Every subprocess and C thread that work starts inherits that priority, and may have to serve
// requests for months. So they all get the usual one back when work returns. Where the kernel
// would not allow that, the priority is not lowered in the first place.
func yield(work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := unix.Gettid()
	usual, known := niceness(thread)
	if !known || !mayReturnTo(usual) {
		return work()
	}
	yielding.Store(thread, true)
	_ = unix.Setpriority(unix.PRIO_PROCESS, thread, usual+yieldNiceness) // a sandbox may forbid it
	lowered, _ := niceness(thread)
	defer func() {
		yielding.Delete(thread)
		for _, heir := range threadsAt(lowered) {
			if _, busy := yielding.Load(heir); !busy {
				_ = unix.Setpriority(unix.PRIO_PROCESS, heir, usual) // it may have exited
			}
		}
	}()
	return work()
}

func niceness(thread int) (_ int, known bool) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	return 20 - priority, err == nil
}

// mayReturnTo reports whether the calling thread, which has the usual niceness, could come back
// to it. That takes a high enough RLIMIT_NICE, or CAP_SYS_NICE, which only a trial proves.
func mayReturnTo(usual int) bool {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NICE, &limit) == nil && limit.Cur >= uint64(20-usual) {
		return true
	}
	thread := unix.Gettid()
	return usual > -20 && unix.Setpriority(unix.PRIO_PROCESS, thread, usual-1) == nil && unix.Setpriority(unix.PRIO_PROCESS, thread, usual) == nil
}

// threadsAt returns the threads with a niceness, in this process and in those that it has started.
func threadsAt(nice int) (threads []int) {
	has := func(thread int) bool {
		n, known := niceness(thread)
		return known && n == nice
	}
	for _, pid := range idsIn("/proc") {
		if pid == os.Getpid() || has(pid) && isOurs(pid) {
			for _, thread := range idsIn(fmt.Sprintf("/proc/%d/task", pid)) {
				if has(thread) {
					threads = append(threads, thread)
				}
			}
		}
	}
	return threads
}

// isOurs reports whether a process descends from this one, or from a member of the group that this one leads.
func isOurs(pid int) bool {
	for self := os.Getpid(); pid != self; {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if err != nil {
			return false
		}
		var state string
		var group int
		if _, err := fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &pid, &group); err != nil || group == self {
			return err == nil
		}
	}
	return true
}

func idsIn(dir string) (ids []int) {
	entries, _ := os.ReadDir(dir) // the process may have exited
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
