package rollout

import (
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
)

// Remark adds to the note on a rollout that is done.
func (s *State) Remark(version control.Version, text string) *State {
	return s.edit(version, func(_ *State, r *Rollout) { r.Reason = strings.TrimSuffix(text+"; "+r.Reason, "; ") })
}
