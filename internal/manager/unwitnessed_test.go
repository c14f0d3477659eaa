package manager_test

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/knownbug"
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

// loseManagersAndStore returns once managers that nobody could inform have taken the place of the lost ones.
func (c *cluster) loseManagersAndStore(how string, meanwhile func()) {
	store, stop := c.addStore()
	restore := c.backUp()
	meanwhile()
	time.Sleep(time.Second) // A certificate is dated to the second.
	stop()
	if how == "founded again" {
		c.emptyManager()
		c.ok(c.BootstrapAgain(c.Context()))
	} else {
		restore(how == "restored with no shards")
	}
	c.startStore(store)
	c.status()
	fresh := c.dialer(pki.Admin)
	c.eventually("a new credential works", func() bool { return c.connectAs(fresh) == nil })
}

// With no continuous backup, the managers see just what they see in TestManagersThatNobodyCanInformKeepTheirOperators.
func TestARestoreRefusesAnOperatorWhoseRevocationWasNeverBackedUp(t *testing.T) {
	for _, how := range []string{"restored", "restored with no shards", "founded again"} {
		t.Run(how, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 0, shortLease)
				lost := c.dialer(pki.Admin)
				c.loseManagersAndStore(how, func() {
					must(c.Revoke(t.Context(), pki.Numbered(lost.Credential.Identity().Serial)))(t)
					c.mentions(c.connectAs(lost), "has been revoked")
				})
				var wrong error
				if c.connectAs(lost) == nil {
					wrong = errors.New("the revoked admin is served")
				}
				knownbug.Expect(t, "restore-revives-revoked-credential", wrong)
			})
		})
	}
}

func TestManagersThatNobodyCanInformKeepTheirOperators(t *testing.T) {
	for _, how := range []string{"restored", "founded again"} {
		t.Run(how, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 0, shortLease)
				viewer := c.dialer(pki.Viewer)
				c.loseManagersAndStore(how, func() {})
				c.ok(c.connectAs(viewer))
			})
		})
	}
}

// A server that is moved from a rehearsal brings its list of revocations to the real cluster, which has the same signing key.
func TestARehearsalRevokesNobody(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		operators := []*rpc.Dialer{c.dialer(pki.Admin), c.dialer(pki.Deployer), c.dialer(pki.Viewer)}
		c.loseManagersAndStore("restored with no shards", func() {})
		server := c.storeConfig(c.TempDir(), c.freeAddress())
		c.runStore(server)
		c.ok(c.AddShard(t.Context(), []string{server.Address}))

		// The list is sent whole, so this entry shows that the server has all of it.
		last := pki.Numbered(c.dialer(pki.Viewer).Credential.Identity().Serial)
		must(c.Revoke(t.Context(), last))(t)
		c.eventually("the server has the list", func() bool { return server.Credential.Revocations().Count(last) > 0 })
		if list := server.Credential.Revocations().Counts; len(list) != 1 {
			t.Errorf("the server's list is %v, want only %q", list, last)
		}
		for _, operator := range operators {
			c.ok(server.Credential.Revocations().Check(operator.Credential.Identity()))
			c.ok(c.connectAs(operator))
		}
	})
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
