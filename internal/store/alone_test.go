package store_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestAShardThatHasForgottenItsNeighbourServesNothingUntilThatKnows(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	recovered := c.addShard(3, "")
	survivor := c.serving(recovered)
	survivor.stop()
	c.addShard(1, "")
	before := c.useKeys("before")
	own := before.answers[slices.IndexFunc(before.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })]
	c.recoverFrom(survivor, recovered)
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{})) // It has noted its loss.

	brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if record, err := c.store().Get(brief, own); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("a lost record reads as %+v, %v, while the other shard replays", record, err)
	}
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: c.shards}))
	must.Have(before.client.Get(t.Context(), own))(t)
	before.answers = slices.DeleteFunc(before.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })
	before.want(ledger.Unknown, false)
}
