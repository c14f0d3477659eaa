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
	for said, want := range map[string]string{complaint: "[api.fee api.key db.new] <nil>", "panic: secret": "[] the binary did not get"} {
		binary := filepath.Join(t.TempDir(), "app")
		must.Pass(t, os.WriteFile(binary, []byte("#!/bin/sh\ncat <<'END'\n"+said+"\nEND\nexit 1\n"), 0o700))
		if got := fmt.Sprintln(q.answer(t.Context(), binary)); !strings.HasPrefix(got, want) || strings.Contains(got, "secret") {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestSettingsWithinATableAreAskedAboutToo(t *testing.T) {
	for _, c := range []struct{ own, other, rejected, want string }{
		{"api.auth.key = 1", "api.auth = {key = 2, issuer = 1}", "auth.issuer", "[api.auth.key] <nil>"},
		{"api.l = [{a = 1}]", "api.l = [{b = 1, c = 1}]", "l.b", "[api.l.a api.l.c] <nil>"},
		{"api = {x.a = 1}", "api = {'x.com' = {a = 1}, new = 1}", "new", `[api."x.com" api.x] <nil>`},
		{"api.p.x.a = 1", "api.p.gone = {a = 1, b = 1}", "p.gone.b", "[] it does not know"},
		{"api.p = {x.a = 1, fresh.a = 1}", "api.p.x = {a = 1, b = 1}", "p.x.b", "[] it does not know"},
	} {
		binary := filepath.Join(t.TempDir(), "app")
		said := fmt.Sprintf(`settings of module "api": no setting is named %q; no setting is named "?"; no module is named "?"`, c.rejected)
		must.Pass(t, os.WriteFile(binary, []byte("#!/bin/sh\necho '"+said+"'\nexit 1\n"), 0o700))
		q := Question{Own: []byte(c.own), Other: []byte(c.other), Serving: true}
		if got := fmt.Sprintln(q.answer(t.Context(), binary)); len(q.Unsure()) == 0 || !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: it is unsure of %v, and got %s", c.other, q.Unsure(), got)
		}
	}
}

func TestAServingBinaryMustKnowTheEntriesOfAModuleThatTakesAMap(t *testing.T) {
	q := Question{Own: []byte("api.fresh.a = 1"), Other: []byte("api.gone = {a = 1, b = 1}"), Serving: true}
	binary := filepath.Join(t.TempDir(), "app")
	const said = `settings of module "api": no setting is named "gone.b"; no module is named "?"`
	must.Pass(t, os.WriteFile(binary, []byte("#!/bin/sh\necho '"+said+"'\nexit 1\n"), 0o700))
	if known, err := q.answer(t.Context(), binary); err == nil {
		t.Errorf("it knows %v, so the entry that was removed would return", known)
	}
}
