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

func TestManagersThatNoMemberHasReachedRefuseARevokedAdmin(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	c.ok("backup", "managers", "managers.zip")
	lost := operator{t, c.dir, c.revokedFile("admin", "certificate")}
	for _, m := range c.Members() {
		m.Kill()
	}
	c.wipe(c.Managers...)
	c.ok("init", "other", "--managers", c.Managers[0].Address)
	for _, command := range [][]string{{"bootstrap"}, {"restore", "managers", "managers.zip"}} {
		contains(t, lost.fails(command...), "--signing-key")
		contains(t, lost.fails(append(command, "--signing-key", "other/manager.json")...), "did not sign")
	}

	// The managers check for themselves, whatever command is used.
	file := must.Have(enrol.Load(lost.credential, pki.Admin))(t)
	for _, key := range []*pki.Authority{nil, must.Get(pki.NewAuthority())} {
		client := &admin.Client{Dialer: &rpc.Dialer{Credential: must.Get(file.Credential())}, Managers: file.Managers, SigningKey: key}
		defer client.Close()
		contains(t, fmt.Sprint(client.Bootstrap(t.Context())), "takes their signing key")
		contains(t, fmt.Sprint(client.Restore(t.Context(), filepath.Join(c.dir, "managers.zip"), false)), "takes their signing key")
	}
	contains(t, c.ok("restore", "managers", "managers.zip"), "the managers are restored")
}
