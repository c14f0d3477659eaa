package e2e

import (
	"archive/zip"
	"context"
	"io/fs"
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

func clientOf(t *testing.T, credential string, role pki.Role) *admin.Client {
	file := must.Have(enrol.Load(credential, role))(t)
	client := &admin.Client{Dialer: &rpc.Dialer{Credential: must.Get(file.Credential())}, Managers: file.Managers}
	t.Cleanup(func() { client.Close() })
	return client
}

func TestSecretsReachNoViewerBackupOrAuditEntry(t *testing.T) {
	t.Parallel()
	const words, password = "the database is away", "Zq7305918264"
	c := start(t, local.Options{})
	viewer := c.operatorAs(t, pki.Viewer, "ann")
	contains(t, c.fails(c.deployment(greetsOne+"stuck = true")...), words)
	c.fails("deploy", probe, "--config", "[front]\ndatabase = \""+password+"\"")
	c.fails("deploy", "key = \""+password+"\"")
	for _, m := range c.Managers {
		m.Kill()
		must.Pass(t, m.Start())
	}
	contains(t, c.ok("history"), "did not start: "+words)

	audit := c.ok("audit")
	c.fails("deploy", password) // No pattern can tell this from a path, so only an admin may read it.
	backup := filepath.Join(t.TempDir(), "managers.zip")
	c.ok("backup", "managers", backup)
	archive := must.Have(zip.OpenReader(backup))(t)
	defer archive.Close()
	for place, text := range map[string]string{
		"a viewer's history":   viewer.ok("history") + viewer.ok("status", "--json"),
		"a viewer's dashboard": string(must.Have(clientOf(t, viewer.credential, pki.Viewer).Dashboard(t.Context(), ""))(t).Body),
		"the audit log":        audit,
		"the managers' backup": string(must.Have(fs.ReadFile(archive, "state"))(t)),
	} {
		if strings.Contains(text, words) || strings.Contains(text, password) {
			t.Errorf("%s has a secret", place)
		}
	}
}

func TestACommandThatReadsTheLogsIsAuditedWhileItRuns(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	background(t, c.command(context.WithoutCancel(t.Context()), "logs", "-f"))
	must.Eventually(t, "it has an entry", func() bool { return strings.Contains(c.ok("audit"), "logs --follow") })
}

func TestALongQuoteOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.fails(c.deployment(greetsOne + "stuck = true\nverbose = 1700")...)
	for _, m := range c.Managers {
		m.Kill()
		must.Pass(t, m.Start())
	}
	c.ok(c.deployment(`greeting = "two"`)...)
	contains(t, c.ok("history", "--json"), "the database is away"+strings.Repeat("!", 1700))
}
