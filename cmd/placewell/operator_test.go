package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestACommandDoesNotGuessBetweenTwoClusters(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	local, production := filepath.Join(dir, "local.json"), filepath.Join(dir, "production.json")
	must.Pass(t, os.WriteFile(local, nil, 0o600))
	must.Pass(t, os.WriteFile(production, nil, 0o600))
	expect := func(exported, named, want string) {
		t.Helper()
		t.Setenv(credentialEnv, exported)
		if got, err := chooseCredential(named); got != want || (err != nil) != (want == "") {
			t.Errorf("with %q exported and %q named, got %q and %v", exported, named, got, err)
		}
	}
	expect(production, "", production)
	must.Have(leaveCredential(local))(t)
	expect(production, "", "")
	expect(production, production, production)
	expect(local, "", local)
	expect("", "", localCredential)
}
