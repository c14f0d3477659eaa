package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A site is one cluster: its managers' history, and the leaders of its shards.
type site struct {
	history
	id, repeats uint64
	leadership  uint64
	logged      manage.BackupHistory
	shards      []kv.BackupProgress
	leaders     []Tenant
}

var numbers atomic.Uint64

// found returns a cluster that has shipped the entries from 1 to 3.
func found(t *testing.T, shards int) *site {
	s := &site{history: inDirectory(t), id: 101, leadership: numbers.Add(1), shards: make([]kv.BackupProgress, shards), leaders: make([]Tenant, shards)}
	return s.replaceShards().ship(1, 3)
}

// clone returns a cluster with copies of all the disks.
func (s *site) clone() *site {
	return &site{s.history, s.id, 0, numbers.Add(1), s.logged, slices.Clone(s.shards), make([]Tenant, len(s.shards))}
}

// restoredAs returns managers that are restored from a backup of those of s.
func (s *site) restoredAs(id uint64) *site {
	s = s.clone()
	s.id = id
	return s
}

func (s *site) replaceShards() *site {
	for i := range s.shards {
		s.shards[i] = kv.BackupProgress{Chain: chainOf(i, numbers.Add(1)), Joined: true}
	}
	return s
}

// fork has a shard find that its chain went on without it after an instant.
func (s *site) fork(shard int, at kv.Instant) *site {
	p := &s.shards[shard]
	p.Chain, p.Fork = chainOf(shard, numbers.Add(1)), kv.Fork{Chain: p.Chain, Instant: at, Generation: 1}
	return s
}

func (s *site) choose(name string) (Chosen, error) {
	own := func(context.Context) (manage.BackupHistory, error) { return s.logged, nil }
	return s.Choose(s.t.Context(), Choice{Name: name, Own: own, Cluster: s.id})
}

func (s *site) restore(name string) *site {
	s.t.Helper()
	chosen := must.Have(s.choose(name))(s.t)
	s.logged = s.logged.Restored(manage.RestoreOrder{History: chosen.History, Rival: chosen.Rival})
	return s.replaceShards()
}

func (s *site) plan() manage.BackupPlan {
	return manage.BackupPlan{History: &s.logged, Leadership: s.leadership}
}

func (s *site) renew(managersRun bool) {
	topology := manage.Topology{Map: new(kv.Map)}
	for i, p := range s.shards {
		must.Pass(s.t, s.leaders[i].Enter(s.t.Context(), s.Archive, p.Chain))
		p.Company = s.leaders[i].Company()
		topology.Map.Shards = append(topology.Map.Shards, []string{"server"})
		topology.Shards = append(topology.Shards, kv.Inspection{Settings: kv.Settings{Map: topology.Map}, Backup: p})
	}
	for range outlivedAfter + 3 {
		if managersRun {
			s.logged, _ = s.logged.Under(s.leadership)
			s.logged = s.logged.Follow(&topology, 0, s.id, numbers.Add(1))
			s.repeats++
		}
		for i, p := range s.shards {
			if p.Joined {
				must.Pass(s.t, s.leaders[i].Renew(s.t.Context(), s.Archive, p.Chain, s.plan(), s.repeats))
			}
		}
	}
}

// ship adds a base and the entries after it to each chain.
func (s *site) ship(base, last uint64) *site {
	s.renew(true)
	for i := range s.shards {
		s.shipShard(i, base, last)
	}
	return s
}

func (s *site) shipShard(shard int, base, last uint64) {
	chain := s.shards[shard].Chain
	for entry := base; entry < last; entry++ {
		end := must.Have(s.LogFrom(s.t.Context(), chain, 0))(s.t).End()
		if end.Last <= entry {
			s.noteTenure(shard, end.Instant)
		}
		s.log(chain, entry, entry+1, Serving)
	}
	s.base(chain, base)
}

func (s *site) noteTenure(shard int, after kv.Instant) {
	must.Pass(s.t, s.leaders[shard].NoteTenure(s.t.Context(), s.Archive, s.shards[shard].Chain, after))
}

func (s *site) name() string { return NameOf(s.logged) }

// wantFrom requires a restore by s to take every shard from the chains of want, at the latest instant.
func (s *site) wantFrom(name string, want *site, latest kv.Instant) {
	s.t.Helper()
	chosen := must.Have(s.choose(name))(s.t)
	for i, p := range want.shards {
		if got := chosen.At(latest)[i]; chosen.Latest() != latest || got.Name != p.Chain {
			s.t.Errorf("the restore has %v, and not %s up to %d", chosen.Windows(), p.Chain, latest)
		}
	}
}

func (s *site) wantRefused() {
	s.t.Helper()
	if _, err := s.choose(""); !errors.Is(err, ErrWhichHistory) {
		s.t.Errorf("a restore that names no history gave %v", err)
	}
}

