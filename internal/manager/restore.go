package manager

import (
	"errors"
	"time"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/lease"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/rollout"
)

// eraKey holds the replica.Era in which the last restore was finished.
const eraKey = records.Key[uint64]("era")

// versionsSkipped is how many version numbers a restore skips, besides one for
// each second of the backup's age. A cut takes more than a second, so no
// sequence of rollouts and restores can have reached the numbers that follow.
const versionsSkipped = 1000

// unfinishedRestore returns nil unless the log may have lost decisions that no
// leader has made up for. A log that was recovered without some of its disks is
// as good as a backup made at its latest deploy: a cut may be missing from it.
func (r *reign) unfinishedRestore(state *rollout.State) (*records.Restore, error) {
	restore, err1 := records.Restored.Get(r.group.State())
	era, err2 := eraKey.Get(r.group.State())
	if restore == nil && era != replica.Era(r.term) {
		restore = &records.Restore{}
		if state != nil && len(state.Rollouts) > 0 {
			restore.Age = time.Since(state.Rollouts[len(state.Rollouts)-1].Requested)
		}
	}
	return restore, errors.Join(err1, err2)
}

func (r *reign) finishRestore(state *rollout.State, restore *records.Restore) error {
	highest := state.Last + versionsSkipped + control.Version(max(restore.Age, 0)/time.Second)
	writes := []records.Write{
		rolloutsKey.Set(state.Restore(highest, time.Now())),
		holderKeys.Key(lease.Stranger).Set("machines from before the restore"),
		records.Restored.Delete(),
		eraKey.Set(replica.Era(r.term)),
	}
	if restore.ForgetStores {
		writes = append(writes, storesKey.Delete())
	}
	return r.commit(writes...)
}
