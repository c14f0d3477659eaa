package rollout

import (
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// Note is what people are told of a rollout. No decision depends on it.
type Note struct {
	// By is who asked for it, by their own account.
	By, Message string `cbor:",omitempty"`
	// Settings names the settings that it changes, and never holds their values.
	Settings string `cbor:",omitempty"`
}

// Unjudged reports whether the rollout has been cut to and awaits its verdict. It does not
// end meanwhile, unless a rollback overtakes it.
func (r Rollout) Unjudged() bool {
	return (r.Phase == Draining || r.Phase == Retiring) && r.JudgeFor > 0 && r.Verdict == ""
}

// Judged records the verdict on the version that serves.
func (s *State) Judged(verdict, evidence string, bad bool) *State {
	return s.editServing(func(s *State, r *Rollout) {
		r.Verdict, r.Evidence, s.Serving.Build.Bad = verdict, evidence, bad
	})
}

// Before returns the version that served until the cut of the given one, or that serves
// if there has been no such cut. It is 0 if history has none.
func (s *State) Before(version control.Version) control.Version {
	for _, r := range slices.Backward(s.Rollouts) {
		if r.Version < version && !r.Cut.IsZero() {
			return r.Version
		}
	}
	return 0
}

// Undoing returns the rollback that is under way or, if none is, the one that serves. It
// returns the zero value if there is neither.
func (s *State) Undoing() Rollout {
	for _, r := range slices.Backward(s.Rollouts) {
		if r.Rollback && (r.Phase < Done || r.Version == s.Serving.Version) {
			return r
		}
	}
	return Rollout{}
}

// OriginOf returns the origin of the build that a version ran, or why it cannot be gone back to.
func (s *State) OriginOf(version control.Version) (control.Version, error) {
	origin, r := version, s.rollout(version)
	if r.Build.Origin != 0 {
		origin = r.Build.Origin
	}
	switch {
	case s.earlier(origin) >= 0 || origin == s.Serving.Build.Origin && s.Undoing().Version == s.Serving.Version:
		return origin, nil
	case r.Version == 0:
		return 0, fmt.Errorf("history has no version %d", version)
	case origin == s.Serving.Build.Origin:
		return 0, fmt.Errorf("the build of version %d serves now; name the version to go back to, or none for the one before it", version)
	case r.Cut.IsZero():
		return 0, fmt.Errorf("version %d has never served", version)
	}
	return 0, fmt.Errorf("the build of version %d is no longer kept, since it was rolled back or is over %d builds old; deploy it again", version, MaxBuilds-1)
}

// earlier returns the place in Earlier of the build with an origin, or -1. Origin 0 means the latest.
func (s *State) earlier(origin control.Version) int {
	if origin == 0 {
		return len(s.Earlier) - 1
	}
	return slices.IndexFunc(s.Earlier, func(b Build) bool { return b.Origin == origin })
}
