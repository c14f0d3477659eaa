package agent

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/cluster/control"
)

// The limits on a process's signals.
const maxSignals, maxSignalName = 100, 100

// signals counts a program's own events, for the leader to compare between versions.
type signals struct {
	counts sync.Map // from a name to its *atomic.Uint64
	names  atomic.Int64
	warn   sync.Once
}

// Count adds one to a signal of the version that runs ctx's work, if any does.
func Count(ctx context.Context, name string) {
	if f := frameOf(ctx); f != nil {
		f.scope.agent.signals.count(name)
	}
}

func (s *signals) count(name string) {
	count, known := s.counts.Load(name)
	if !known {
		if name == "" || len(name) > maxSignalName || s.names.Load() >= maxSignals {
			s.warn.Do(func() {
				slog.Warn("a signal is not counted, since a program may have 100 names of 1 to 100 bytes", "name", name[:min(len(name), maxSignalName)])
			})
			return
		}
		count, known = s.counts.LoadOrStore(name, new(atomic.Uint64))
		if !known {
			s.names.Add(1)
		}
	}
	count.(*atomic.Uint64).Add(1)
}

// take returns what was counted since it was last called.
func (s *signals) take() (taken []control.Signal) {
	for name, count := range s.counts.Range {
		if n := count.(*atomic.Uint64).Swap(0); n > 0 {
			taken = append(taken, control.Signal{Name: name.(string), Count: n})
		}
	}
	return taken
}
