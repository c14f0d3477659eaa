package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/admin"
)

const callsSettle = "calls github.com/placewell/placewell/internal/gateway/ledger.SettleLater"

// restoreOverKey deploys builds, and restores the managers over a store that has since got an open key
// of some format. It returns the rollout of the build that had served, once that has ended.
func (c *cluster) restoreOverKey(format ledger.Format, deploy func()) (again admin.Rollout) {
	c.addStore()
	deploy()
	restore := c.backUp()
	book := ledger.New(c.storeClient(), ledger.Retention{})
	defer book.Close()
	_, _, err := book.Claim(c.Context(), ledger.Key("", "open"), ledger.Fingerprint{}, patience, format)
	c.ok(err)
	restore(false)
	c.eventually("the restored build's rollout has ended", func() bool {
		history := must(c.History(c.Context()))(c.T)
		again = history[len(history)-1]
		return again.State == admin.Done || again.State == admin.Dropped
	})
	return again
}

func TestRestoredManagersStillRefuseAnEarlierLibraryThatCannotSettle(t *testing.T) {
	c := startCluster(t, 1, 1, shortLease)
	earlier := build(1, "")
	again := c.restoreOverKey(ledger.FormatCurrent, func() { c.deploy(callsSettle, earlier) })
	c.equal(again.State, admin.Dropped)
	_, err := c.Deploy(t.Context(), c.binary(callsSettle), earlier, func(admin.Rollout) {})
	c.mentions(err, "Settle would return false")

	c.equal(c.deploy("never settles", earlier).State, admin.Done)
	c.equal(c.deploy(callsSettle, earlier).State, admin.Dropped)
	earlier.AllowBreaking = true
	c.equal(c.deploy(callsSettle, earlier).State, admin.Done)
}

func TestRestoredManagersRefuseARollbackThatCannotSettle(t *testing.T) {
	c := startCluster(t, 1, 1, shortLease)
	current := build(1, "")
	current.Release.Program.Release = release.Current
	again := c.restoreOverKey(ledger.FormatCurrent, func() {
		c.deploy(callsSettle, build(1, ""))
		c.deploy("current", current)
	})
	c.equal(again.State, admin.Done)
	_, err := c.Rollback(t.Context(), admin.Deploy{To: 1}, func(admin.Rollout) {})
	c.mentions(err, "Settle would return false")
}

func TestRestoredManagersServeAnEarlierLibraryOverItsOwnKeys(t *testing.T) {
	c := startCluster(t, 1, 1, shortLease)
	c.equal(c.restoreOverKey(ledger.FormatV05, func() { c.deploy(callsSettle, build(1, "")) }).State, admin.Done)
}
