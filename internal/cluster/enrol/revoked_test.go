package enrol

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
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
	t.Parallel()
	authority, managers, server, leaders := emptyManager(t)
	m := Member{File: must.Get(NewFile(authority, pki.Node, managers, time.Hour)), Dir: t.TempDir(), Name: "n1"}
	stolen := Member{File: must.Get(NewFile(authority, pki.Node, managers, 2*time.Hour)), Dir: t.TempDir(), Name: "n2"}
	var node *pki.Credential
	var joining errgroup.Group
	joining.Go(func() (err error) {
		node, err = m.Join(t.Context())
		return err
	})
	if _, err := stolen.ask(t.Context(), authority.Anonymous(), pki.Node); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("an empty manager answered a token with %v", err)
	}
	leaders.Store(new(pki.Revocations).Raised(pki.Named(pki.Node, "n1"), pki.TokenSubject(stolen.File.Token))) // as the backup says
	must.Pass(t, joining.Wait())
	must.Pass(t, server.Credential.Revocations().Check(node.Identity()))
	if _, err := stolen.Join(t.Context()); err == nil || !strings.Contains(err.Error(), "token has been revoked") {
		t.Errorf("a join with the revoked token gave %v", err)
	}
}

func TestAManagerThatHasLostItsLeaderTakesNoToken(t *testing.T) {
	t.Parallel()
	authority, managers, _, leaders := emptyManager(t)
	m := Member{File: must.Get(NewFile(authority, pki.Node, managers, time.Hour)), Dir: t.TempDir(), Name: "n1"}
	leaders.Store(new(pki.Revocations))
	must.Have(m.ask(t.Context(), authority.Anonymous(), pki.Node))(t)
	leaders.Store(nil)
	if _, err := m.ask(t.Context(), authority.Anonymous(), pki.Node); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("it answered %v", err)
	}
}
