package manager_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// connectAs returns why the first manager turns an operator away.
func (c *cluster) connectAs(operator *rpc.Dialer) error {
	conn, err := operator.Dial(c.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: admin.Service})
	if err == nil {
		conn.Close()
	}
	return err
}

func TestManagersThatNobodyCanInformRefuseEveryEarlierOperator(t *testing.T) {
	for _, how := range []string{"restored", "restored with no shards", "founded again"} {
		t.Run(how, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 0, shortLease)
				store, stop := c.addStore()
				restore, lost := c.backUp(), c.dialer(pki.Admin)
				must(c.Revoke(t.Context(), pki.Numbered(lost.Credential.Identity().Serial)))(t)
				time.Sleep(time.Second) // A certificate is dated to the second.
				stop()
				if how == "founded again" {
					c.emptyManager()
					c.ok(c.BootstrapAgain(t.Context()))
				} else {
					restore(how == "restored with no shards")
				}
				c.startStore(store)
				c.status()
				fresh := c.dialer(pki.Admin)
				c.eventually("a new credential works", func() bool { return c.connectAs(fresh) == nil })
				c.mentions(c.connectAs(lost), "from before the cluster was restored")

				c.startManager(c.stopLeader())
				c.status() // The restorer is spared.
				c.mentions(c.connectAs(lost), "from before the cluster was restored")
			})
		})
	}
}

func TestManagersThatANodeInformsKeepTheirOperators(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		restore, viewer := c.backUp(), c.dialer(pki.Viewer)
		time.Sleep(time.Second)
		restore(false)
		c.status()
		c.eventually("the viewer is served", func() bool { return c.connectAs(viewer) == nil })
	})
}
