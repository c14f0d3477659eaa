package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A pausedWriter is held up once, between reading its lease and sending, until that lease would have ended.
type pausedWriter struct{ renewed, paused bool }

func (w *pausedWriter) Lapsed() bool { return w.paused && !w.renewed }

func (w *pausedWriter) Left() time.Duration {
	if w.paused {
		return time.Hour
	}
	const left = 20 * time.Millisecond
	w.paused = true
	time.Sleep(left)
	return left
}

func TestAWriteThatLandsAfterItsExclusiveLeaseIsNotApplied(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	store, key := c.store(), kv.Key{Space: "s", Name: "k"}
	for _, renewed := range []bool{false, true} {
		_, _, err := store.Swap(t.Context(), kv.Write{Key: key, Always: true, Lease: &pausedWriter{renewed: renewed}})
		if landed := must.Have(store.Get(t.Context(), key))(t).Revision != 0; landed != renewed || errors.Is(err, outcome.ErrRefused) == renewed {
			t.Errorf("with its lease renewed: %v, the write has landed: %v, and gave %v", renewed, landed, err)
		}
	}
}
