package store_test

import (
	"context"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestADiskFromBeforeTheFirstReminderNeverServes(t *testing.T) {
	t.Parallel()
	c, snapshot := newCluster(t), t.TempDir()
	servers := c.addShard(1, "")
	servers[0].config.Announce = func(context.Context, *rpc.Server, func() replica.Status) {}
	restartTogether(servers, func(dir string) error { return os.CopyFS(snapshot, os.DirFS(dir)) })
	c.remind(kv.Mark{}, servers...)
	fill(t, c.store(), "first", 1)
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Format: kv.RowFormat}))
	fill(t, c.store(), "lost", 10)
	seen := c.shownMark()

	restartTogether(servers, func(dir string) error {
		must.Pass(t, os.RemoveAll(dir))
		return os.CopyFS(dir, os.DirFS(snapshot))
	})
	c.wantRefusals(c.serving(servers), anyKey)
	c.remind(seen, servers...)
	must.Eventually(t, "the shard has stopped", func() bool { return c.stopped(0) })
}
