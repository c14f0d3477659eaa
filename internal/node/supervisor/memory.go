package supervisor

import (
	"context"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/node/supervisor/reserve"
)

// minMemoryHeadroom is the least room for garbage above the modules' live heap.
const minMemoryHeadroom = 192 << 20

// memoryLimit returns the bytes that one version should hold, garbage included.
func (s *Supervisor) memoryLimit() int64 {
	modules := s.config.Machine.ModuleMemory
	return modules + max(modules/8, minMemoryHeadroom)
}

// keepReserve starts the goroutine that keeps memory ready for rollouts, until Close.
func (s *Supervisor) keepReserve() {
	s.reserve = reserve.New(reserve.Config{Cores: s.config.Machine.Cores, Limit: s.memoryLimit(), Usage: s.memoryUsage, Budget: s.budget})
	var ctx context.Context
	ctx, s.freeReserve = context.WithCancel(context.Background())
	if !s.config.NoReserve {
		s.running.Go(func() { s.reserve.Run(ctx) })
	}
}

// resizeHeap moves one step of memory between the reserve and a process. The process
// waits for its turn only while no pages are free, since the hypervisor would take those.
func (s *Supervisor) resizeHeap(ctx context.Context, p *process, bytes int64) {
	if bytes < 0 {
		s.reserve.TakeBack()
	}
	s.awaitTurn(ctx, p)
	if bytes > 0 {
		s.reserve.Give(bytes)
	}
}

// Reserved returns the bytes that are being kept ready for a rollout.
func (s *Supervisor) Reserved() int64 { return s.reserve.Held() }

func (s *Supervisor) memoryUsage() (u reserve.Usage) {
	s.mu.Lock()
	byVersion := map[*version][]*process{}
	for _, v := range s.versions {
		u.Changing = u.Changing || v.orders.Wake != 0
		u.Paced = u.Paced || v.leaving() || s.startsBesideAnother(v)
		u.Paced = u.Paced || v.ctx.Err() == nil && v.orders.Stage == control.Draining
		for _, sl := range v.slots {
			u.Changing = u.Changing || sl.process == nil || !sl.ready()
			byVersion[v] = append(byVersion[v], sl.processes()...)
		}
	}
	s.mu.Unlock()
	u.Changing = u.Changing || u.Paced
	for _, processes := range byVersion {
		var held int64
		for _, p := range processes {
			held += privateMemory(p.statm)
		}
		u.Largest, u.Total = max(u.Largest, held), u.Total+held
	}
	return u
}
