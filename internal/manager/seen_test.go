package manager_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
)

// as returns a client whose credential has a role and a name.
func (c *cluster) as(role pki.Role, name string) *admin.Client {
	dialer := c.dialer(role)
	dialer.Credential = must(c.authority.Issue(role, name))(c.T)
	client := &admin.Client{Dialer: dialer, Managers: c.addresses}
	c.Cleanup(client.Close)
	return client
}

func TestALaterLeaderTellsAMisspeltNameFromOneThatWasUsed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		must(c.as(pki.Viewer, "ann").History(t.Context()))(t)
		time.Sleep(5 * time.Second) // simulated, and longer than the leader takes to log a name
		c.startManager(c.stopLeader())
		used := []pki.Subject{pki.Named(pki.Viewer, "ann"), pki.Named(pki.Node, "n0"), pki.Numbered("1"), pki.TokenSubject("t")}
		unused := []pki.Subject{pki.Named(pki.Viewer, "anne"), pki.Named(pki.Admin, "ann")}
		c.equal(must(c.Revoke(t.Context(), append(used, unused...)...))(t).Unseen, unused)
	})
}

func TestHistoryNamesTheCredentialWhoeverItClaimsToActFor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		d := build(1, "")
		d.By = "alice@finance"
		must(c.as(pki.Admin, "ci").Deploy(t.Context(), c.binary("b1"), d, nil))(t)
		c.equal(must(c.History(t.Context()))(t)[0].Author(), "ci for alice@finance")
	})
}
