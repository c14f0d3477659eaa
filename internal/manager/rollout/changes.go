package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
)

// DefaultPatience is how long green may take to become ready.
const DefaultPatience = 5 * time.Minute

// ErrNoEarlierBuild is the reason for refusing a rollback with nowhere to go.
var ErrNoEarlierBuild = errors.New("there is no earlier build to roll back to")

// Submit queues a request as version Last+1. A rollback overtakes every other rollout. If none is ahead of it, what
// would drop it at its turn is an error now. One with a known ID changes nothing.
func (s *State) Submit(request Request, wall time.Time) (*State, error) {
	if s.Find(request.ID).Version != 0 {
		return s, nil
	}
	if request.Rollback {
		s = s.overtake(s.Last+1, wall)
	}
	switch ahead := s.unfinished(); {
	case ahead >= MaxQueued:
		return nil, fmt.Errorf("%d rollouts are waiting already", ahead)
	case ahead == 0:
		if _, err := s.Check(request); err != nil {
			return nil, err
		}
	}
	return s.edit(0, func(s *State, _ *Rollout) {
		s.Last++
		if request.Rollback {
			request.JudgeFor = 0
		} else if request.Build.Origin == 0 && !request.Again {
			request.Build.Origin = s.Last
		}
		if request.Patience <= 0 {
			request.Patience = DefaultPatience
		}
		s.Rollouts = append(s.Rollouts, Rollout{Request: request, Version: s.Last, Phase: Queued, Requested: wall})
	}), nil
}

// Check returns the build that a request would run if its turn came now, or why
// it may not.
func (s *State) Check(request Request) (Build, error) {
	build := s.BuildOf(request)
	if request.Rollback && build.Origin == 0 {
		return Build{}, ErrNoEarlierBuild
	}
	if request.Again && build.Origin == 0 {
		return Build{}, errors.New("no build serves")
	}
	if s.inherits(request) {
		return build, s.Data.CheckRestart(s.consent(request, time.Time{}))
	}
	return build, s.Data.Check(build.Tables, s.consent(request, time.Time{}))
}

// Abort drops a rollout before its cut. If it is dropped already, nothing changes.
func (s *State) Abort(version control.Version, wall time.Time) (*State, error) {
	switch s.rollout(version).Phase {
	case Queued, Starting:
		return s.drop(version, "aborted by the operator", wall), nil
	case Dropped:
		return s, nil
	case 0:
		return nil, fmt.Errorf("there is no rollout of version %d", version)
	}
	return nil, fmt.Errorf("version %d has been cut to; roll back instead", version)
}

// Restore returns the state with which to go on from a backup of s, given that no version above highest was made since.
func (s *State) Restore(highest control.Version, wall time.Time) *State {
	return s.Restart(highest, "the managers were restored from a backup", wall)
}

// Restart returns the state in which no version up to highest, nor any that s knows, may run or write. Its Floor
// is a new number above them all. Whatever was under way is dropped, and the build that served is queued again.
func (s *State) Restart(highest control.Version, cause string, wall time.Time) *State {
	again := s.withWatch(Request{Build: s.Serving.Build, Patience: DefaultPatience, AllowBreaking: true, Note: Note{Message: cause}})
	return s.edit(0, func(s *State, _ *Rollout) {
		for i := range s.Rollouts {
			if r := &s.Rollouts[i]; r.Phase < Done {
				s.Data.Drop(r.Version)
				r.end(Dropped, cause, wall)
			}
		}
		s.Last = max(s.Last, highest) + 1
		// A backup's floor would lease versions that have since been declared gone.
		s.Serving.Version, s.Floor, s.Blue, s.Standby, s.Restored = s.Last, s.Last, Running{}, false, true
		s.Serving.Adopted, s.Older, s.Departed, s.Closing = 0, nil, nil, 0
		s.Data.WentBack()
		s.Data.ForgetSurveys()
		if again.Build.Origin != 0 {
			s.Last++
			again.ID = restoreID(s.Last)
			s.Rollouts = append(s.Rollouts, Rollout{Request: again, Version: s.Last, Phase: Queued, Requested: wall})
		}
	})
}

func restoreID(version control.Version) string { return fmt.Sprint("restore-", version) }

// FollowsRestore reports whether Restore queued r, and no operator did.
func (r Rollout) FollowsRestore() bool { return r.ID == restoreID(r.Version) }

// HasServed reports whether r brings back a build in an incident. A check or an open that fails
// then tells of an outage elsewhere, which must not keep the rest of the build from serving.
func (r Rollout) HasServed() bool { return r.Rollback || r.FollowsRestore() }

// start gives a queued rollout its turn.
func (s *State) start(queued Rollout, wall time.Time) *State {
	return s.edit(queued.Version, func(s *State, r *Rollout) {
		build, err := s.Check(r.Request)
		if err == nil {
			err = s.admit(r, build, wall)
		}
		r.Build = build
		if err != nil {
			r.end(Dropped, err.Error(), wall)
			return
		}
		r.Phase, r.Started = Starting, wall
	})
}

func (s *State) drop(version control.Version, reason string, wall time.Time) *State {
	return s.edit(version, func(s *State, r *Rollout) {
		s.Data.Drop(version)
		r.end(Dropped, reason, wall)
		if r.Rollback {
			s.noteNotUndone()
		}
	})
}

// noteNotUndone corrects the record of the version that serves, once the rollback that overtook it
// has been dropped. If that ended its watch, nothing says that it is good.
func (s *State) noteNotUndone() {
	i := slices.IndexFunc(s.Rollouts, func(r Rollout) bool { return r.Version == s.Serving.Version })
	if i < 0 || s.Rollouts[i].Undone == 0 {
		return
	}
	serving := &s.Rollouts[i]
	if serving.JudgeFor > 0 && serving.Verdict == "" {
		serving.Verdict = string(judge.Doubtful)
		serving.Evidence = fmt.Sprintf("its watch was ended by a rollback, version %d, which was then dropped", serving.Undone)
	}
	serving.Undone = 0
}

// cut makes a version the one that serves. The warning, if any, stays with its rollout.
func (s *State) cut(version control.Version, warning string, wall time.Time) *State {
	return s.edit(version, func(s *State, r *Rollout) {
		if old := s.Serving.Build; old.Origin != 0 && old.Origin != r.Build.Origin {
			s.keep(old, r)
		} else if !r.FollowsRestore() {
			r.JudgeFor = 0 // there is nothing to go back to
		}
		if !s.blueRuns() {
			s.Closing = cmp.Or(s.Closing, s.Blue.Version)
		}
		s.Older = s.leaving()
		s.Blue, s.Serving, s.Standby = s.Serving, Running{Version: version, Build: r.Build}, false
		if s.Restored {
			s.Restored, s.Blue.Build = false, Build{Timeout: s.Blue.Build.Timeout}
		}
		s.Data.Cut(version)
		r.Phase, r.Reason, r.Cut = Draining, warning, wall
	})
}

func (r *Rollout) end(phase Phase, reason string, wall time.Time) {
	r.Phase, r.Reason, r.Ended = phase, reason, wall
	r.Build.Tables = nil // history needs only the binary's hash
}