// wantOwnByName requires a restore by s to ask which history it should read, and then to give that of s.
func (s *site) wantOwnByName(latest kv.Instant) {
	s.t.Helper()
	s.wantRefused()
	s.wantFrom(s.name(), s, latest)
}

func wantContested(want bool, sites ...*site) {
	for _, s := range sites {
		s.t.Helper()
		s.renew(true)
		_, err := s.Catalog(s.t.Context(), EveryShard)
		if leader := &s.leaders[0]; leader.Contested() != want || leader.MayPrune() == want || errors.Is(err, ErrWhichHistory) != want {
			s.t.Errorf("contested: %v; may prune: %v; listing gave %v", leader.Contested(), leader.MayPrune(), err)
		}
	}
}

func TestAClusterThatOutlivesItsRehearsalRestoresItsOwnHistory(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	rehearsal := original.restoredAs(102).restore("").ship(4, 6)
	original.log(original.shards[0].Chain, 3, 9, Serving)
	wantContested(true, original, rehearsal)
	original.wantOwnByName(90)
	rehearsal.wantOwnByName(60)
	original.restoredAs(103).wantRefused()
	if must.Have(original.choose(original.name()))(t).At(50)[0].Name != original.shards[0].Chain {
		t.Error("an instant at which both shipped gives the copy's records")
	}
}

func TestARehearsalIsNotRestoredUnaskedEvenIfTheWholeClusterIsLost(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	rehearsal := original.restoredAs(102).restore("").ship(4, 6)
	restored := original.restoredAs(103)
	restored.wantRefused()
	restored.wantFrom(rehearsal.name(), rehearsal, 60)
	restored.wantFrom(original.name(), original, 30)
	restored.restore(original.name()).ship(7, 8).wantOwnByName(80)
	if must.Have(restored.choose(restored.name()))(t).Restores(50) {
		t.Error("the restored store's past has the rehearsal's records")
	}
}

func TestManagersThatHaveLostTheirStoreRestoreNoRehearsal(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	original.restoredAs(102).restore("").ship(4, 6)
	original.wantOwnByName(30)
	original.clone().restore(original.name()).ship(7, 8)
	original.wantRefused()
	original.wantFrom(original.name(), original, 30)
}

func TestASnapshotFromBeforeARestoreHidesNothing(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	clone := original.clone()
	original.restore("").ship(4, 7)
	clone.fork(0, 20).ship(5, 9)
	wantContested(true, original, clone)
	original.wantOwnByName(70)
}

func TestASnapshotThatShipsFirstIsNoPartOfTheOriginalsHistory(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	clone := original.clone().ship(3, 5)
	original.fork(0, 30).ship(6, 8)
	clone.ship(7, 9)
	wantContested(true, original, clone)
	original.wantRefused() // It cannot tell itself from a cluster that began on old snapshots.
	original.wantFrom(original.name(), original, 80)
	if chosen := must.Have(original.choose(original.name()))(t); chosen.Restores(50) || !chosen.Restores(30) || !strings.Contains(fmt.Sprint(chosen.Choices), "same as "+original.name()) {
		t.Errorf("the original's history has %v, among %q", chosen.Windows(), chosen.Choices)
	}
}

func TestNoHistoryMixesTheShardsOfTwoClones(t *testing.T) {
	t.Parallel()
	original := found(t, 2)
	clone := original.clone().fork(0, 30).ship(5, 9)
	original.fork(1, 30).ship(4, 8)
	wantContested(true, original, clone)
	original.wantRefused()
	original.wantFrom(original.name(), original, 80)
	original.wantFrom(clone.name(), clone, 90)
}

func TestRestoresOfALostClusterContestNothing(t *testing.T) {
	t.Parallel()
	lost := found(t, 2)
	restored := lost.restoredAs(102)
	lost.restore("").ship(4, 5)
	restored.wantFrom("", lost, 50)
	restored.restore("").ship(6, 7)
	lost.renew(false) // Its shards run on.
	lost.log(lost.shards[0].Chain, 5, 12, Serving)
	lost.log(lost.shards[1].Chain, 5, 12, Serving)
	again := restored.restoredAs(103)
	restored.restore("").ship(8, 9)
	wantContested(false, restored)
	again.wantFrom("", restored, 90)
}

func TestOldManagersOverALivingStoreContestNothing(t *testing.T) {
	t.Parallel()
	original := found(t, 2)
	restored := original.restoredAs(102)
	restored.shards = original.restore("").ship(4, 5).restore("").ship(6, 7).shards
	restored.shards[1].Joined = false
	wantContested(false, restored)
	restored.shards[1].Joined = true
	wantContested(false, restored)
	wantContested(false, restored.replaceShards().ship(8, 9))
}

func TestAStoreThatIsRestoredFromAnotherTargetDoesNotContestItsOwn(t *testing.T) {
	t.Parallel()
	production, staging := found(t, 1), found(t, 1)
	own := staging.history
	staging.history = production.history
	staging.restore("").history = own
	wantContested(false, staging.ship(4, 5))
}

