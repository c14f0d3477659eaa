package rollout

import (
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// Surveyed returns the state that knows what a survey of some tables found. The
// survey began in the state before. A green that cannot read it all is dropped.
func (s *State) Surveyed(found schema.Holdings, before *State, wall time.Time) *State {
	next := s.edit(0, func(s *State, _ *Rollout) {
		began := before.Data.Clone()
		if s.Restored && before.Restored {
			// The backup's writers are not the last ones, whose forms the survey has seen.
			s.Data.Gone(s.Serving.Version)
			began.Gone(s.Serving.Version)
		}
		s.Data.Found(found, &began)
	})
	if green := next.Active(); green.Phase == Starting {
		if err := next.Data.CheckReads(green.Build.Tables); err != nil {
			return next.drop(green.Version, err.Error(), wall)
		}
	}
	return next
}
