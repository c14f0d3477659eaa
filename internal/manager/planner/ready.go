package planner

import (
	"cmp"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// enoughShare is the part of each module's replicas that must be serving.
	enoughShare = 0.8
	// stragglerWait is how long a version with enough capacity waits for the rest.
	stragglerWait = 3 * time.Second
)

type readiness struct {
	ready  bool
	reason string
	// enough is set while there is enough capacity, since enoughAt.
	enough   bool
	enoughAt clock.Time
}

// Ready reports whether every module had enough capacity at the last Step, and
// if not, what is missing.
func (p *Planner) Ready() (bool, string) {
	if p.problem != nil && !p.readiness.ready {
		return false, p.problem.Error()
	}
	return p.readiness.ready, p.readiness.reason
}

func (p *Planner) judgeReadiness() {
	r := &p.readiness
	lack, complete := p.lack()
	if lack == "" && !r.enough {
		r.enoughAt = p.now
	}
	r.enough, r.reason = lack == "", lack
	r.ready = r.enough && (p.live || complete || p.now.Sub(r.enoughAt) >= stragglerWait)
	if r.enough && !r.ready {
		r.reason = p.pending(p.rules.Everything())
	}
	p.live = p.live || r.ready
}

// lack names a module with too little capacity, and reports whether every
// machine serves all that it should.
func (p *Planner) lack() (reason string, complete bool) {
	switch {
	case len(p.present) == 0:
		return "no machine is available", false
	case !p.placed:
		return cmp.Or(p.pending(p.rules.Everything()), "no legal placement has been found"), false
	}
	complete = p.problem == nil
	for _, m := range p.members {
		complete = complete && m.Routed() == m.Want
	}
	if complete && len(p.members) > 0 {
		return "", true
	}
	wanted := p.rules.Replicas(p.wanted())
	for module, serving := range p.servingReplicas() {
		need := max(1, int(enoughShare*float64(wanted[module])))
		if p.migration.cause == regroup {
			need = 1 // the move itself sees to capacity
		}
		if serving < need {
			return fmt.Sprintf("module %s has %d of the %d replicas that it needs", p.rules.Modules[module].Name, serving, need), false
		}
	}
	return "", false
}
