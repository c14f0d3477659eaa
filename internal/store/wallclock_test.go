package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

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
		w.ask(t.Context(), servers, read)
		if got := w.now(t.Context(), nil, kv.Settings{}); time.Since(got.Time()).Abs() > time.Hour {
			t.Errorf("%v agree on %v", servers, got)
		}
	}
	var w wallClock
	if w.ask(t.Context(), []string{"ahead", "down", "down"}, read) || w.now(t.Context(), nil, kv.Settings{}) != 0 {
		t.Error("a minority set the clock")
	}
}
