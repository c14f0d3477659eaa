package supervisor

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A host is short of memory when under one part in leastAvailable is available. Earlyoom acts from there by default.
const leastAvailable = 10

// It has run out when under exhaustedKiB is. That is checked every guardEvery during a rollout.
const exhaustedKiB, guardEvery = 32 << 10, 500 * time.Millisecond

// hostMemory is what the kernel tells of the whole host's memory.
type hostMemory struct {
	// kills counts the processes that it has killed for lack of memory, whether the host's
	// or a cgroup's. The count rises before the signal is sent.
	kills                  int64
	totalKiB, availableKiB int64
}

func readHostMemory() (hostMemory, error) {
	var m hostMemory
	err := errors.Join(
		scanLine("/proc/vmstat", "oom_kill ", &m.kills),
		scanLine("/proc/meminfo", "MemTotal:", &m.totalKiB),
		scanLine("/proc/meminfo", "MemAvailable:", &m.availableKiB),
	)
	return m, err
}

// scanLine reads the number that follows a label in a file.
func scanLine(path, label string, number *int64) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	_, rest, _ := strings.Cut(string(text), label)
	_, err = fmt.Sscan(rest, number)
	return err
}

// killedFromOutside reports whether a process that has been reaped was killed neither by the node
// nor for lack of memory. Such a kill says nothing about its build.
//
// A daemon that guards the memory sends the same signal as an operator. What tells them apart is
// whether the host was short of memory with the process in it.
func (s *Supervisor) killedFromOutside(p *process) bool {
	status, _ := p.cmd.ProcessState.Sys().(syscall.WaitStatus)
	if status.Signal() != syscall.SIGKILL || p.killedByNode.Load() {
		return false
	}
	host, err := s.hostMemory()
	if err != nil || host.kills != p.memoryKills {
		return false
	}
	usage, _ := p.cmd.ProcessState.SysUsage().(*syscall.Rusage)
	return host.availableKiB-usage.Maxrss >= host.totalKiB/leastAvailable
}

// guardMemory kills the processes that are starting beside a serving version, if the host's memory has
// run out. The kernel would choose them too, but only after evicting every program's code for many seconds.
// An urgent version is spared, since it may be the cure.
func (s *Supervisor) guardMemory() {
	if host, err := s.hostMemory(); err != nil || host.availableKiB >= exhaustedKiB {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.versions {
		for _, sl := range v.slots {
			if sl.process != nil && s.awaitsCut(v) && !v.orders.Urgent {
				sl.process.crowdedOut = true
				sl.process.kill()
			}
		}
	}
}

// guardTrust kills the processes of a version whose modules start together, on the last version's sizes, once they hold
// clearly more than a version may. The planner then measures the modules one at a time. Memory outside
// Go's heap is in no size, so a version may also hold as much as another does.
func (s *Supervisor) guardTrust() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.versions {
		if !s.awaitsCut(v) || !slices.ContainsFunc(v.orders.Slots, func(slot control.Slot) bool { return slot.Together }) {
			continue
		}
		most := s.memoryLimit()
		for _, other := range s.versions {
			if other != v {
				most = max(most, other.resident())
			}
		}
		if v.resident() <= most+most/16 {
			continue
		}
		for _, sl := range v.slots {
			if sl.process != nil && !sl.process.killedByNode.Load() {
				slog.Info("ending a process whose modules hold too much when they open together", "version", v.number.Load(), "slot", sl.name)
				sl.process.outgrown = true
				sl.process.kill()
			}
		}
	}
}

// resident returns the bytes that the version's processes hold. The caller holds mu.
func (v *version) resident() (bytes int64) {
	for _, sl := range v.slots {
		for _, p := range sl.processes() {
			bytes += privateMemory(p.statm)
		}
	}
	return bytes
}

// kill ends the process at once.
func (p *process) kill() {
	p.killedByNode.Store(true)
	_ = p.cmd.Process.Kill() // it may have exited
}
