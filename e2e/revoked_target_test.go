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

// awaitRevocations returns once the target has so many.
func (c cluster) awaitRevocations(target string, count int) {
	must.Eventually(c.t, "the target has the revocations", func() bool {
		var list pki.Revocations
		saved, _ := os.ReadFile(filepath.Join(c.Shards[0][0].Dir, "revoked.json")) // It is absent at first.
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
	c.awaitRevocations(target, 1)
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
	c.awaitRevocations(target, 1)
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

// The machine's name is revoked too. A machine that joins under it must be served, whenever the managers learn of that.
func TestAMovedTargetRevokesOperatorsAndNoNewMachine(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Lease: shortLease})
	machine := c.Machines[0]
	isUp := func() bool { return c.status().machine(machine.Name).State == "up" }
	must.Eventually(t, "the machine is up", isUp)
	target := c.backUpAll()
	lost := c.revokedFile("admin", "certificate")
	c.ok("revoke", "node", machine.Name)
	c.awaitRevocations(target, 2)
	must.Eventually(t, "the backup is whole", func() bool { return !c.status().Store.Backup.Copying })
	c.loseEverything()

	must.Pass(t, os.Rename(target, target+"-moved"))
	c.wipe(c.Shards[0]...)
	contains(t, c.ok("restore", "managers", "managers.zip"), "cannot read the later revocations")
	c.wipe(machine)
	must.Eventually(t, "the new machine is up", isUp)
	c.ok("restore", "store", target+"-moved", "--accept-data-loss")
	contains(t, c.fails("history", "--credential", lost), "has been revoked")

	// The next restore reads the first list again.
	must.Pass(t, os.Rename(target+"-moved", target))
	c.ok("backup", "managers", "later.zip")
	c.wipe(c.Managers...)
	if said := c.ok("restore", "managers", "later.zip"); strings.Contains(said, "cannot read") {
		t.Error(said)
	}
	must.Eventually(t, "the machine is up again", isUp)
	contains(t, c.fails("history", "--credential", lost), "has been revoked")
}
