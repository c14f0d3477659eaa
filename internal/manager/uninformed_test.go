package manager_test

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestRestoredManagersTrustNobodyUntilTheStoreHasToldThem(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		store := c.addRestartableStore()
		restore, revoked, valid := c.backUp(), c.dialer(pki.Deployer), c.dialer(pki.Viewer)
		connect := func(as *rpc.Dialer) error {
			conn, err := as.Dial(t.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: admin.Service})
			if err == nil {
				conn.Close()
			}
			return err
		}
		must(c.Revoke(t.Context(), pki.Named(pki.Deployer, "test")))(t)
		store.stop()
		restore(false)
		time.Sleep(20 * time.Second)
		c.mentions(connect(revoked), "only the credential that restored them")
		c.mentions(errors.New(c.status().Store.Silence), "does not answer")
		store.start()
		c.eventually("other operators are served", func() bool { return connect(valid) == nil })
		c.mentions(connect(revoked), "has been revoked")
	})
}
