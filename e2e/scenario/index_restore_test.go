//go:build scenarios

package scenario

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// archivedNow returns the present instant, once the continuous backup has it.
func (r *rig) archivedNow(target string) (at string) {
	must.Eventually(r.t, "the backup is whole", func() bool { return !r.status().Store.Backup.Copying })
	at = time.Now().Format(time.RFC3339Nano)
	must.Eventually(r.t, "the backup has the present", func() bool {
		return exec.Command(r.binary("placewell"), "backup", "verify", target, "--at", at).Run() == nil
	})
	return at
}

func (r *rig) wantIndexed(records int, after string) {
	if got := r.auditIndex(after); got != fmt.Sprint(records) {
		r.t.Errorf("after %s there are %s records, want %d", after, got, records)
	}
}

func TestAnIndexIsRightOrRefusesAfterEachKindOfRestore(t *testing.T) {
	t.Parallel()
	r := newEmptyRig(t, local.Options{Machines: 1, Shards: 1, Lease: shortLease})
	must.Pass(t, r.deploy(r.binary("indexed")))
	r.seedOrders(2000)
	target := r.file("archive")
	must.Pass(t, os.Mkdir(target, 0o700))
	r.ok("backup", "start", target)
	r.backUp("managers", "managers")
	must.Pass(t, r.deploy(r.binary("unindexed"), "--judge-for", "0"))
	r.seedOrders(4000)
	at := r.archivedNow(target)

	// The backup of the managers takes the index for complete, and that of the store lacks its entries.
	r.restoreManagers("managers")
	r.wantIndexed(4000, "a restore of the managers")
	r.ok("restore", "store", target, "--at", at, "--replace")
	r.wantIndexed(4000, "a restore to an instant")
	r.ok("restore", "table", "orders", target, "--at", at, "--as", "copied")
	must.Pass(t, r.deploy(r.binary("copied"), "--judge-for", "0"))
	r.wantIndexed(4000, "a restore of the table")
}

func TestAnIndexIsRightOrRefusesWhenARollbackAdoptsTheStandby(t *testing.T) {
	t.Parallel()
	r := newEmptyRig(t, local.Options{Machines: 2, Lease: shortLease})
	must.Pass(t, r.deploy(r.binary("warm-indexed")))
	var listed atomic.Int64
	stop := r.keepOrdering(&listed)
	deployAndUndo := func(build string) {
		must.Pass(t, r.deploy(r.binary(build), "--judge-for", "0"))
		must.Eventually(t, "there is a standby", func() bool { return r.status().Standby != 0 })
		standby := r.standbys()
		r.ok("rollback")
		if len(standby) == 0 || !slices.Contains(r.pids("worker"), standby[0]) {
			t.Errorf("the rollback did not adopt the processes %v", standby)
		}
	}
	deployAndUndo("warm-unindexed")
	enough := listed.Load() + 60
	must.Eventually(t, "the index is read again", func() bool { return listed.Load() >= enough })
	must.Pass(t, r.deploy(r.binary("warm-unindexed"), "--judge-for", "0"))
	deployAndUndo("warm-indexed")
	must.Pass(t, r.deploy(r.binary("warm-indexed"), "--judge-for", "0"))
	deployAndUndo("indexed")
	stop()
	r.auditIndex("its addition was undone, and made again")
}

func TestAnIndexKeepsHotRecordsThatMoveAndExpire(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			o := local.Options{Machines: 2, Shards: 1, Lease: shortLease}
			if engine == "postgres" {
				server := postgres(t)
				o.Postgres, o.PostgresNoFailover = []string{server.URL(server.Address)}, true
			}
			r := newEmptyRig(t, o)
			must.Pass(t, r.deploy(r.binary("indexed")))
			r.awaitService()
			r.moveHotOrders()
			r.wantIndexed(2, "contention")
			must.Pass(t, r.deploy(r.binary("lapsing"), "--judge-for", "0", "--expire", "orders"))
			r.seedOrders(2000)
			must.Eventually(t, "every record has expired", func() bool { return r.send("/do/audit/all").body == "0" })
			must.Eventually(t, "the index is empty", func() bool { return r.send("/do/list/all?customer=0").body == "[]" })
		})
	}
}

// moveHotOrders has clients of every gateway move two orders between three customers.
func (r *rig) moveHotOrders() {
	var at atomic.Int64
	var clients sync.WaitGroup
	for client := range 16 {
		route := r.Gateways()[client%len(r.Machines)] + []string{"/do/place/hot", "/do/place/hot", "/do/transact/hot"}[client%3]
		clients.Go(func() {
			for range 20 {
				n := at.Add(1)
				send(fmt.Sprint(route, n%2, "?customer=", n%3, "&at=", n))
			}
		})
	}
	clients.Wait()
}
