//go:build scenarios

package scenario

import (
	"errors"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestUpgradeIsNotUndoneByAnOldSpareOrBySnapshots(t *testing.T) {
	r := newEarlierRig(t, previous)
	shard, spare := r.Shards[0], r.NewMember("store", "spare")
	r.start(spare)
	t.Cleanup(spare.Kill)
	for _, m := range shard {
		m.Kill()
	}
	for _, m := range shard {
		must.Pass(t, os.CopyFS(m.Dir+".old", os.DirFS(m.Dir)))
	}
	r.restartOn(today(), append(shard[:3:3], r.Managers...)...)
	asker := manage.NewClient(&rpc.Dialer{Credential: must.Have(r.authority().Issue(pki.Store, "test"))(t)}, 1)
	defer asker.Close()
	// The first commit that the managers name may be from their log, and the second may be the last in the snapshots.
	named := map[kv.Mark]bool{}
	must.Eventually(t, "the managers know of a commit that the snapshots lack", func() bool {
		r.send("/add/later/1")
		if reminder, _ := asker.Recall(t.Context(), shard[0].Address); reminder.Seen.Clock != 0 {
			named[reminder.Seen] = true
		}
		return len(named) > 2
	})

	for _, command := range []string{previous.binaries(t), today()} {
		r.install(command, "placewell")
		r.says(r.try("replace", shard[0].Address, spare.Address), "upgrade it first")
	}

	for _, m := range shard {
		m.Kill()
		must.Pass(t, errors.Join(os.RemoveAll(m.Dir), os.Rename(m.Dir+".old", m.Dir)))
	}
	r.restartOn(previous.binaries(t), shard...)
	r.install(today(), "placewell")
	r.awaitProblem("back in time")
}
