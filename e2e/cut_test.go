package e2e

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

func (o operator) history() []admin.Rollout { return asJSON[[]admin.Rollout](o, "history") }

// The lease is longer than any command may take, so the cut cannot have waited for it.
func TestACutDoesNotWaitOutALease(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 3, Lease: 2 * patience})
	finish := load(t, fresh, always(c.Machines[0].Gateway))
	// The second of these has a standby to evict.
	c.ok(c.deployment(`greeting = "two"`)...)
	c.ok(c.deployment(`greeting = "three"`)...)
	finish()
	for _, r := range c.history()[1:] {
		t.Logf("the cut came %v after the command, and the longest hold was %.1f ms", r.Cut.Sub(r.Requested).Round(time.Millisecond), r.MaxHoldMS)
	}
}
