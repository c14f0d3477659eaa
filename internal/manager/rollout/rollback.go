package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// openMargin is what a rollback allows a module to open in, however quick its build once was.
const openMargin = 3 * time.Second

// Note is what people are told of a rollout. No decision depends on it.
type Note struct {
	// By is who asked for it, by their own account.
	By, Message string `cbor:",omitempty"`
	// Credential is the name in the certificate that asked for it, or empty if the runtime did.
	Credential string `cbor:",omitempty"`
	// Settings names the settings that it changes, and never holds their values.
	Settings string `cbor:",omitempty"`
}

// Unjudged reports whether the rollout has been cut to and awaits its verdict. It does not
// end meanwhile, unless a rollback overtakes it.
func (r Rollout) Unjudged() bool {
	return (r.Phase == Draining || r.Phase == Retiring) && r.JudgeFor > 0 && r.Verdict == ""
}

// Watch has a rollback judged, which Submit leaves unjudged.
func (s *State) Watch(version control.Version, length time.Duration) *State {
	return s.edit(version, func(_ *State, r *Rollout) { r.JudgeFor = length })
}

// Judged records the verdict on the version that serves.
func (s *State) Judged(verdict, evidence string, bad bool) *State {
	return s.editServing(func(s *State, r *Rollout) {
		r.Verdict, r.Evidence, s.Serving.Build.Bad = verdict, evidence, bad
	})
}

// Regressed records how a version has done worse since its verdict, or with "" that it has recovered.
func (s *State) Regressed(version control.Version, evidence string) *State {
	return s.edit(version, func(_ *State, r *Rollout) { cmp.Or(r, new(Rollout)).Regression = control.Clip(evidence) })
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

// Undoing returns the rollback that is under way or, if none is, the one that serves, even if its build
// has been restarted since. It returns the zero value if there is neither.
func (s *State) Undoing() Rollout {
	standing := s.Standing(s.Serving.Version)
	for _, r := range slices.Backward(s.Rollouts) {
		if r.Rollback && (r.Phase < Done || r.Version == standing.Version) {
			return r
		}
	}
	return Rollout{}
}

// Undoes reports whether going to the build with an origin undoes the rollback that serves.
func (s *State) Undoes(origin control.Version) bool {
	return s.inIncident() && s.earlier(origin) == len(s.Earlier)-1
}

// OriginOf returns the origin of the build that a version ran, or why it cannot be gone back to.
func (s *State) OriginOf(version control.Version) (control.Version, error) {
	r := s.rollout(version)
	origin := cmp.Or(r.Build.Origin, version)
	switch {
	case s.earlier(origin) >= 0 || origin == s.Serving.Build.Origin && s.Undoing().Phase > Starting:
		return origin, nil
	case r.Version == 0:
		return 0, fmt.Errorf("history has no version %d", version)
	case origin == s.Serving.Build.Origin:
		return 0, fmt.Errorf("the build of version %d serves now; name the version to go back to, or none for the one before it", version)
	case r.Cut.IsZero():
		return 0, fmt.Errorf("version %d has never served", version)
	}
	return 0, fmt.Errorf("the build of version %d is no longer kept, since %d others have served after it; deploy it again", version, MaxBuilds)
}

// BuildOf returns the build that a request runs. It is the zero value for a rollback with nowhere to go.
func (s *State) BuildOf(request Request) Build {
	if request.Again && request.Build.Origin == 0 {
		return s.Serving.Build
	}
	if !request.Rollback || request.Build.Origin != 0 {
		return request.Build
	}
	target := s.earlier(request.Target)
	if target < 0 {
		return Build{}
	}
	build := s.Earlier[target]
	build.Bad = false
	return build
}

// OpenWithin returns how long a module of a rollback may wait in its open function, before the rollback goes
// on without it. That is well over what the whole build needed when it was deployed, and what the serving one did.
func (s *State) OpenWithin(rollback Rollout) time.Duration {
	var longest time.Duration
	for _, origin := range []control.Version{cmp.Or(rollback.Target, s.BuildOf(rollback.Request).Origin), s.Serving.Version} {
		r := s.rollout(origin)
		if r.Cut.IsZero() {
			return rollback.Patience / 4 // history has forgotten it
		}
		longest = max(longest, r.Cut.Sub(r.Started))
	}
	return openMargin + 2*longest
}

// Repeat records that a rollback was given again, and drops every deploy that has not been cut to.
// A restart stays, since no other version would bring its secrets.
func (s *State) Repeat(rollback control.Version, wall time.Time) *State {
	next := s.edit(0, func(s *State, _ *Rollout) { s.Repeats, s.Repeated = s.Repeats+1, rollback })
	for _, r := range s.Rollouts {
		if r.Phase < Draining && !r.Rollback && !r.Restarts() {
			next = next.drop(r.Version, overtakenBy(rollback), wall)
		}
	}
	return next
}

// DropLate records as dropped a deploy whose command began before a rollback, and that has arrived only after it. Since is the version
// that was next when the command began, or 0, and repeats is what Repeats was then, or nil. It returns nil if there has been no such rollback.
func (s *State) DropLate(deploy Request, since control.Version, repeats *uint64, wall time.Time) *State {
	var rollback control.Version
	if since != 0 {
		rollback = s.find(func(r Rollout) bool { return r.Rollback && r.Version >= since }).Version
	}
	if repeats != nil && s.Repeats > *repeats {
		rollback = cmp.Or(rollback, s.Repeated)
	}
	if rollback == 0 {
		return nil
	}
	return s.edit(0, func(s *State, _ *Rollout) {
		s.Last++
		deploy.Build.Origin = s.Last
		late := Rollout{Request: deploy, Version: s.Last, Requested: wall}
		late.end(Dropped, overtakenBy(rollback), wall)
		s.Rollouts = append(s.Rollouts, late)
	})
}

// overtake ends every rollout that is ahead of the rollback with the given version. One that has
// not been cut to is dropped, since it could no longer follow under its number.
func (s *State) overtake(rollback control.Version, wall time.Time) *State {
	return s.edit(0, func(s *State, _ *Rollout) {
		for i := range s.Rollouts {
			switch r := &s.Rollouts[i]; r.Phase {
			case Draining, Retiring:
				r.finish(0, wall)
				r.Undone = rollback
			case Queued, Starting:
				s.Data.Drop(r.Version)
				r.end(Dropped, overtakenBy(rollback), wall)
			}
		}
	})
}

func overtakenBy(rollback control.Version) string {
	return fmt.Sprintf("overtaken by a rollback, version %d", rollback)
}

// keep adds the build that r replaces to Earlier. A rollback loses no build, so that it can be
// undone. It marks those that it passes over, so that no later one returns to them unasked.
func (s *State) keep(old Build, r *Rollout) {
	target := s.earlier(r.Target)
	s.Earlier = append(s.Earlier, old)
	if r.Rollback {
		for i := target + 1; i < len(s.Earlier); i++ {
			s.Earlier[i].Bad = true
		}
	}
	s.Earlier = slices.DeleteFunc(s.Earlier, func(b Build) bool { return b.Origin == r.Build.Origin })
	s.Earlier = s.Earlier[max(len(s.Earlier)-(MaxBuilds-1), 0):]
}

// earlier returns the place in Earlier of the build with an origin, or -1. Origin 0 means the latest.
func (s *State) earlier(origin control.Version) int {
	if origin == 0 {
		return len(s.Earlier) - 1
	}
	return slices.IndexFunc(s.Earlier, func(b Build) bool { return b.Origin == origin })
}
