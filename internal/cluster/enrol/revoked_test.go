package enrol

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestSavedRevocationsHoldOnlyInTheirOwnCluster(t *testing.T) {
	own, other := must.Get(pki.NewAuthority()), must.Get(pki.NewAuthority())
	dir, operator := t.TempDir(), pki.Named(pki.Admin, "operator")
	enforces := func(authority *pki.Authority) bool {
		credential := must.Get(authority.Issue(pki.Manager, "m"))
		must.Have(OpenBlocklist(dir, credential))(t)
		return credential.Revocations().Count(operator) > 0
	}
	list := must.Have(OpenBlocklist(dir, must.Get(own.Issue(pki.Manager, "m"))))(t)
	must.Pass(t, list.Add(new(pki.Revocations).Raised(operator)))
	if !enforces(own) || enforces(other) {
		t.Errorf("its own cluster enforces it: %v; another does: %v", enforces(own), enforces(other))
	}
	must.Pass(t, os.WriteFile(filepath.Join(dir, "revoked.json"), []byte(`{"Counts":{"admin operator":1}}`), 0o600))
	if !enforces(own) {
		t.Error("a file that names no cluster was ignored")
	}
}

func TestAOnceRevokedNameCanJoinBeforeTheManagersAreRestored(t *testing.T) {
	authority, managers, server := manager(t)
	m := Member{File: must.Get(NewFile(authority, pki.Node, managers, time.Hour)), Dir: t.TempDir(), Name: "n1"}
	node := must.Have(m.Join(t.Context()))(t)
	server.Credential.Revoke(new(pki.Revocations).Raised(pki.Named(pki.Node, "n1"))) // as the backup says
	knownbug.Expect(t, "once-revoked-name-joins-empty-managers", server.Credential.Revocations().Check(node.Identity()))

	m.Dir = t.TempDir()
	must.Pass(t, server.Credential.Revocations().Check(must.Have(m.Join(t.Context()))(t).Identity()))
}
