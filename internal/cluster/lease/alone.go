package lease

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// These are the waits for one version, which leaves while older ones stay.

// A word is what a holder has said of one version.
type word struct {
	drained bool
	// quiet is the round in which it was, or 0.
	quiet uint64
}

func (r *record) noteEach(versions []control.VersionStatus) {
	r.said = make(map[control.Version]word, len(versions))
	for _, v := range versions {
		w := word{drained: v.Drained || v.Idle}
		if v.Quiet {
			w.quiet = v.Round
		}
		r.said[v.Version] = w
	}
}

// mayHave reports whether the holder may have a process of v. One that has named no later version may have spoken before it started v.
func (r *record) mayHave(v control.Version) bool {
	_, has := r.said[v]
	for other := range r.said {
		if other > v {
			return has
		}
	}
	return true
}

// DrainingAlone is Draining without the versions before v.
func (g *Grantor) DrainingAlone(now clock.Time, v control.Version, timeout time.Duration) []control.Incarnation {
	return slices.DeleteFunc(g.Draining(now, v, timeout), func(id control.Incarnation) bool { return g.holders[id].said[v].drained })
}

// WorkingAlone is Working without the versions before v.
func (g *Grantor) WorkingAlone(now clock.Time, v control.Version) []control.Incarnation {
	return g.find(func(r *record) bool { return r.mayHave(v) && r.said[v].quiet != g.round && now < r.lease })
}

// ClosingAlone returns the leased holders that may have a process of v.
func (g *Grantor) ClosingAlone(now clock.Time, v control.Version) []control.Incarnation {
	return g.find(func(r *record) bool { return r.mayHave(v) && now < r.lease })
}

// End makes every later grant say that the processes of v must stop working.
func (g *Grantor) End(v control.Version) {
	if g.Hurry(v); v >= g.floor && !slices.Contains(g.ended, v) {
		g.ended = append(slices.Clip(g.ended), v)
	}
}
