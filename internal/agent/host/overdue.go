package host

import (
	"sync"
	"sync/atomic"
)

// Undrained returns the names of the modules that are stopping, and whose Close still waits for their work.
func (h *Host) Undrained() (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for index, m := range h.modules {
		if m.draining {
			names = append(names, h.config.Modules[index].Name)
		}
	}
	return names
}

// CloseNow closes the modules that are stopping, without waiting for their work, and returns once all have closed.
// Each stays busy until its work has ended, so that no successor of a module with MaxReplicas starts beside that.
func (h *Host) CloseNow() {
	var closes sync.WaitGroup
	h.mu.Lock()
	for _, m := range h.modules {
		if m.close != nil {
			closes.Go(m.close)
		}
	}
	h.mu.Unlock()
	closes.Wait()
}

func (h *Host) noteClosing(index int, closeOnce func(), draining bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.modules[index].close, h.modules[index].draining = closeOnce, draining
}

// once is sync.OnceFunc, but later callers wait on a channel. A wait for a mutex would stop the clock of a test under synctest.
func once(run func()) func() {
	var begun atomic.Bool
	done := make(chan struct{})
	return func() {
		if begun.Swap(true) {
			<-done
			return
		}
		defer close(done)
		run()
	}
}
