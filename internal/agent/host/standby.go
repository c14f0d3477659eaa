package host

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/garbage"
	"github.com/placewell/placewell/internal/base/sleep"
)

// closeWithin is how long a module may take to close for a standby. One that takes longer may
// still be working, and could not be reopened in time, so the process is no use to a rollback.
const closeWithin = 5 * time.Second

func (h *Host) resumes(module int) bool { return slices.Contains(h.config.Resumable, module) }

// Sleep closes the modules that cannot resume, and keeps them closed until Wake or Resume.
func (h *Host) Sleep() {
	h.change(func() {
		h.standby, h.asleep = true, true
		for index := range h.modules {
			if !h.resumes(index) {
				h.dismiss(index)
				h.watchClose(index)
			}
		}
	})
}

func (h *Host) watchClose(index int) {
	m := &h.modules[index]
	if m.phase != stopping {
		return
	}
	life := m.ending
	time.AfterFunc(closeWithin, func() {
		h.change(func() { m.stuck = m.stuck || m.phase == stopping && m.ending == life })
	})
}

// freesTogether reports whether a module that has just closed leaves its memory to be freed
// with the others', in steps that the node can pace.
func (h *Host) freesTogether() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stopped.Load() || h.asleep && h.config.OwnsProcess
}

// release frees a standby's memory once its modules have closed, if any did, and stops if it wakes.
func (h *Host) release() {
	closing := slices.ContainsFunc(h.modules, func(m module) bool { return m.phase == stopping })
	switch {
	case !h.asleep && h.stopReleasing != nil:
		h.stopReleasing()
		h.stopReleasing = nil
	case h.asleep && h.config.OwnsProcess && h.holes && !closing && h.stopReleasing == nil:
		ctx, stop := context.WithCancel(context.Background())
		h.stopReleasing = stop
		h.lives.Go(func() { garbage.Release(ctx, h.config.PaceHeap) })
	}
}

// Wake opens afresh the modules that Sleep closed.
func (h *Host) Wake() { h.change(func() { h.asleep = false }) }

// Awake reports whether every wanted module is open or down.
func (h *Host) Awake() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !slices.ContainsFunc(h.modules, func(m module) bool { return m.wanted && m.phase != running && !m.down })
}

// Resume is Wake for a process that is no longer a standby.
func (h *Host) Resume() { h.change(func() { h.standby, h.asleep = false, false }) }

// Excuse makes a module count as down if it fails to open twice, or hangs for
// openWithin. The host goes on trying it. With 0, no more modules are excused.
func (h *Host) Excuse(openWithin time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.openWithin = openWithin
}

// openInTime runs open. If that outlasts openWithin, the module is down until it returns, and holds up no other.
func (h *Host) openInTime(index int, measure bool, open func() error) (cost, error) {
	release := func() {}
	if measure {
		h.measuring.Lock()
		release = sync.OnceFunc(h.measuring.Unlock)
	}
	defer release()
	h.mu.Lock()
	m, within := &h.modules[index], h.openWithin
	h.mu.Unlock()
	if within == 0 {
		return h.open(measure, open)
	}
	opens, returned := context.WithCancel(context.Background())
	defer returned()
	go func() {
		if !sleep.For(opens, within) {
			return
		}
		release()
		h.change(func() {
			if opens.Err() == nil && m.phase == opening {
				m.down, m.measuring = true, false
				m.problem = fmt.Errorf("its open function has not returned after %v", within.Round(time.Second))
			}
		})
	}()
	return h.open(measure, open)
}
