package store_test

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/archive"
	"github.com/placewell/placewell/internal/store/restore"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestATwinOfTheStoreLeavesTheBackupToTheOriginal(t *testing.T) {
	t.Parallel()
	c, twin := newCluster(t), newCluster(t)
	twin.authority = c.authority
	twin.manager = twin.client(pki.Manager)
	c.addShard(1, "")[0].config.Credential.SetMembership(pki.Visitor(101))
	twin.addShard(1, "")[0].config.Credential.SetMembership(pki.Visitor(102))
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	a.awaitShipped()
	must.Pass(t, a.restoreInto(t.Context(), twin, restore.Store{AcceptLoss: true}))
	rehearsal := &archived{twin, a.plan, a.archive}
	rehearsal.awaitShipped()
	r.run(3)
	rehearsal.awaitShipped()
	must.Eventually(t, "the twin has given the target up", func() bool {
		return a.progress(0).Problem == "" && strings.Contains(rehearsal.progress(0).Problem, archive.ErrSharedTarget.Error())
	})
	a.awaitShipped()
	r.wantAsOf(a.tablesAt(r.committed[3], "rounds"), r.committed[3])
}
