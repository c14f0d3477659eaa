package stall

import "time"

// With manySpinning calls, at 10 ms a turn, the process is of no use. So they get half
// the patience, if none is finishing.
const manySpinning = 16

// spin follows a stretch of ticks in each of which most of a subject's calls wanted a processor.
type spin struct {
	length time.Duration
	// patience is the subject's from when the stretch began, since calls that spin slow the
	// others down, and would otherwise teach it to wait for ever.
	patience time.Duration
	found    bool
}

// observe does not need calls to stop finishing, since it may be only some that spin. Calls
// that are merely many are told apart by their age.
func (p *spin) observe(s Sample, elapsed, quiet, patience time.Duration) {
	if s.Running < enoughCalls || s.Runnable <= s.Running/2 {
		*p = spin{}
		return
	}
	if p.length += elapsed; p.patience == 0 {
		p.patience = patience
	}
	old := min(p.length, max(s.Oldest, quiet)) >= p.patience
	many := s.Running >= manySpinning && min(p.length, quiet) >= p.patience/2
	p.found = p.patience > 0 && (old || many)
}

// Spinning reports whether calls of the subject keep taking turns on the processors, far beyond
// their usual time, so that every other call in the process waits for them all each time that it
// wakes. It does not depend on the other replicas, since their answers would wait too.
func (d *Detector) Spinning() bool { return d.spin.found }
