package archive

import (
	"fmt"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/store/manage"
)

func TestAStoreKeepsItsHistoryBesideARehearsalThroughARestoreOfItsManagers(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	rehearsal := original.restoredAs(102).restore("").ship(4, 9)
	restored := original.restoredAs(103).ship(3, 7)
	wantContested(true, restored, rehearsal)
	restored.wantOwnByName(70)
}

func TestAShardThatIsResumedFromItsFormerDisksHidesNoHistory(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	former := s.shards[0]
	s.fork(0, 20).ship(4, 5)
	s.shards[0] = former
	s.ship(3, 8).wantFrom("", s, 80)
}

func TestAFormerTargetGivesNoClonesRecordsUnasked(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	left, former := original.clone(), original.history
	original.history = inDirectory(t)
	original.replaceShards().ship(4, 5)
	left.clone().restore("").ship(4, 9)
	original.history = former
	original.wantRefused()
	original.wantFrom(left.name(), left, 30)
}

func TestAClusterFromOldSnapshotsIsAskedWhetherItWantsTheLaterHistory(t *testing.T) {
	t.Parallel()
	lost := found(t, 1)
	old := lost.clone()
	lost.ship(3, 7)
	old.fork(0, 30).ship(8, 9).wantRefused()
	old.wantFrom(lost.name(), lost, 70)
	old.restore(lost.name()).ship(10, 11).wantOwnByName(110)
}

func TestAClusterFromOldSnapshotsIsAskedThoughItKnowsOfNoFork(t *testing.T) {
	t.Parallel()
	for _, laterManagers := range []uint64{101, 102} {
		for _, loggedNothing := range []bool{false, true} { // as under v0.7.0
			old := found(t, 1)
			lost := old.restoredAs(laterManagers).restore("").ship(4, 7)
			if loggedNothing {
				old.logged = manage.BackupHistory{}
			}
			old.replaceShards().ship(8, 9).wantRefused()
			old.wantFrom(lost.name(), lost, 70)
			if _, err := old.choose(""); strings.Count(fmt.Sprint(err), ownHistory) != 1 {
				t.Errorf("the refusal does not say which history is the cluster's own: %v", err)
			}
		}
	}
}
