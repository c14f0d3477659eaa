package host

import "slices"

// Idle reports whether no call that has entered the replica has yet to leave.
func (r *Replica) Idle() bool { return r.calls.Load() == 0 }

// Yield closes one module of a process that follows no more orders.
func (h *Host) Yield(module int) {
	h.change(func() {
		h.order = slices.DeleteFunc(h.order, func(index int) bool { return index == module })
		h.modules[module].wanted = false
		h.dismiss(module)
	})
}
