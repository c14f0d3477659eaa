package rollout

import "github.com/placewell/placewell/internal/cluster/control"

// Tried returns the state that records on which routes' copies a version was tried.
func (s *State) Tried(version control.Version, report string) *State {
	return s.edit(version, func(_ *State, r *Rollout) {
		if r != nil {
			r.Tried = control.Clip(report)
		}
	})
}
