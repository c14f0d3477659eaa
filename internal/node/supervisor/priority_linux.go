package supervisor

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// continueIfOrphaned lets a process that the throttle has stopped see that its node has died.
func continueIfOrphaned(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGCONT }

// setExpendable makes the process the kernel's first choice to kill for memory, or not.
func (p *process) setExpendable(expendable bool) {
	score := "0"
	if expendable {
		score = "1000"
	}
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", p.cmd.Process.Pid), []byte(score), 0) // it may have exited
}

// yield leaves the process only the CPU that nothing else wants. Giving back a
// large heap takes a core for long enough that the new version would feel it.
func (p *process) yield() {
	const longest = 10 * time.Second
	p.schedule(unix.SCHED_IDLE)
	time.AfterFunc(longest, func() { p.schedule(unix.SCHED_NORMAL) })
}

// schedule does what it can: leaving SCHED_IDLE needs CAP_SYS_NICE or an RLIMIT_NICE of 20.
func (p *process) schedule(policy uint32) {
	if p.cmd.Process.Signal(unix.Signal(0)) != nil {
		return // it has been reaped, and its id may be another's
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.cmd.Process.Pid))
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: policy}, 0)
		}
	}
}
