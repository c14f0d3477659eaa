package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/trial/local"
)

// loseEverything kills every member, and starts the managers with no disks.
func (c cluster) loseEverything() {
	for _, m := range c.Members() {
		m.Kill()
	}
	c.wipe(c.Managers...)
}

func TestBootstrapKnowsThatItsKeyHasHadACluster(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	c.loseEverything()
	contains(t, c.ok("bootstrap"), "founded again")

	// A copy of the key from before the first bootstrap.
	copied := func() string {
		path := filepath.Join(t.TempDir(), "manager.json")
		must.Pass(t, os.WriteFile(path, must.Have(os.ReadFile(filepath.Join(c.Dir, "manager.json")))(t), 0o600))
		return path
	}
	c.loseEverything()
	contains(t, c.ok("bootstrap", "--again", "--signing-key", copied()), "founded again")
	c.loseEverything()
	var wrong error
	if said := c.ok("bootstrap", "--signing-key", copied()); !strings.Contains(said, "founded again") {
		wrong = errors.New(said)
	}
	knownbug.Expect(t, "bootstrap-with-copied-key-has-no-past", wrong)
}

// With no continuous backup, nothing that is left knows of the revocation.
func TestARestoreRefusesATokenWhoseRevocationWasNeverBackedUp(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	c.ok("backup", "managers", "managers.zip")
	token := c.revokedFile("store", "token")
	c.loseEverything()
	c.ok("restore", "managers", "managers.zip", "--forget-shards")
	joiner := c.add(c.NewMember("store", "joiner"), "--credential", token)
	var wrong error
	must.Eventually(t, "the token is taken or refused", func() bool {
		if _, err := os.Stat(filepath.Join(joiner.Dir, "store.pem")); err == nil {
			wrong = errors.New("the revoked token got a certificate")
		}
		return wrong != nil || strings.Contains(logOf(joiner), "has been revoked")
	})
	knownbug.Expect(t, "restore-revives-revoked-token", wrong)
}
