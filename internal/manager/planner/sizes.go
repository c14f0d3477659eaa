package planner

const (
	// rounding is what a module measures above its own data: the allocator's last
	// page, and the runtime's records of it.
	rounding = 10 << 10
	// noise is the most that the rest of its process is taken to have allocated
	// meanwhile, as for a new connection.
	noise = 160 << 10
	// mostDoubt is the bytes that a whole program is forgiven rather than be refused.
	mostDoubt = 2 << 20
	// regrowth is how much larger a module must measure for its size to be revised.
	regrowth = 1.1
)

// sizes holds the modules' memory. Measurements err upward, so the rules count each
// as doubt bytes less. Otherwise modules that just fit a machine would be refused.
type sizes struct {
	// measured is 0 for a module not yet measured, and hints is the same from the last version.
	measured, hints []int64
	doubt           int64
	// trusting is set while modules without a size are taken to hold their hints, and start together.
	trusting bool
	// peaks is set if a process outgrew its limit while they did, in this version or an earlier one.
	peaks bool
}

// measure takes in a replica's size, and reports whether the module's has changed.
// Of two sizes that differ only by noise, the smaller is right.
func (p *Planner) measure(module int, size int64) bool {
	size = max(size, 1)
	known := p.measured[module]
	switch hint := p.hints[module]; {
	case known == 0 && hint > 0 && hint < size && size-hint <= noise:
		size = hint
	case known == 0:
	case !p.placed && size < known && known-size <= noise:
	case float64(size) <= regrowth*float64(known)+noise:
		return false
	}
	p.measured[module] = size
	p.unsized.Remove(module)
	p.setDoubt(p.doubt)
	return true
}

func (p *Planner) setDoubt(doubt int64) {
	p.doubt = doubt
	for module, size := range p.measured {
		p.rules.Modules[module].Memory = min(size, max(size-doubt, 1)) + p.growth.planned[module]
	}
}

// doubtUntil raises the doubt, if some amount within noise makes fits true. All the
// modules together are forgiven at most that many bytes.
func (p *Planner) doubtUntil(most int64, fits func() bool) bool {
	before := p.doubt
	for !fits() {
		if p.doubt >= noise || (2*p.doubt-rounding)*int64(len(p.measured)) > most {
			p.setDoubt(before)
			return false
		}
		p.setDoubt(2 * p.doubt)
	}
	return true
}
