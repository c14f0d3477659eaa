package supervisor

import (
	"cmp"
	"context"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Tasks pass no gateway, so the supervisor does for them what a gateway does for requests: it admits them, and says when they have drained.

// admit answers control.Admit.
func (s *Supervisor) admit(context.Context, control.None) (control.Version, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	version, _, _ := s.rights.Admit(clock.Now())
	return version, nil
}

// Attempting reports whether a process may have an attempt at a task under way, for a version or an older one.
func (s *Supervisor) Attempting(number control.Version) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.versions {
		if oldest := v.oldestAttempt(); oldest != 0 && oldest <= number {
			return true
		}
	}
	return false
}

// OldestAttempt returns the oldest version for which the processes of the given one may have an attempt under way, or 0.
func (s *Supervisor) OldestAttempt(number control.Version) control.Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.versions[number], new(version)).oldestAttempt()
}

func (v *version) oldestAttempt() (oldest control.Version) {
	for _, sl := range v.slots {
		for _, p := range sl.processes() {
			if own := p.reported().Attempting; own != 0 {
				oldest = min(cmp.Or(oldest, own), own)
			}
		}
	}
	return oldest
}
