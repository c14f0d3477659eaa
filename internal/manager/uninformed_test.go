package manager_test

import (
	"errors"
	"os"
	"path/filepath"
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

func TestRestoredManagersThatDoNotLeadTrustNobodyEither(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 0, shortLease)
		store := c.addRestartableStore()
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		c.ok(c.Backup(t.Context(), file))
		c.ok(file.Close())
		store.stop()
		for _, address := range c.addresses {
			c.stops[address]()
			delete(c.dirs, address)
		}
		c.startManagers(c.addresses...)
		c.ok(c.Restore(t.Context(), file.Name(), false))
		connect := func(address string) error {
			conn, err := c.dialer(pki.Admin).Dial(t.Context(), address, rpc.Target{Role: pki.Manager, Service: admin.Service})
			if err == nil {
				conn.Close()
			}
			return err
		}
		for _, address := range c.addresses {
			c.mentions(connect(address), "only the credential that restored them")
		}
		store.start()
		for _, address := range c.addresses {
			c.eventually("other operators are served", func() bool { return connect(address) == nil })
		}
	})
}
