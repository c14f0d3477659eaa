package rollout

import (
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// Histories is a copy of those in a schema.Catalog.
type Histories = map[string]schema.History

// Recalled returns the state that also knows the store's copies of the histories, or s if they add nothing.
// It is for a restored state, in which no version writes. A green was admitted without them, and is dropped.
// If nothing else would serve, the build that served is queued again.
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
		const cause = "the store has fields that the managers did not know of"
		if green.FollowsRestore() && green.Version == next.Last {
			return next.drop(green.Version, cause, wall).edit(0, func(s *State, _ *Rollout) {
				s.Last++
				green.ID = restoreID(s.Last)
				s.Rollouts = append(s.Rollouts, Rollout{Request: green.Request, Version: s.Last, Phase: Queued, Requested: wall})
			})
		}
		return next.drop(green.Version, cause+"; deploy again", wall)
	}
	return next
}

// Lengthened returns the state in which no table's expiry is shorter than in a copy of the histories.
func (s *State) Lengthened(copied Histories) *State {
	return s.edit(0, func(s *State, _ *Rollout) {
		for table, h := range copied {
			s.Data.Lengthen(table, h.KeepFor)
		}
	})
}

// Copying returns the state in which records may be copied into a table, as writes of the serving version.
// They get no index entries. But a later version that declares the table does not take it for new,
// and fills its indexes once the store refuses the serving version, and so the copy.
func (s *State) Copying(table string) (*State, error) {
	switch {
	case s.Serving.Version == 0 || s.Restored:
		return nil, errors.New("no version is serving; deploy the program first, or wait for its rollout")
	case s.Data.Declares(table):
		return nil, fmt.Errorf("a version that uses the table %s has been deployed, so only its program may write it", table)
	}
	return s.edit(0, func(s *State, _ *Rollout) { s.Data.Copied(table, schema.History{}) }), nil
}

// Expecting returns the state in which a table is being given records of the table from, which had the given history then.
// They have the given sets of forms.
func (s *State) Expecting(table, from string, source schema.History, sets [][]schema.Form) *State {
	return s.edit(0, func(s *State, _ *Rollout) {
		s.Data.Copied(table, source)
		// The records may hold values that have been erased from their table since.
		live := s.Data.Histories[from]
		s.Data.Copied(table, schema.History{Erasures: live.Erasures, Swept: live.Swept})
		s.Data.Expect(table, sets)
		s.Data.NoteOrigin(table, from)
	})
}

// Copied returns the state in which a table has been given all the records, which had the given history.
func (s *State) Copied(table string, source schema.History) *State {
	return s.edit(0, func(s *State, _ *Rollout) {
		s.Data.Copied(table, source)
		s.Data.Expect(table, nil)
	})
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
