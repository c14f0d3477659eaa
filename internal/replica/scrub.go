package replica

import "fmt"

// A Scrubber is a Machine whose former values may hold secrets.
type Scrubber interface {
	// WantsScrub reports whether they have all been overwritten. The replica then rids its files of every former value, once in each run.
	WantsScrub(state Getter) bool
}

func (g *Group) wantsScrub(status Status) bool {
	scrubber, ok := g.machine.(Scrubber)
	return ok && status.Healthy() && scrubber.WantsScrub(g.db) && !g.freeBelow(shortReserves)
}

// scrub rewrites the state's files, and leaves those of the log to the next trims.
func (g *Group) scrub() error {
	if err := g.db.Rewrite(g.ctx); err != nil {
		return fmt.Errorf("removing former values from the state: %w", err)
	}
	if err := g.log.Retire(); err != nil {
		return fmt.Errorf("removing former values from the log: %w", err)
	}
	return nil
}
