package admin_test

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestAChangeOfSettingsNamesNoKeyOfAMap(t *testing.T) {
	if got := admin.ChangedSettings([]byte("m.secret = 1\nn.a = 1"), []byte("m.other = 1\nn.a = 2"), "m.*", "n.a"); got != "changes m.*, n.a" {
		t.Errorf("got %q", got)
	}
}

func TestBracesAloneAreAChangeOfSettings(t *testing.T) {
	for setting, files := range map[string][2]string{
		"m.keys.*":   {"[m.keys]\nacme = 1", "[m]\nKeys = {acme = 1}"},
		"m.r.keys.*": {"[m.r.keys]\nacme = 1", "[m.r]\nkeys = {acme = 1}"},
		"m.*":        {"[m]\nacme = 1", "m = {acme = 1}"},
	} {
		if admin.ChangedSettings([]byte(files[0]), []byte(files[1]), setting) == "" {
			t.Errorf("%s has not changed from %q to %q", setting, files[0], files[1])
		}
	}
}
