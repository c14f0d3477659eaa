package manager

import (
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// checkCallerHeader refuses a deploy that names callers otherwise than a version which may serve
// before it. The caller is part of a key's name, so a retry across the cut gets no answer, and a
// gateway can tell that its key was used only if it still has the former header.
func (r *leaderState) checkCallerHeader(id, header string, allowed bool) error {
	state := r.state()
	if state.Find(id).Version != 0 {
		return nil // It is a repeat of a deploy that was accepted.
	}
	origins := []control.Version{state.Serving.Build.Origin}
	for _, queued := range state.Rollouts {
		if queued.Phase < rollout.Draining {
			origins = append(origins, state.BuildOf(queued.Request).Origin)
		}
	}
	old := slices.ContainsFunc(r.fleet.Snapshot().Nodes, func(n fleet.Node) bool { return n.Up && n.Machine.Release < release.Current })
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, origin := range origins {
		switch before := r.releases[origin]; {
		case before == nil || strings.EqualFold(before.Program.CallerHeader, header):
		case old:
			return fmt.Errorf("it changes CallerHeader, and a node that does not run %s would run a retry again; upgrade every node first", release.Current)
		case !allowed:
			return fmt.Errorf("its CallerHeader is %q, and that of version %d is %q, so a keyed request that is retried across this deploy, "+
				"or across its rollback, would not get its answer, and would run again if it lacked the header that named its caller before; "+
				"pass --allow-breaking if your proxy sends every such header", header, origin, before.Program.CallerHeader)
		}
	}
	return nil
}
