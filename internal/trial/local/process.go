package local

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// spawner owns a thread that never exits. Linux sends Pdeathsig when the thread
// that started a child ends, which for any other thread can be at any time.
var spawner = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// Spawn is cmd.Start for a command that sets Pdeathsig.
func Spawn(cmd *exec.Cmd) error {
	done := make(chan error)
	spawner() <- func() { done <- cmd.Start() }
	return <-done
}

// TempDir makes a directory that is removed by release, or soon after this
// process ends in any other way, SIGKILL included.
func TempDir(prefix string) (dir string, release func(), err error) {
	if dir, err = os.MkdirTemp("", prefix); err != nil {
		return "", nil, err
	}
	// The shell reads end-of-file only when this process has gone.
	janitor := exec.Command("/bin/sh", "-c", `read -r _; sleep 1; rm -rf -- "$0"`, dir)
	janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if _, err = janitor.StdinPipe(); err == nil {
		err = janitor.Start()
	}
	if err != nil {
		os.Remove(dir)
		return "", nil, fmt.Errorf("starting the shell that cleans up %s: %w", dir, err)
	}
	return dir, sync.OnceFunc(func() {
		os.RemoveAll(dir)
		_ = janitor.Process.Kill()
		_ = janitor.Wait() // reports only the signal
	}), nil
}

// processes is a snapshot of the host's process tree.
type processes struct {
	children map[int][]int
	used     map[int]time.Duration // with that of children which it has waited for
}

// tick is the unit of CPU time in /proc, on every Linux that Go supports.
const tick = 10 * time.Millisecond

func readProcesses() processes {
	all := processes{children: map[int][]int{}, used: map[int]time.Duration{}}
	list, _ := procfs.AllProcs() // without /proc, a member is only its server
	for _, p := range list {
		if s, err := p.Stat(); err == nil {
			all.children[s.PPID] = append(all.children[s.PPID], s.PID)
			all.used[s.PID] = time.Duration(int(s.UTime+s.STime)+s.CUTime+s.CSTime) * tick
		}
	}
	return all
}

// tree lists root and everything below it, parents first.
func (all processes) tree(root int) []int {
	pids := []int{root}
	for i := 0; i < len(pids); i++ {
		pids = append(pids, all.children[pids[i]]...)
	}
	return pids
}

func (all processes) below(pid, root int) bool { return slices.Contains(all.tree(root), pid) }

func (all processes) signal(root int, s syscall.Signal) {
	for _, pid := range all.tree(root) {
		_ = syscall.Kill(pid, s) // fails only if it has exited since the snapshot
	}
}

func (all processes) cpu(root int) (total time.Duration) {
	for _, pid := range all.tree(root) {
		total += all.used[pid]
	}
	return total
}
