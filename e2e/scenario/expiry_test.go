//go:build scenarios

package scenario

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestABuildThatARollbackBroughtBackNeedsNoConsentToKeepItsRecords(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease})
	must.Pass(t, r.deploy(r.binary("expiring"), "--expire", "contacts"))
	must.Pass(t, r.deploy(r.binary("both")))
	kept := r.writeContacts(10)
	r.ok("rollback")
	must.Pass(t, r.deploy(r.binary("expiring"), "--again"))
	if tables := r.ok("tables"); strings.Contains(tables, "deleted 2s after") || kept() != 10 {
		t.Errorf("%d records are left, and the tables are\n%s", kept(), tables)
	}
	must.Pass(t, r.deploy(r.binary("expiring"), "--expire", "contacts"))
	must.Eventually(t, "the records are gone", func() bool { return kept() == 0 })
}

func TestARestoreUndoesAMistakenExpiry(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease})
	kept := r.writeContacts(10)
	r.backUp("store", "store")
	must.Pass(t, r.deploy(r.binary("expiring"), "--expire", "contacts"))
	must.Eventually(t, "the records are gone", func() bool { return kept() == 0 })
	r.Machines[0].Kill()
	r.ok("shard", "forget", "--accept-data-loss")
	r.ok("shard", "add", addressesOf(r.newShard("other")))
	must.Pass(t, r.restore("store", "store"))
	r.start(r.Machines...)
	r.awaitService()
	must.Pass(t, r.deploy(r.binary("expiring"), "--again"))
	if tables := r.ok("tables"); strings.Contains(tables, "deleted 2s after") || kept() != 10 {
		t.Errorf("%d records are left, and the tables are\n%s", kept(), tables)
	}
}
