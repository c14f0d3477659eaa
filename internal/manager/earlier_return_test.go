package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/manager/admin"
)

func TestOneBuildOfAnEarlierLibraryDoesNotExcuseTheNext(t *testing.T) {
	const settling = "calls github.com/placewell/placewell/internal/gateway/ledger.SettleLater"
	c := startCluster(t, 1, 1, shortLease)
	current, earlier := build(1, ""), build(1, "")
	current.Release.Program.Release = release.Current
	c.deploy("b1", current)
	c.deploy("never settles", earlier)
	_, err := c.Deploy(t.Context(), c.binary(settling), earlier, func(admin.Rollout) {})
	c.mentions(err, "Settle would return false")

	earlier.AllowBreaking = true
	c.equal(c.deploy(settling, earlier).State, admin.Done)
	earlier.AllowBreaking = false
	c.equal(c.deploy(settling+" again", earlier).State, admin.Done)
}
