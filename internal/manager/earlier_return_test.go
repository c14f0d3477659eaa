package manager_test

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestOneBuildOfAnEarlierLibraryDoesNotExcuseTheNext(t *testing.T) {
	const settling = "calls github.com/placewell/placewell/internal/gateway/ledger.SettleLater"
	c := startCluster(t, 1, 1, shortLease)
	current, earlier := build(1, ""), build(1, "")
	current.Release.Program.Release = release.Current
	c.deploy("b1", current)
	c.deploy("never settles", earlier)
	_, err := c.Deploy(t.Context(), c.binary(settling), earlier, func(admin.Rollout) {})
	var wrong error
	if err == nil {
		wrong = errors.New("it was deployed, and cannot settle the keys of version 1")
	} else {
		c.mentions(err, "Settle would return false")
	}
	knownbug.Expect(t, "second-old-library-build-skips-check", wrong)
}
