package probe

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestABinaryKnowsTheSettingsThatItDoesNotReject(t *testing.T) {
	q := Question{Own: []byte("api.key = 1"), Other: []byte("api = {Key = 2, fee = 1, new = 1, r.b = 1}\ndb.new = 1\nplain.x = 1\ngone.x = 1")}
	// This is what the library of v0.5.0 prints.
	const complaint = `placewell: settings of module "api": no setting is named "new"; did you mean "fee"?
no setting is named "r.b"
settings of module "plain": it takes none; declare it with placewell.DefineWith
settings: no module is named "?"
settings: no module is named "gone"`
	for said, want := range map[string]string{complaint: "[api.fee db.new] <nil>", "panic: secret": "[] the binary did not get"} {
		binary := filepath.Join(t.TempDir(), "app")
		must.Pass(t, os.WriteFile(binary, []byte("#!/bin/sh\ncat <<'END'\n"+said+"\nEND\nexit 1\n"), 0o700))
		if got := fmt.Sprintln(q.answer(t.Context(), binary)); !strings.HasPrefix(got, want) || strings.Contains(got, "secret") {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
