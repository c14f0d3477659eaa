package store_test

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestOldDisksDoNotServeWhileTheirOnlyWitnessIsCutOff(t *testing.T) {
	t.Parallel()
	const lateHost = "127.0.7.201"
	c := newCluster(t)
	_, rewind := c.addCopiedShard()
	late := kv.NewClient(c.dialer(pki.Process, lateHost), 1)
	t.Cleanup(late.Close)
	late.SetMap(c.shards)
	overwrite(t, late, anyKey, "confirmed")
	c.network.block(func(from, to string) bool { return from == lateHost || to == lateHost })
	defer c.network.block(nil)
	rewind()

	var wrong error
	reader := c.store()
	must.Eventually(t, "the shard answers or stops", func() bool {
		record, err := reader.Get(t.Context(), anyKey)
		if err == nil && record.Revision == 0 {
			wrong = errors.New("a confirmed record reads as absent")
		}
		return err == nil || c.stopped(0)
	})
	knownbug.Expect(t, "old-disks-lose-writes-unnoticed", wrong)
}
