package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestReplaysDoNotWaitForAnEmbeddedShardThatHasNoLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	_, unfounded := c.startServers(3, "")
	client := c.client(pki.Node)
	client.SetMap(must.Have(c.shards.Add(unfounded))(t))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	must.Have(client.AwaitSilentLosses(ctx))(t)
}
