package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

// revokedFile returns a credential file that every store server and node knows to be revoked.
func (c cluster) revokedFile(role, subject string) string {
	file := filepath.Join(c.t.TempDir(), "lost.json")
	c.ok("credential", role, file, "--credential", filepath.Join(c.Dir, "manager.json"))
	c.ok("revoke", file)
	for _, m := range append([]*local.Member{c.Machines[0]}, c.Shards[0]...) {
		must.Eventually(c.t, m.Name+" has saved the revocation", func() bool {
			list, _ := os.ReadFile(filepath.Join(m.Dir, "revoked.json")) // It is absent at first.
			return strings.Contains(string(list), `"`+subject+" ")
		})
	}
	return file
}

func TestEmptyManagersRefuseWhatAnyMemberKnowsToBeRevoked(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"a node", "the store"} {
		t.Run(survivor, func(t *testing.T) {
			t.Parallel()
			c := startEmpty(t, local.Options{})
			lost, token := c.revokedFile("admin", "certificate"), c.revokedFile("store", "token")
			alive, dead := c.Machines, c.Shards[0]
			if survivor == "the store" {
				alive, dead = dead, alive
			}
			for _, m := range dead {
				m.Kill()
			}
			c.wipe(c.Managers...)
			dialer := &rpc.Dialer{Credential: must.Have(must.Have(enrol.Load(lost, pki.Admin))(t).Credential())(t)}
			must.Eventually(t, "the empty manager refuses the revoked admin", func() bool {
				conn, err := dialer.Dial(t.Context(), c.Managers[0].Address, rpc.Target{Role: pki.Manager, Service: admin.Service})
				if err == nil {
					conn.Close()
				}
				return errors.Is(err, pki.ErrRevoked)
			})

			for _, m := range alive {
				m.Kill()
			}
			c.ok("bootstrap")
			joiner := c.add(c.NewMember("store", "joiner"), "--credential", token)
			must.Eventually(t, "the revoked token is refused", func() bool { return strings.Contains(logOf(joiner), "has been revoked") })
		})
	}
}

func TestNoMemberFollowsManagersThatARevokedAdminFounded(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"bootstrap", "restore managers managers.zip"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			c := startEmpty(t, local.Options{})
			c.ok("backup", "managers", "managers.zip")
			lost := operator{t, c.dir, c.revokedFile("admin", "certificate")}
			members := append([]*local.Member{c.Machines[0]}, c.Shards[0]...)
			for _, m := range members {
				m.Kill()
			}
			c.wipe(c.Managers...)
			lost.ok(strings.Fields(command)...)
			for _, m := range members {
				must.Pass(t, m.Start())
			}
			for _, m := range members {
				must.Eventually(t, fmt.Sprint(m.Name, " refuses the managers"), func() bool { return strings.Contains(logOf(m), "has been revoked, and founded them") })
			}

			c.wipe(c.Managers...)
			c.ok("restore", "managers", "managers.zip")
			must.Eventually(t, "the members follow a valid admin's managers", func() bool {
				now := c.status()
				return now.machine(c.Machines[0].Name).State == "up" && now.Store.Problem() == ""
			})
		})
	}
}

func TestManagersThatNoMemberHasReachedRefuseARevokedAdmin(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	lost := operator{t, c.dir, c.revokedFile("admin", "certificate")}
	for _, m := range c.Members() {
		m.Kill()
	}
	c.wipe(c.Managers...)
	var wrong error
	if _, _, err := lost.try("bootstrap"); err == nil {
		wrong = errors.New("the revoked admin has founded a cluster")
	}
	knownbug.Expect(t, "restored-managers-accept-revoked-credential", wrong)
}
