package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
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
	clone := original.clone().shipOnly(1, 3, 9)
	original.shipOnly(0, 3, 8)
	for _, reader := range []*site{original, clone, original.restoredAs(102)} {
		reader.wantFrom("", original, 30)
	}
	catalog := original.catalog()
	if err := catalog.InAnyOrder().Check(50); catalog.Latest() != 30 || !strings.Contains(fmt.Sprint(err), "two clusters") {
		t.Errorf("with no managers to ask, the history ends at %d, and a later instant gives %v", catalog.Latest(), err)
	}
}

// elect gives the managers a new leader.
func (s *site) elect() *site {
	s.leadership = numbers.Add(1)
	s.renew(true)
	return s
}

func TestElectionsOfTheManagersEndNoChain(t *testing.T) {
	t.Parallel()
	s := found(t, 2)
	restored := s.restoredAs(102)
	s.elect().shipOnly(0, 3, 5).elect().elect().shipOnly(0, 5, 7).shipOnly(1, 3, 6).elect().shipOnly(0, 7, 9)
	s.shards[1].Joined = true
	s.wantFrom("", s, 60)
	restored.wantFrom("", s, 60)
	restored.ship(6, 9).ship(9, 10).wantFrom("", s, 100)
	if periods := s.catalog().Periods(); len(periods) != 1 {
		t.Errorf("the backup restores %v", periods)
	}
}

// ownName returns the history that a refusal marks as the managers' own.
func (s *site) ownName() (name string) {
	s.t.Helper()
	_, err := s.choose("")
	for line := range strings.Lines(fmt.Sprint(err)) {
		if strings.Contains(line, ownHistory) && errors.Is(err, ErrWhichHistory) {
			return strings.TrimSuffix(strings.Fields(line)[1], ":")
		}
	}
	s.t.Fatalf("a restore that names no history gave %v", err)
	return ""
}

func TestACloneOfAStoreThatIsAllDownIsNotRestoredUnasked(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 2} {
		original := found(t, shards)
		clone := original.clone().ship(3, 9)
		clone.wantFrom("", clone, 90)
		name := original.ownName()
		original.elect().wantFrom(name, original, 30)
		original.wantFrom(clone.name(), clone, 90) // The original may be the one that began on old snapshots.
		original.restore(name).ship(10, 12).wantOwnByName(120)
		if chosen := must.Have(original.choose(original.name()))(t); chosen.Restores(50) || !chosen.Restores(30) {
			t.Errorf("the restored store's past has %v", chosen.Periods())
		}
	}
}

func TestALeaderThatWasInterruptedTakesNoChain(t *testing.T) {
	t.Parallel()
	original := found(t, 2)
	clone := original.clone()
	clone.renew(true)
	clone.noteTenure(1, 30)
	original.wantFrom("", original, 30)
	original.ship(3, 6).wantFrom("", original, 60)

	original.renew(true)
	original.noteTenure(1, 60)
	original.clone().shipOnly(1, 6, 9)
	original.shipOnly(0, 6, 9).wantFrom("", original, 60)
}

// asWrittenByV08 gives each tenure the name of its cluster's note, as v0.8.0 did.
func asWrittenByV08(t *testing.T, sites ...*site) {
	for _, s := range sites {
		for _, path := range must.Have(filepath.Glob(s.location + "/*/needs/tenure-*-" + leadershipName(s.leadership)))(t) {
			must.Pass(t, os.Rename(path, strings.Replace(path, leadershipName(s.leadership), s.name(), 1)))
		}
	}
}

func TestTheTenuresOfAnEarlierReleaseStillTellClustersApart(t *testing.T) {
	t.Parallel()
	original := found(t, 2)
	clone := original.clone().fork(0, 20).ship(3, 9)
	original.shipOnly(0, 3, 8)
	asWrittenByV08(t, original, clone)
	original.wantFrom(original.name(), original, 30)
	clone.wantFrom(clone.name(), clone, 90)
}

func TestABackupIsWholeThroughAnUpgradeOfOneShardAfterAnother(t *testing.T) {
	t.Parallel()
	s := found(t, 2)
	s.shipOnly(1, 3, 8)
	asWrittenByV08(t, s)
	s.elect().shipOnly(0, 3, 9)
	s.shards[1].Joined = true
	s.wantFrom("", s, 80)
}

func TestPruningKeepsTheNotesThatItsInstantsNeed(t *testing.T) {
	t.Parallel()
	s := found(t, 2)
	for entry := uint64(3); entry < 12; entry += 3 {
		for _, p := range s.shards {
			at := kv.Instant(10*entry + 1)
			must.Pass(t, s.NoteNeed(t.Context(), p.Chain, 0, "11"))
			must.Pass(t, s.NoteAgreement(t.Context(), p.Chain, kv.Agreement{At: at, After: at - 1, From: at, Timescales: kv.Timescales(fmt.Sprint("all.", entry))}))
		}
		s.elect().ship(entry, entry+3)
	}
	must.Pass(t, s.Prune(t.Context(), s.catalog(), s.shards[0].Chain, 100))
	catalog := s.catalog()
	if pruned := catalog[0]; len(pruned.agreements) != 2 || len(pruned.tenures) != 3 || !slices.Equal(catalog.Periods(), []kv.Period{{From: 90, To: 120}}) {
		t.Errorf("%v and %v are left, which restore %v", pruned.agreements, pruned.tenures, catalog.Periods())
	}
}

func TestANoteOfALatePlanThatLandsWithAnErrorEndsNoTenure(t *testing.T) {
	t.Parallel()
	s := found(t, 2).ship(3, 6)
	present, chain := s.leadership, s.shards[0].Chain
	s.leadership = numbers.Add(1)
	must.Pass(t, s.leaders[0].Renew(t.Context(), s.Archive, chain, s.plan(), s.repeats))
	late, place := tenureName(chain, 60, leadershipName(s.leadership)), s.place
	must.Pass(t, s.putPacked(t.Context(), late, nil))
	s.place = faulty{directory(s.location), func(string, string) error { return errors.New("the reply was lost") }}
	if s.leaders[0].NoteTenure(t.Context(), s.Archive, chain, 60) == nil {
		t.Fatal("the note did not fail")
	}
	s.place, s.leadership = place, present
	for i := range s.shards {
		must.Pass(t, s.leaders[i].Renew(t.Context(), s.Archive, s.shards[i].Chain, s.plan(), s.repeats))
		s.shipShard(i, 6, 9)
	}
	s.wantFrom("", s, 90)
}

func TestAnEndThatNoLeadershipSawToIsReported(t *testing.T) {
	t.Parallel()
	s := found(t, 2).ship(3, 6)
	must.Pass(t, s.catalog().CheckEnd(0))
	s.shipShard(0, 6, 9)
	s.elect().shipShard(1, 6, 9)
	if err := s.catalog().CheckEnd(0); !errors.Is(err, manage.ErrTwoClusters) {
		t.Errorf("the backup restores %v, and its end gives %v", s.catalog().Periods(), err)
	}
}
