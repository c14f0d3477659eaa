package archive

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// shipOnly is ship while every other shard is down.
func (s *site) shipOnly(shard int, base, last uint64) *site {
	for i := range s.shards {
		s.shards[i].Joined = i == shard
	}
	s.renew(true)
	s.shipShard(shard, base, last)
	return s
}

func TestAChainThatACloneTookWhileItsShardWasDownEndsThereForTheOriginal(t *testing.T) {
	t.Parallel()
	original := found(t, 2)
	clone := original.clone().fork(0, 20).ship(3, 9)
	original.shipOnly(0, 3, 8).wantFrom(original.name(), original, 30)
	original.restoredAs(102).wantFrom(original.name(), original, 30)
	clone.wantFrom(clone.name(), clone, 90)
	wantContested(true, original, clone)
}

func TestTheHistoryFromWhichTwoClonesPartedEndsThere(t *testing.T) {
	t.Parallel()
	common := found(t, 2)
	common.clone().fork(0, 30).ship(3, 9)
	common.clone().fork(1, 30).ship(3, 8)
	common.wantFrom(common.name(), common, 30)
}

func TestAHistoryThatForkedHasNothingLaterOfAShardThatIsDown(t *testing.T) {
	t.Parallel()
	for _, bothFork := range []bool{false, true} {
		original := found(t, 2)
		common, clone := original.clone(), original.clone()
		if bothFork {
			clone.fork(0, 30)
		}
		clone.ship(3, 9)
		original.fork(0, 30).shipOnly(0, 5, 8).wantFrom(original.name(), common, 30)
	}
}

func TestOneShardOnOldDisksEndsNoOtherShardsChain(t *testing.T) {
	t.Parallel()
	s := found(t, 2).ship(3, 5)
	before := s.clone()
	s.fork(0, 20).renew(true)
	s.shipShard(0, 6, 9)
	s.shipShard(1, 3, 9) // Its leader is the same as before.
	s.wantRefused()
	s.wantFrom(before.name(), before, 50)
	s.shards[1] = kv.BackupProgress{Chain: chainOf(1, numbers.Add(1)), Joined: true}
	s.renew(true)
	before.shards[0] = s.shards[0]
	s.wantFrom(s.name(), before, 90)
}

func TestARestoreOfAForkedHistoryKeepsTheFork(t *testing.T) {
	t.Parallel()
	for _, targetWasLeft := range []bool{false, true} {
		original := found(t, 1)
		restored := original.restoredAs(102)
		if targetWasLeft {
			restored.history = inDirectory(t)
			restored.replaceShards().ship(4, 5).history = original.history
		}
		original.clone().ship(3, 5)
		original.fork(0, 30).ship(6, 8)
		restored.restore(original.name()).ship(9, 10)
		if chosen, err := restored.choose(restored.name()); err != nil || chosen.Restores(50) || !chosen.Restores(30) {
			t.Errorf("the restored store's history has %v: %v", chosen.Windows(), err)
		}
		wantContested(true, restored)
	}
}

func TestACloneOfOnlyAShardThatIsDownIsNoPartOfTheOriginal(t *testing.T) {
	t.Parallel()
	original := found(t, 2)
	original.clone().shipOnly(1, 3, 9)
	original.shipOnly(0, 3, 8)
	var wrong error
	if latest := must.Have(original.choose(original.name()))(t).Latest(); latest != 30 {
		wrong = fmt.Errorf("the original's history has the clone's commits up to %d", latest)
	}
	knownbug.Expect(t, "backup-history-mixes-two-clusters", wrong)
}
