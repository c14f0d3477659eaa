package rollout

import (
	"reflect"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// Histories is a copy of those in a schema.Catalog.
type Histories = map[string]schema.History

// Recalled returns the state that also knows the store's copies of the histories, or s if they add nothing.
// It is for a restored state, in which no version writes. A green was admitted without them, and is dropped.
func (s *State) Recalled(wall time.Time, copies ...Histories) *State {
	next := s.edit(0, func(s *State, _ *Rollout) {
		for _, copied := range copies {
			s.Data.Recall(copied)
		}
		s.Data.Gone(s.Serving.Version)
	})
	if reflect.DeepEqual(next.Data.Histories, s.Data.Histories) {
		return s
	}
	if green := next.Active(); green.Phase == Starting {
		return next.drop(green.Version, "the store has fields that the managers did not know of; deploy again", wall)
	}
	return next
}

// Copied returns the state in which a table has been given records that had the given history. They do not expire with their source, and have no index entries.
func (s *State) Copied(table string, source schema.History) *State {
	source.KeepFor, source.Indexes, source.Reindex = 0, nil, false
	return s.edit(0, func(s *State, _ *Rollout) { s.Data.Recall(Histories{table: source}) })
}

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
