package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestASecretOutlastsRollbacksAndRestoresAndIsNeverShown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Lease: shortLease})
	greet := c.Machines[0].Gateway + "/greet"
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "file.toml")
		must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	apart := func(more string) []string {
		return []string{"deploy", probe, "--judge-for", "0", "--config", file("secrets = 'apart'\n[front]\ngreeting = '${secret:word}'\n" + more)}
	}

	said := c.fails(apart("")...)
	contains(t, said, "placewell secret set word")
	said += c.ok("secret", "import", file("word = 'hunter-1'\ndsn = 'hunter-dsn'")) + c.ok(apart("")...) + c.ok(apart("verbose = 1")...)
	expect(t, greet, "hunter-1")
	c.ok("backup", "managers", "managers.zip")

	set := c.command(t.Context(), "secret", "set", "word")
	set.Stdin = strings.NewReader("hunter-2\n")
	said += string(must.Have(set.CombinedOutput())(t))
	expect(t, greet, "hunter-2")
	said += c.ok("rollback")
	contains(t, said, "restores the build of version 2")
	expect(t, greet, "hunter-2")

	said += c.fails(apart("database = '${secret:dsn}'")...) + c.fails("secret", "set", "word", "hunter-3") + c.fails("secret", "delete", "word")
	contains(t, said, "cannot reach [value of front.database]", "standard input", "names the secret word")
	said += c.ok("secret", "list") + c.ok("history") + c.ok("status") + c.ok("audit") + c.ok("logs")
	if strings.Contains(said, "hunter") {
		t.Errorf("a value was printed:\n%s", said)
	}

	c.Machines[0].Kill()
	c.wipe(c.Managers...)
	contains(t, c.fails("restore", "managers", "managers.zip"), "--secrets FILE")
	contains(t, c.fails("restore", "managers", "managers.zip", "--secrets", file("other = 'x'")), "the secret word has no value")
	c.ok("restore", "managers", "managers.zip", "--secrets", file("word = 'hunter-2'"))
	c.wipe(c.Machines...)
	must.Eventually(t, "the restored build serves", func() bool { return send(fresh, "GET", greet).body == "hunter-2" })
}
