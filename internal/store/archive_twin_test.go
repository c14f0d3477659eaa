package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/archive"
	"github.com/placewell/placewell/internal/store/restore"
	"github.com/placewell/placewell/internal/transport/pki"
)

func newTwins(t *testing.T) (c, twin *cluster) {
	c, twin = newCluster(t), newCluster(t)
	twin.authority = c.authority
	twin.manager = twin.client(pki.Manager)
	return c, twin
}

func TestATwinOfTheStoreLeavesTheBackupToTheOriginal(t *testing.T) {
	t.Parallel()
	c, twin := newTwins(t)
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

func TestAStrayShardSpoilsNoBackupThatLacksNotes(t *testing.T) {
	t.Parallel()
	c, next := newTwins(t)
	lost := c.addShard(1, "")[0]
	c.addShard(3, "")
	a := c.startBackup(c.backupDirectory())
	(&rounds{t: t, client: c.client(pki.Process)}).run(1)
	a.awaitShipped()
	lost.stop()
	next.addShard(1, "")
	must.Pass(t, a.restoreInto(t.Context(), next, restore.Store{AcceptLoss: true}))
	restored, r := &archived{next, a.plan, a.archive}, &rounds{t: t, client: next.client(pki.Process)}
	r.run(3)
	at := restored.awaitShipped()
	must.Eventually(t, "the stray shard has shipped that instant", func() bool { return a.progress(1).Instant >= at })
	// v0.7.0 wrote none of these.
	for _, notes := range must.Have(filepath.Glob(a.plan.Target.Location + "/*/needs"))(t) {
		must.Pass(t, os.RemoveAll(notes))
	}
	r.wantAsOf(a.tablesAt(at, "rounds"), at)
}
