package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func firstOf(shards ...[]string) kv.Settings {
	return kv.Settings{Map: &kv.Map{Shards: shards}, Format: kv.RowFormat}
}

func TestOneWrongClockIsOutvoted(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	read := func(_ context.Context, server string) (kv.Instant, error) {
		if server == "down" {
			return 0, errors.New("down")
		}
		return kv.InstantOf(time.Now().Add(map[string]time.Duration{"ahead": year, "behind": -year}[server])), nil
	}
	for _, servers := range [][]string{{"ahead", "a", "b"}, {"behind", "a", "b"}, {"ahead", "a", "down"}} {
		var w wallClock
		<-w.ask(t.Context(), read, firstOf(servers), true)
		if got := w.read(); time.Since(got.Time()).Abs() > time.Hour {
			t.Errorf("%v agree on %v", servers, got)
		}
	}
	var w wallClock
	<-w.ask(t.Context(), read, firstOf([]string{"ahead", "down", "down"}), true)
	if w.read() != 0 {
		t.Error("a minority set the clock")
	}
}

// clocks reads those of servers that are named by how far they are ahead. Each answer takes a while to come back.
func clocks(_ context.Context, server string) (kv.Instant, error) {
	ahead, err := time.ParseDuration(server)
	defer time.Sleep(20 * time.Millisecond)
	return kv.InstantOf(time.Now().Add(ahead)), err
}

// dates reports whether a shard that is backed up dates its next commit no earlier than a clock which is some way ahead.
func (w *wallClock) dates(t *testing.T, settings kv.Settings, ahead time.Duration) bool {
	const rounding = 5 * time.Microsecond
	sent := time.Now().Add(ahead - rounding)
	w.keep(t.Context(), clocks, settings, func() bool { return true })
	return instantAt(w.dating.Load()) >= kv.InstantOf(sent)
}

func TestNoCommitIsDatedBeforeItsRequest(t *testing.T) {
	t.Parallel()
	for _, shards := range [][][]string{{{"0s", "0m", "0h"}}, {{"0s", "0m", "down"}}, {{"0s"}, {"down"}}} {
		if !new(wallClock).dates(t, firstOf(shards...), 0) {
			t.Errorf("with the servers %v, the first commit is dated too early", shards)
		}
	}
}

func TestShardsDateCommitsByTheClockThatIsFurthestAhead(t *testing.T) {
	t.Parallel()
	w, settings := new(wallClock), firstOf([]string{"0s", "0m", "0h"}, []string{"1h", "60m", "9000h"})
	must.Eventually(t, "the other shard's clock is followed", func() bool { return w.dates(t, settings, 59*time.Minute) })
	if w.dates(t, settings, 2*time.Hour) || time.Until(w.read().Time()) > time.Minute {
		t.Errorf("commits are dated %v, and records expire by %v", instantAt(w.dating.Load()), w.read())
	}
}

func TestAShardThatIsCutOffFromAFasterClockHasItFromTheManagers(t *testing.T) {
	t.Parallel()
	for other, want := range map[string]bool{"cut off": true, "0s": false} {
		synctest.Test(t, func(t *testing.T) {
			w := new(wallClock)
			w.relay(map[int]kv.Instant{1: kv.InstantOf(time.Now().Add(time.Hour)), 2: kv.InstantOf(time.Now().Add(time.Hour))})
			if w.dates(t, firstOf([]string{"0s", "0m", "0h"}, []string{other, other, other}), 59*time.Minute) != want {
				t.Errorf("the other shard's clocks are %q, and a commit is dated %v", other, instantAt(w.dating.Load()))
			}
			time.Sleep(time.Second) // The simulated answers that are left come in.
		})
	}
}

// Here the managers do not reach the slow shard either.
func TestShardsThatAreCutApartOrderTheirCommits(t *testing.T) {
	t.Parallel()
	fast, slow := new(wallClock), new(wallClock)
	fast.dates(t, firstOf([]string{"1h", "60m", "3600s"}), 0)
	earlier := instantAt(fast.dating.Load())
	slow.dates(t, firstOf([]string{"0s", "0m", "0h"}, []string{"cut", "off", "too"}), 0)
	var wrong error
	if later := instantAt(slow.dating.Load()); later < earlier {
		wrong = fmt.Errorf("a commit is dated %v, before an earlier one of %v", later, earlier)
	}
	knownbug.Expect(t, "restore-reorders-requests", wrong)
}

func TestCommitsKeepTheirOrderWhenAShardsClocksAreSetForward(t *testing.T) {
	t.Parallel()
	synctest.Test(t, setOneShardsClocksForward)
}

func setOneShardsClocksForward(t *testing.T) {
	var ahead atomic.Int64
	read := func(_ context.Context, server string) (kv.Instant, error) {
		return kv.InstantOf(time.Now().Add(time.Duration(ahead.Load() * int64(strings.Count(server, "set"))))), nil
	}
	shards := &kv.Map{Shards: [][]string{{"set1", "set2", "set3"}, {"a", "b", "c"}}}
	var leaders [2]wallClock
	commit := func(shard int) kv.Instant {
		w := &leaders[shard]
		w.keep(t.Context(), read, kv.Settings{Map: shards, Index: shard, Format: kv.RowFormat}, func() bool { return true })
		return w.settled(t.Context())
	}
	for shard := range leaders {
		must.Eventually(t, "the leader has read both shards' clocks", func() bool {
			commit(shard)
			leaders[shard].mu.Lock()
			defer leaders[shard].mu.Unlock()
			return len(leaders[shard].offsets) == 2
		})
	}
	ahead.Store(int64(time.Hour))
	var earlier kv.Instant
	must.Eventually(t, "the first shard goes by its clocks", func() bool {
		leaders[0].asked = 0 // as when it sees that its host's clock was set
		earlier = commit(0)
		return time.Until(earlier.Time()) > time.Minute
	})
	if later := commit(1); later.Time().Before(earlier.Time().Add(-time.Minute)) {
		t.Errorf("a commit is dated %v, before an earlier one of %v", later, earlier)
	}
}
