package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

// The rollback adopts the version of a process that is already stopping. Its Close gives up at the first write that fails.
func TestADrainedMachinesCloseWritesThroughADeployAndItsRollback(t *testing.T) {
	c := startUnderstudy(t, local.Options{Machines: 4}, `name = "good"`)
	c.ok("freeze", "--undo")
	machines := c.status().Machines
	drained := machines[slices.IndexFunc(machines, func(m admin.Machine) bool {
		return m.Name != c.Machines[0].Name && slices.ContainsFunc(m.Processes, func(p admin.Process) bool { return slices.Contains(p.Modules, "front") })
	})].Name
	c.get("/who?count=linger-good")
	_, awaitDrain := background(t, c.command(t.Context(), "drain", drained))
	c.awaitBeats("closing")

	background(t, c.command(t.Context(), c.release(`name = "bad"`)...))
	must.Eventually(t, "version 2 serves", func() bool { return c.get("/who") == "bad 2 2" })
	c.rollBack(3)
	must.Eventually(t, "the rollback has ended", func() bool { return c.history()[2].State == admin.Done })
	c.awaitBeats("job-3")

	closed := c.beats("closed-good")
	c.get("/who?count=linger-good")
	must.Pass(t, awaitDrain())
	if logs := c.ok("logs"); c.beats("closed-good") == closed || strings.Contains(logs, `key \"closing\"`) {
		t.Errorf("the drain has ended, and Close has not made every write:\n%s", logs)
	}
}
