package supervisor

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A process that has last reported 393 MiB may hold 401 for good, which is over 256 and 144.
func TestAProcessThatMayBeOverItsMemoryIsReplaced(t *testing.T) {
	var s Supervisor
	s.config.Machine.ModuleMemory = 256 << 20
	for mib, want := range map[int64]bool{392: false, 393: true} {
		p := &process{channel: &channel{told: control.ProcessStatus{Grown: mib << 20}}}
		sl := &slot{process: p, version: &version{}}
		sl.version.slots = map[string]*slot{"main": sl}
		if sick := s.overMemory(sl); (sick != nil) != want {
			t.Errorf("after a report of %d MiB, its sickness is %v", mib, sick)
		}
	}
}
