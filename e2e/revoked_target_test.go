package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/trial/local"
)

// backUpAll starts a continuous backup, and then backs up the managers.
func (c cluster) backUpAll() (target string) {
	target = c.t.TempDir()
	c.ok("backup", "start", target)
	c.ok("backup", "managers", "managers.zip")
	return target
}

// awaitRevocations returns once the target has so many, as has a server of its store.
func (c cluster) awaitRevocations(target string, server *local.Member, count int) {
	must.Eventually(c.t, "the target has the revocations", func() bool {
		var list pki.Revocations
		saved, _ := os.ReadFile(filepath.Join(server.Dir, "revoked.json")) // It is absent at first.
		if json.Unmarshal(saved, &list) != nil || len(list.Proofs) != count {
			return false
		}
		_, err := os.Stat(fmt.Sprintf("%s/revoked/%x", target, sha256.Sum256(must.Get(json.Marshal(list)))))
		return err == nil
	})
}

func (c cluster) newCredential(role, name string) string {
	file := filepath.Join(c.t.TempDir(), name+".json")
	c.ok("credential", role, file, "--credential", filepath.Join(c.Dir, "manager.json"))
	return file
}

func (c cluster) awaitServed(credential string) {
	must.Eventually(c.t, credential+" is served", func() bool { _, _, err := c.try("history", "--credential", credential); return err == nil })
}

func TestARestoreOfEverythingRefusesAnOperatorWhoWasRevokedSinceTheBackup(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	target, kept := c.backUpAll(), c.newCredential("viewer", "kept")
	lost := c.revokedFile("admin", "certificate")
	c.awaitRevocations(target, c.Shards[0][0], 1)
	c.loseEverything()

	contains(t, c.fails("restore", "managers", "managers.zip", "--forget-shards", "--credential", lost, "--signing-key", filepath.Join(c.Dir, "manager.json")),
		"has been revoked", "make another")
	c.ok("restore", "managers", "managers.zip", "--forget-shards")
	c.awaitServed(kept)
	contains(t, c.fails("history", "--credential", lost), "has been revoked")
}

func TestARestoreOfEverythingRefusesATokenThatWasRevokedSinceTheBackup(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	target := c.backUpAll()
	token := c.revokedFile("store", "token")
	c.awaitRevocations(target, c.Shards[0][0], 1)
	c.loseEverything()
	c.ok("restore", "managers", "managers.zip", "--forget-shards")
	joiner := c.add(c.NewMember("store", "joiner"), "--credential", token)
	must.Eventually(t, "the token is refused", func() bool {
		if _, err := os.Stat(filepath.Join(joiner.Dir, "store.pem")); err == nil {
			t.Fatal("the revoked token got a certificate")
		}
		return strings.Contains(logOf(joiner), "has been revoked")
	})
}

// A machine that joins while the managers lack its name's revocation cannot be told from the one that was revoked.
func TestALaterRestoreRevokesOperatorsAndNoNewMachine(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Lease: shortLease})
	machine := c.Machines[0]
	isUp := func() bool { return c.status().machine(machine.Name).State == "up" }
	must.Eventually(t, "the machine is up", isUp)
	target := c.backUpAll()
	lost := c.revokedFile("admin", "certificate")
	c.ok("revoke", "node", machine.Name)
	c.awaitRevocations(target, c.Shards[0][0], 2)
	c.loseEverything()

	must.Pass(t, os.Rename(target, target+"-moved"))
	c.wipe(c.Shards[0]...)
	contains(t, c.ok("restore", "managers", "managers.zip"), "cannot read the later revocations")
	c.wipe(machine)
	must.Eventually(t, "the new machine is up", isUp)
	c.ok("backup", "managers", "later.zip")

	must.Pass(t, os.Rename(target+"-moved", target))
	c.wipe(c.Managers...)
	said := c.ok("restore", "managers", "later.zip")
	must.Eventually(t, "the machine is up again", isUp)
	contains(t, said, "placewell revoke node "+machine.Name)
	c.awaitServed(c.newCredential("viewer", "kept"))
	contains(t, c.fails("history", "--credential", lost), "has been revoked")
}

func TestARehearsalsTargetRevokesNobodyInARestoredCluster(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	viewer := c.newCredential("viewer", "real")
	c.ok("backup", "managers", "managers.zip")

	manager, token, target := c.NewMember("manager", "rehearsal"), filepath.Join(t.TempDir(), "store.json"), t.TempDir()
	rehearsal := c.beside(manager)
	rehearsal.ok("restore", "managers", "managers.zip", "--forget-shards")
	c.ok("credential", "store", token, "--credential", filepath.Join(c.Dir, "manager.json"), "--managers", manager.Address)
	server := c.add(c.NewMember("store", "rehearsed"), "--credential", token)
	rehearsal.ok("shard", "add", server.Address)
	rehearsal.ok("backup", "start", target)
	rehearsal.ok("revoke", viewer)
	c.awaitRevocations(target, server, 1)
	server.Kill()
	manager.Kill()

	c.loseEverything()
	c.wipe(c.Shards[0]...)
	c.ok("restore", "managers", "managers.zip")
	c.awaitServed(viewer)
	c.fails("restore", "store", target)
	c.ok("history", "--credential", viewer)
}
