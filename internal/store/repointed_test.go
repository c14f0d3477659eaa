package store_test

import (
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestAGenerationBeginsInTheDatabaseToWhichTheAddressNowLeads(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	var target atomic.Value
	target.Store(original.Address)
	c.addRemindedShard(2, original.URL(c.network.proxy(t, clientHost, func() string { return target.Load().(string) })))
	copied, client := copyOf(t, original), c.store()
	overwrite(t, client, anyKey, "lost")
	target.Store(copied.Address)

	c.manager.Reconnect(t.Context(), new(manage.DiscoverTopology(c.shards, c.manager.Inspector(t.Context()))))
	must.Pass(t, original.Await("SELECT count(*) = 0 FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"))
	c.resume(0)
	must.Eventually(t, "a write is confirmed", func() bool { return confirms(t, client, kv.RetryTimeout) })
	original.Crash()
	if got := must.Have(client.Get(t.Context(), anyKey))(t); string(got.Value) != "confirmed" {
		t.Errorf("the copy has %q", got.Value)
	}
}

// The servers' open connections stay with the original, and each new one leads to the old rows.
func TestOldRowsBehindAChangedNameLoseNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	url, target := pointedAt(t, original)
	c.addRemindedShard(2, url)
	copied := copyOf(t, original)
	c.confirmAndFallSilent()
	target.Store(copied)

	must.Pass(t, original.Exec("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"))
	c.wantStopBeforeAbsence(c.store(), anyKey)
	target.Store(original)
	must.Eventually(t, "the servers have returned to the original", func() bool {
		c.manager.Reconnect(t.Context(), new(manage.DiscoverTopology(c.shards, c.manager.Inspector(t.Context()))))
		record, err := c.store().Get(t.Context(), anyKey)
		return err == nil && string(record.Value) == "confirmed"
	})
}
