package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestOnlyADeadMachineStaysListed(t *testing.T) {
	t.Parallel()
	const lease = time.Second
	c := startEmpty(t, local.Options{Machines: 3, Lease: lease, NodeFlags: []string{"--stop-notice", "1s"}})
	lists := func(states ...string) {
		t.Helper()
		must.Eventually(t, "the states are as expected", func() bool {
			return slices.EqualFunc(c.status().Machines, states, func(m admin.Machine, state string) bool { return m.State == state })
		})
	}
	lists("up", "up", "up")
	c.Machines[1].Kill()
	must.Pass(t, c.Machines[2].Stop())
	lists("up", "expired")

	time.Sleep(3*lease + time.Second) // The leases are forgotten by then.
	c.Managers[0].Kill()
	must.Pass(t, c.Managers[0].Start())
	lists("up", "expired")
	contains(t, c.ok("status"), "1 expired, 1 up")
	contains(t, c.fails("remove", "machine1"), "machine1 is up")
	contains(t, c.ok("remove", "machine2"), "removed: machine2")
	lists("up")
}
