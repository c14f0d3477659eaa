package manager

import (
	"errors"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/manager/storekeeper"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

// restoreEpochKey holds the replica.RecoveryEpoch in which the last restore was finished.
const restoreEpochKey = records.Key[uint64]("era")

// A restore cannot know which version numbers were used after its backup, by rollouts or
// by other restores. So it takes a number from the date, which grows faster than they can be
// used, and goes on across new credentials. Skipping some is for a clock that is wrong.
const (
	versionEvery    = 10 * time.Millisecond
	versionsSkipped = 1000
)

// versionsBegan is before any cluster was founded.
var versionsBegan = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// highestPossible returns a number above every version that a cluster of that age can have had.
func highestPossible(remembered control.Version, age time.Duration) control.Version {
	return max(remembered+versionsSkipped, control.Version(max(age, 0)/versionEvery))
}

// unfinishedRestore returns nil unless the log may have lost decisions that no
// leader has made up for. A log that was recovered without some of its disks is
// as good as a backup: a cut may be missing from it.
func (r *leaderState) unfinishedRestore() (*records.Restore, error) {
	restore, err1 := records.Restored.Get(r.group.State())
	epoch, err2 := restoreEpochKey.Get(r.group.State())
	if restore == nil && epoch != replica.RecoveryEpoch(r.term) {
		restore = &records.Restore{}
	}
	return restore, errors.Join(err1, err2)
}

func (r *leaderState) finishRestore(state *rollout.State, shards *kv.Map, restore *records.Restore) error {
	highest := highestPossible(max(state.Last, restore.Above), max(time.Since(r.Credential.Founded()), time.Since(versionsBegan)))
	writes := []records.Write{
		rolloutsKey.Set(state.Restore(highest, time.Now())),
		holderKeys.Key(lease.Stranger).Set("machines from before the restore"),
		records.Restored.Delete(),
		storekeeper.DoubtBackupPlan(),
		storekeeper.ForgetDeletedCopies(),
		restoreEpochKey.Set(replica.RecoveryEpoch(r.term)),
	}
	// A group that is founded from a backup begins its epochs anew.
	if epoch := replica.RecoveryEpoch(r.term); epoch != r.descent.Recovery.Epoch {
		commanded, err := r.group.Commanded()
		if err != nil {
			return err
		}
		writes = append(writes, recoveryKey.Set(pki.Recovery{Epoch: epoch, Version: highest, Commanded: commanded}))
	}
	if restore.ForgetStores {
		disowning, err := storekeeper.Disown(r.group.State(), shards, time.Since(r.Credential.Founded()))
		if err != nil {
			return err
		}
		writes = append(writes, disowning...)
		// The backup's cluster may still be running, and its spares and machines are not this one's.
		writes = append(writes, serversKey.Delete(), newLineage())
	}
	return r.commit(writes...)
}
