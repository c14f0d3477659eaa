package supervisor

import (
	"os"
	"strings"
	"syscall"
)

// memoryKills returns the kernel's count of the processes that it has killed for lack of memory, whether
// the host's or a cgroup's. The count rises before the signal is sent. It is empty if the kernel does not tell.
func memoryKills() string {
	counts, _ := os.ReadFile("/proc/vmstat") // Without it, any kill may be the kernel's.
	_, rest, _ := strings.Cut(string(counts), "\noom_kill ")
	count, _, _ := strings.Cut(rest, "\n")
	return count
}

// killedFromOutside reports whether a process that has been reaped was killed by neither the
// kernel nor the node. Such a kill says nothing about its build.
func (s *Supervisor) killedFromOutside(p *process) bool {
	status, _ := p.cmd.ProcessState.Sys().(syscall.WaitStatus)
	if status.Signal() != syscall.SIGKILL || p.killedByNode.Load() {
		return false
	}
	return p.memoryKills != "" && p.memoryKills == s.memoryKills()
}

// kill ends the process at once.
func (p *process) kill() {
	p.killedByNode.Store(true)
	_ = p.cmd.Process.Kill() // it may have exited
}
