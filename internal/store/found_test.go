package store_test

import (
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAShardIsAddedThoughTheAnswerToItsFoundingIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, servers := c.startServers(1, "")
	var connected, loseReply atomic.Bool
	c.detours = map[string]string{servers[0]: proxy(t, clientHost, func() string { return servers[0] }, func(string) filter {
		later := connected.Swap(true)
		return func(_ []byte, isReply bool) bool { return later || !isReply || !loseReply.Swap(false) }
	})}
	manager := c.client(pki.Manager)
	must.Have(manager.Usage(t.Context(), servers[0]))(t) // The founding will use this connection.

	loseReply.Store(true)
	must.Pass(t, manager.Install(t.Context(), must.Have(c.shards.Add(servers))(t)))
	if loseReply.Load() {
		t.Error("no answer was lost")
	}
}
