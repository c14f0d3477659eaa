package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAClientUsesNoServerThatAGenerationHasSuperseded(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	only := c.addShard(1, "")[0]
	restartTogether([]*server{only}, copyDisk)
	twin := &server{t: t, config: only.config, stopReminders: func() {}}
	twin.config.Dir += ".old"
	twin.start()
	t.Cleanup(func() { twin.stop() })
	near := c.client(pki.Process)
	c.detours = map[string]string{only.config.Address: twin.backend.Load().(string)}
	connected := c.client(pki.Process)
	overwrite(t, connected, anyKey, "given up")
	overwrite(t, near, anyKey, "kept")

	must.Pass(t, c.beginGeneration(t.Context()))
	later := c.client(pki.Process)
	for _, client := range []*kv.Client{near.Client, connected.Client, later.Client} {
		client.SetGenerations(kv.Generations{c.shards.ID(0): 1})
	}
	overwrite(t, near, anyKey, "confirmed")
	for name, client := range map[string]kv.Store{"was connected": connected, "came later": later} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if record, err := client.Get(ctx, anyKey); err == nil {
			t.Errorf("a client that %s read %q from the superseded server", name, record.Value)
		}
	}

	// The managers may withdraw what they required of a shard that had stopped, if its later disks return.
	connected.SetGenerations(nil)
	must.Eventually(t, "the client uses the server again", func() bool { return confirms(t, connected, kv.RetryTimeout) })
}