func TestAWrongChoiceOfHistoryCanBeUndone(t *testing.T) {
	t.Parallel()
	original := found(t, 1)
	before, rehearsal := original.clone(), original.restoredAs(102).restore("").ship(4, 6)
	original.restore(rehearsal.name()).ship(7, 8).wantFrom(before.name(), before, 30)
}

func TestNoBaseIsPutBeforeItsChainIsNoted(t *testing.T) {
	t.Parallel()
	s := found(t, 1).replaceShards()
	for _, managersRun := range []bool{false, true} {
		if s.renew(managersRun); s.leaders[0].MayPutBase() != managersRun {
			t.Errorf("the managers know the chain: %v; it may have a base: %v", managersRun, !managersRun)
		}
	}
}

func TestADamagedNoteIsReportedAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	first := s.name()
	s.restore("").ship(4, 6)
	must.Pass(t, os.WriteFile(filepath.Join(s.location, notePrefix+s.name()), nil, 0o600))
	s.wantRefused()
	s.wantFrom(first, s, 60)
}

func TestACopyThatWasMarkedBeforeHistoriesWereNotedStaysOut(t *testing.T) {
	t.Parallel()
	s, copied := found(t, 1), ChainName(kv.Settings{Map: new(kv.Map)}, 1, 102)
	s.base(copied, 4)
	s.log(copied, 4, 6, Serving)
	must.Pass(t, s.putPacked(t.Context(), marksFolder+"2-102-copy", nil))
	s.wantFrom("", s, 30)
}

func TestShardsThatACopyAddsOrRemovesAreNoPartOfTheOriginal(t *testing.T) {
	t.Parallel()
	original := found(t, 2)
	rehearsal := original.restoredAs(102)
	rehearsal.shards, rehearsal.leaders = make([]kv.BackupProgress, 3), make([]Tenant, 3)
	rehearsal.restore("").ship(4, 9)
	must.Pass(t, rehearsal.NoteRemoval(t.Context(), rehearsal.shards[0].Chain, new(kv.Map), 1, 50))
	original.ship(3, 7).log(original.shards[0].Chain, 7, 8, Serving)
	if chosen := must.Have(original.choose(original.name()))(t); chosen.Latest() != 70 || len(chosen.At(70)) != 2 {
		t.Errorf("the original's history ends at %d, and has %v", chosen.Latest(), chosen.Windows())
	}
}

func TestALeaderCanPruneATargetThatTakesNothing(t *testing.T) {
	t.Parallel()
	s, next := found(t, 1), Tenant{Term: 1}
	chain := s.shards[0].Chain
	s.place = faulty{directory(s.location), func(call, _ string) error { return map[string]error{"put": syscall.ENOSPC}[call] }}
	must.Pass(t, next.Enter(t.Context(), s.Archive, chain))
	if err := next.Renew(t.Context(), s.Archive, chain, s.plan(), 0); !errors.Is(err, syscall.ENOSPC) || !next.MayPrune() {
		t.Errorf("the renewal gave %v; it may prune: %v", err, next.MayPrune())
	}
	s.place = directory(s.location)
	if err := next.Renew(t.Context(), s.Archive, chain, s.plan(), 0); !errors.Is(err, ErrEnteredLate) {
		t.Errorf("once there was room, the renewal gave %v", err)
	}
}

func TestManagersThatLearntTheirChainsAnewAreAskedForNoName(t *testing.T) {
	t.Parallel()
	s := found(t, 1).restoredAs(102)
	s.logged = manage.BackupHistory{}
	again := s.ship(3, 4).restoredAs(103)
	again.wantFrom("", s.restore("").ship(5, 6), 60)
}

func TestRestoredManagersLearnALostShardsChainFromOneThatSurvives(t *testing.T) {
	t.Parallel()
	lost := found(t, 2)
	restored := lost.restoredAs(102)
	restored.shards = []kv.BackupProgress{lost.restore("").ship(4, 6).shards[0], {}}
	restored.renew(true)
	restored.wantFrom("", lost, 60)

	restored.shards[1] = kv.BackupProgress{Chain: chainOf(1, numbers.Add(1)), Joined: true} // as after a reset
	wantContested(false, restored.ship(7, 8))
	if chosen := must.Have(restored.choose(""))(t); len(chosen.At(50)) != 2 {
		t.Errorf("after a reset, the history has %v", chosen.Windows())
	}
}

func TestRestoredManagersDoubtTheirHistoryUntilTheyHaveSeenEveryShard(t *testing.T) {
	t.Parallel()
	lost := found(t, 2)
	restored := lost.restoredAs(102)
	lost.shards[0].Joined, lost.shards[1].Chain = false, chainOf(1, numbers.Add(1))
	lost.ship(3, 6)
	restored.shards[1] = kv.BackupProgress{}
	restored.renew(true)
	restored.wantRefused()
	restored.wantFrom(lost.name(), lost, 60)
}
