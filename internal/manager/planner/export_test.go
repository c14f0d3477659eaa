package planner

import (
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
	"github.com/placewell/placewell/internal/manager/planner/profile"
	"github.com/placewell/placewell/internal/manager/planner/search"
)

// Instance returns the cost model and the layout that p plans from.
func (p *Planner) Instance() (*layout.Model, layout.Layout) { return p.model(), p.wanted() }

// UseEager makes p search afresh for the latest traffic in every period, and move
// for any gain, whatever the move costs. Each move runs to its end at the usual pace.
func (p *Planner) UseEager() { p.review.strategy = eager{p: p} }

// UseRestless leaves every move to Replace, which plans for the latest traffic.
func (p *Planner) UseRestless() { p.review.strategy = never{} }

// UseDwell makes p plan for the latest traffic, and move once a gain above the
// threshold has lasted for the given seconds.
func (p *Planner) UseDwell(threshold, seconds float64) {
	p.review.strategy = &dwell{threshold: threshold, seconds: seconds}
}

// UsePlainRentOrBuy makes p rent or buy for the latest traffic alone.
func (p *Planner) UsePlainRentOrBuy() { p.review.strategy = &plainRentOrBuy{} }

type latest struct{}

func (latest) traffic(p *profile.Profile) *layout.Traffic { return p.Traffic().Under(p.Latest()) }

// never leaves every move to Replace.
type never struct{ latest }

func (never) accepts(offer, int, float64) bool { return false }

// Replace searches afresh for the latest traffic, and moves for any gain at once and
// at full pace, whatever that costs, even if the last move has not ended.
func (p *Planner) Replace() {
	model, current := p.model(), p.wanted()
	best := search.Improve(model, search.Goal{Current: current, Effort: p.review.effort}, p.random)
	if model.Score(best) < model.Score(current) {
		p.adopt(move.Assign(&p.rules, movable(p.members), best), regroup, hurriedShare)
		p.migration.staggered = false
	}
}

type eager struct {
	latest
	p *Planner
}

func (e eager) accepts(offer, int, float64) bool {
	p := e.p
	model, current := p.model(), p.wanted()
	best := search.Improve(model, search.Goal{Current: current, Effort: p.review.effort}, p.random)
	p.review.offer, _ = p.quote(model, current, best, 0)
	return model.Score(p.review.offer.reached) < model.Score(current)
}

type dwell struct {
	latest
	threshold, seconds, lasted float64
}

func (d *dwell) accepts(o offer, _ int, seconds float64) bool {
	if d.lasted += seconds; o.gain < d.threshold {
		d.lasted = 0
	}
	if d.lasted < d.seconds {
		return false
	}
	d.lasted = 0
	return true
}

type plainRentOrBuy struct {
	latest
	rent skiRental
}

func (r *plainRentOrBuy) accepts(o offer, machines int, seconds float64) bool {
	r.rent.recentMoves = 0
	return r.rent.accepts(o, machines, seconds)
}

// ScaleEffort makes p's searches shorter or longer.
func (p *Planner) ScaleEffort(by float64) { p.review.effort = by }

// Seek searches for a better layout and prices the move to it.
func (p *Planner) Seek() { p.seek(p.model(), p.wanted(), true, nil) }

// Moving reports whether a move is under way.
func (p *Planner) Moving() bool { return p.migration.cause != none }

// Exchange gives machines the places of others, by name, one at a time.
func (p *Planner) Exchange(other map[string]string) {
	var wants []layout.Set
	for _, m := range p.members {
		if name, changes := other[m.Name]; changes {
			m = p.byName[name]
		}
		wants = append(wants, m.Want)
	}
	p.adopt(wants, regroup, gentleShare/2)
}
