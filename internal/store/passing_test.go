package store_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
)

// The first shard is as a backup from before the others has it, and those have been reset.
func TestAGiverThatIsSeveralMovesBehindLosesNoRecord(t *testing.T) {
	t.Parallel()
	const records, shards = 200, 4
	c := newCluster(t)
	c.addShard(1, "")
	fill(t, c.store(), "s", records)
	for range shards - 1 {
		_, addresses := c.startServers(1, "")
		c.shards = must.Have(c.shards.Add(addresses))(t).Settled()
	}
	c.manager.SetMap(c.shards)
	for i := 1; i < shards; i++ {
		must.Pass(t, c.manager.Hold(t.Context(), i))
		must.Pass(t, c.manager.Claim(t.Context(), i, kv.Span{To: kv.Slots}))
	}
	must.Eventually(t, "the giver has repeated its moves", func() bool {
		_ = c.manager.Configure(t.Context(), kv.Settings{Map: c.shards}) // It refuses until each move has ended.
		has := c.manager.Inspect(t.Context(), c.shards.Shards[0]).Settings
		return has.Settled && len(has.Map.Shards) == shards
	})
	for i := range shards {
		if !must.Have(c.manager.Settings(t.Context(), i))(t).Settled {
			t.Fatalf("shard %d waits for slots that the giver has discarded", i)
		}
	}
	if got := len(contents(t, c.store(), "s")); got != records {
		t.Fatalf("%d of %d records are left", got, records)
	}
}

// The new shard hears of the loss before the move, and the givers after it.
func TestAMoveCarriesNoAnswerPastALoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	_, addresses := c.startServers(1, "")
	next, loss := must.Have(c.shards.Add(addresses))(t), kv.Loss{Shard: 0, ID: 7}
	c.manager.SetMap(next)
	must.Pass(t, c.manager.SetUpNewest(t.Context(), next))
	must.Pass(t, c.manager.ReportLoss(t.Context(), 2, loss))
	keys := c.useKeys("keys")
	must.Pass(t, c.manager.Install(t.Context(), next))
	must.Have(c.manager.ReportLossToAll(t.Context(), loss))(t)
	keys.want(ledger.Unknown, false)
}
