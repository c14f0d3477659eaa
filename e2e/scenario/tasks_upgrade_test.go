//go:build scenarios

package scenario

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestUpgradeOfTheStoreComesBeforeATaskIsRetried(t *testing.T) {
	r := newEarlierRig(t, previous)
	r.ok("shard", "add", addressesOf(r.newShard("second")))
	r.restartOn(today(), r.Managers...)
	r.restartOn(today(), r.Machines...)
	r.awaitService()
	r.install(today(), "errands")
	must.Pass(t, r.deploy(r.binary("errands")))
	r.says(r.try("task", "retry", plainTask, "--all"), "every store server must run v0.8.0")
}
