package supervisor

import (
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

// Attempting reports whether a process of a version may have an attempt at a task under way, for that version or one that it has adopted.
func (s *Supervisor) Attempting(number control.Version) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.versions[number]; v != nil {
		for _, sl := range v.slots {
			for _, p := range sl.processes() {
				if oldest := p.reported().Attempting; oldest != 0 && oldest <= number {
					return true
				}
			}
		}
	}
	return false
}
