package host

import (
	"context"
	"slices"
)

// unmeasured reports whether the module is open, or opening, with no size and no measurement under way.
func (m *module) unmeasured() bool {
	return m.size == 0 && m.together && !m.down && (m.phase == opening || m.phase == running)
}

// weigh finds the heap of modules that opened together, once all of them run or are down. It takes one
// collection, which is as dear as the heap is large, and is not needed once their sizes are told.
func (h *Host) weigh(whole context.Context) {
	h.mu.Lock()
	needed := slices.ContainsFunc(h.modules, func(m module) bool { return m.unmeasured() })
	h.mu.Unlock()
	if !needed {
		return
	}
	heap := liveHeap(1)
	h.change(func() {
		if whole.Err() == nil {
			h.weighed = max(heap-h.emptyHeap(), 1)
		}
	})
}
