package supervisor

import (
	"fmt"
	"os"
	"syscall"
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
