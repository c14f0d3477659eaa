package main

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/bench/drive"
	"github.com/placewell/placewell/bench/system"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// idleFor is long enough for the kernel's 10 ms ticks to resolve 0.05% of a core.
const idleFor = 20 * time.Second

// idleText is a program whose modules hold nothing, so what remains is the agent.
const idleText = `{"name": "idle", "machine": {"cores": 1, "module_memory_mib": 100}, "modules": [
	{"name": "front", "methods": [{"name": "get", "calls": [{"to": "back.get"}]}]},
	{"name": "back", "isolated": true, "methods": [{"name": "get"}]}],
	"routes": [{"name": "get", "entry": "front.get"}],
	"traffic": {"keys": 1, "phases": [{"seconds": 1, "load": 1, "mix": {"get": 1}}]}}`

// idle finds the dearest node and the dearest agent of a cluster that has served and stopped.
func (b *bench) idle(ctx context.Context) error {
	w, err := workload.Parse([]byte(idleText))
	if err != nil {
		return err
	}
	return b.with(ctx, w, system.Placewell(4), func(s *system.System, d *drive.Driver) error {
		if _, err := d.Try(ctx, 1000, 2); err != nil {
			return err
		}
		status, err := s.Operator.Status(ctx)
		if err != nil {
			return err
		}
		before := map[string][]procfs.ProcStat{}
		for _, machine := range status.Machines {
			for _, p := range machine.Processes {
				agent := stat(p.PID)
				before["agent"], before["node"] = append(before["agent"], agent), append(before["node"], stat(agent.PPID))
			}
		}
		if err := synth.Sleep(ctx, idleFor); err != nil {
			return err
		}
		for role, processes := range before {
			for _, was := range processes {
				is, worst := stat(was.PID), b.results.Idle[role]
				b.results.Idle[role] = idleCost{
					MiB:     max(worst.MiB, report.Figure(is.ResidentMemory())/(1<<20)),
					Percent: max(worst.Percent, report.Figure(100*(is.CPUTime()-was.CPUTime())/idleFor.Seconds())),
				}
			}
		}
		return nil
	})
}

// stat is zero for a process that has exited, which then raises no maximum.
func stat(pid int) (s procfs.ProcStat) {
	if p, err := procfs.NewProc(pid); err == nil {
		s, _ = p.Stat()
	}
	return s
}

func processor() string {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if cores, _ := fs.CPUInfo(); len(cores) > 0 {
			return cores[0].ModelName
		}
	}
	return "unknown"
}
