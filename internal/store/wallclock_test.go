package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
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
	return w.datingAt(monotonicMicros()) >= kv.InstantOf(sent)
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
		t.Errorf("commits are dated %v, and records expire by %v", w.datingAt(monotonicMicros()), w.read())
	}
}
