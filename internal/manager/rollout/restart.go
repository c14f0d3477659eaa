package rollout

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
)

// A restart runs the serving build again as a new version, for a secret or after a restore. It is neither a deploy
// nor a rollback, and has the standing of the build: how that came to serve, and what the judge has said of it.

// Restarts reports whether r only runs the serving build again.
func (r Rollout) Restarts() bool { return r.Again || r.FollowsRestore() }

// Standing returns the deploy or rollback by which the build that a version ran came to serve, or the zero value.
func (s *State) Standing(version control.Version) Rollout {
	return s.lastServed(version, func(r Rollout) bool { return !r.Restarts() })
}

// Judgement is Standing, unless a later restart has taken over that rollout's watch. It has the verdict on the version.
func (s *State) Judgement(version control.Version) Rollout {
	return s.lastServed(version, func(r Rollout) bool { return !r.Restarts() || r.JudgeFor > 0 })
}

func (s *State) lastServed(version control.Version, counts func(Rollout) bool) Rollout {
	for _, r := range slices.Backward(s.Rollouts) {
		served := r.Version == version || r.Version < version && !r.Cut.IsZero()
		if served && counts(r) {
			return r
		}
	}
	return Rollout{}
}

// withWatch returns a restore's request with the watch of the serving build, if that had no verdict or was being undone.
func (s *State) withWatch(again Request) Request {
	r := s.Judgement(s.Serving.Version)
	beingUndone := r.Verdict == string(judge.Bad) && r.Undone != 0
	if r.Verdict == "" || beingUndone {
		again.JudgeFor, again.Exempt, again.Margins = r.JudgeFor, r.Exempt, r.Margins
	}
	if again.JudgeFor > 0 {
		again.Target = r.Target
	}
	return again
}

// inherits reports whether a request takes over the serving version's use of the tables. After a restore, no version has one.
func (s *State) inherits(r Request) bool { return r.Again && !s.Restored }

// admit records in the catalog that a rollout is about to start.
func (s *State) admit(r *Rollout, build Build, wall time.Time) error {
	if s.inherits(r.Request) {
		return s.Data.AdmitRestart(r.Version, s.consent(r.Request, wall))
	}
	return s.Data.Admit(r.Version, build.Tables, s.consent(r.Request, wall))
}
