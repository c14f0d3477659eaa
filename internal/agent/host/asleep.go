package host

// Asleep reports whether every module that Sleep closes has finished closing.
func (h *Host) Asleep() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for index, m := range h.modules {
		if m.phase != absent && !h.resumes(index) {
			return false
		}
	}
	return h.asleep
}
