package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
)

// handOverAfter is how long a replaced process has its slot to itself. Most have exited by then.
const handOverAfter = 2 * time.Second

// beginReplacements follows the manager's orders to replace a version's processes. An order
// names one run of a process, so it can be repeated safely. The caller holds s.mu.
func (s *Supervisor) beginReplacements(v *version) {
	for _, order := range v.orders.Replace {
		for _, sl := range v.slots {
			if p := sl.process; p != nil && p.incarnation == order.Process && !p.replaced {
				sick := cmp.Or(s.sickness(sl), &control.Sickness{Module: control.NoModule, Cause: "it had asked to be"})
				p.replaced, sl.replacing = true, true
				p.drain <- order.Drain
				s.config.Notices.Record(notice.Subject{Kind: "process_replaced", Module: v.orders.Release.Program.ModuleName(sick.Module)},
					fmt.Sprintf("a process of version %d was replaced: %s", v.number.Load(), sick.Cause))
			}
		}
	}
}

// handOver lets a successor start beside a replaced process that still has requests to finish, so
// that a long request keeps neither the module down nor the other replicas from their turns. It
// does so only while the memory of a second version is free for it, and once any module that
// limits its copies has closed. The caller holds s.mu.
func (s *Supervisor) handOver(v *version) {
	for _, sl := range v.slots {
		if p := sl.process; s.mayHandOver(sl) && !p.holds(v.limits) {
			sl.predecessor, sl.process = p, nil
			p.vacated <- nil
		}
	}
}

func (s *Supervisor) mayHandOver(sl *slot) bool {
	for _, other := range s.versions {
		if other != sl.version && other.orders.Stage != control.Standby {
			return false
		}
	}
	return sl.process != nil && sl.process.lingers && sl.predecessor == nil
}

// withYield asks a stopping process for the modules that limit their copies, if their successors
// are waiting. The process would otherwise keep them for as long as any request of its other modules. The caller holds s.mu.
func (s *Supervisor) withYield(orders control.ProcessOrders, sl *slot, p *process) control.ProcessOrders {
	if v := sl.version; (sl.ctx.Err() != nil || p == sl.predecessor || s.mayHandOver(sl)) && v.ctx.Err() == nil {
		orders.Yield = slices.DeleteFunc(slices.Clone(sl.wanted.Modules), func(module int) bool { return !v.limits(module) })
	}
	return orders
}

// stopWhenReplaced asks a process to stop once its turn has come, and kills it if it does
// not. From the signal on it refuses new calls, so callers that have yet to hear send them
// elsewhere. It returns when running ends, which is when the process has exited.
func (s *Supervisor) stopWhenReplaced(running context.Context, p *process) {
	var drain time.Duration
	select {
	case drain = <-p.drain:
	case <-running.Done():
		return
	}
	p.askToStop()
	lingering := time.AfterFunc(handOverAfter, func() { s.change(func() { p.lingers = true }) })
	defer lingering.Stop()
	if sleep.Awake(running, drain) {
		slog.Warn("killing a replaced process that has not finished its work", "pid", p.cmd.Process.Pid, "after", drain)
		p.kill()
	}
}

// sickness returns why a slot's process should be replaced, or nil. The caller holds s.mu.
func (s *Supervisor) sickness(sl *slot) *control.Sickness {
	if sl.process == nil || sl.process.replaced {
		return nil
	}
	return cmp.Or(s.overMemory(sl), sl.process.reported().Sick)
}

// overMemory blames a version's excess of memory on the process that has grown most.
func (s *Supervisor) overMemory(sl *slot) *control.Sickness {
	own := sl.process.reported()
	if own.Grown <= 0 || s.config.Machine.ModuleMemory <= 0 {
		return nil
	}
	var held int64
	for _, other := range sl.version.slots {
		if other.process == nil || other.process.replaced {
			continue
		}
		status := other.process.reported()
		if status.Grown > own.Grown {
			return nil
		}
		held += status.Held()
	}
	if held+control.GrowthStep <= s.replaceAbove() {
		return nil
	}
	culprit := control.ModuleStatus{Module: control.NoModule, Grown: own.Grown / 2}
	for _, module := range own.Running {
		if module.Grown > culprit.Grown {
			culprit = module
		}
	}
	return &control.Sickness{Kind: control.OverMemory, Module: culprit.Module, Cause: fmt.Sprintf(
		"its memory has grown by %d MiB, so that its version holds %d MiB on a machine that gives modules %d MiB",
		own.Grown>>20, held>>20, s.config.Machine.ModuleMemory>>20)}
}

// replaceAbove returns the bytes that a version may hold for long. The runtime's own data
// counts too, and beyond this the collector has almost no room left to work in.
func (s *Supervisor) replaceAbove() int64 {
	modules := s.config.Machine.ModuleMemory
	return modules + (s.memoryLimit()-modules)*3/4
}
