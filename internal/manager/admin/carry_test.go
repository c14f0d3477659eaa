package admin_test

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

func TestARollbackCarriesTheSettingsThatItsBinaryKnows(t *testing.T) {
	release := func(config string, known ...string) *control.Release {
		return &control.Release{Config: []byte(config), Program: control.Program{Settings: known}}
	}
	for name, c := range map[string]struct {
		serving, earlier *control.Release
		want, kept       string
	}{
		"a rotated key":          {release("m.Key = 2", "m.key"), release("m.key = 1", "m.key"), "m.key = 2", "[m.key]"},
		"a new setting":          {release("m.key = 1\nm.new = 1\nn.x = 1", "m.key", "m.new", "n.x"), release("m.key = 1", "m.key"), "m.key = 1", "[]"},
		"a renamed one":          {release("m.new = 2", "m.new"), release("m.old = 1", "m.old"), "m.old = 1", "[]"},
		"one newly given":        {release("m.key = 2", "m.key"), release("", "m.key"), "m.key = 2", "[m.key]"},
		"one newly unset":        {release("", "m.key"), release("m.key = 1", "m.key"), "", "[m.key]"},
		"a map":                  {release("m.b = 2", "m.*"), release("m.a = 1", "m.*"), "m.b = 2", "[m.*]"},
		"a capital":              {release("m.fee = 1", "m.Fee", "m.OldKey"), release("m.oldkey = 1", "m.Fee", "m.OldKey"), "m.fee = 1", "[m.fee m.oldkey]"},
		"a nested new one":       {release("m.r = {a = 2, b = 1}", "m.r.a", "m.r.b"), release("m.r.a = 1", "m.r.a"), "m.r = {a = 2}", "[m.r]"},
		"a nested old one":       {release("m.r.A = 2", "m.r.a"), release("m.r = {a = 1, b = 1}", "m.r.a", "m.r.b"), "m.r.A = 2\nm.r.b = 1", "[m.r]"},
		"its table unset":        {release("", "m.r.a"), release("m.r = {a = 1, b = 1}", "m.r.a", "m.r.b"), "m.r = {b = 1}", "[m.r]"},
		"in a list":              {release("m.l = [{a = 1, c = 1}]", "m.l.a", "m.l.c"), release("m.l = [{a = 1, b = 1}]", "m.l.a", "m.l.b"), "m.l = [{a = 1, b = 1}]", "[]"},
		"in a map":               {release("m.p.x.a = 2", "m.p.*.a"), release("m.p = {x = {a = 1, b = 1}, y.b = 1}", "m.p.*.a", "m.p.*.b"), "m.p.x.a = 2\nm.p.x.b = 1", "[m.p]"},
		"a dotted key":           {release("m.'x.com' = 2", "m.*"), release("m.x = 1", "m.x", "m.x.com"), "m.'x.com' = 2", "[m.*]"},
		"a key and a longer one": {release("m.x.a = 2\nm.'x.com'.a = 1", "m.*.a"), release("m.x.a = 1\nm.'x.com'.a = 1", "m.*.a"), "m.x.a = 2\nm.'x.com'.a = 1", "[m.*]"},
		"a key's case":           {release("m.X = 1", "m.*"), release("m.x = 1", "m.*"), "m.X = 1", "[m.*]"},
		"none known":             {release("m.key = 1"), release(""), "", "[]"},
		"a nested one removed":   {release("m.r.a = 1", "m.r.a"), release("m.r.a = 1\nm.r.b = 1", "m.r.a", "m.r.b"), "m.r.a = 1\nm.r.b = 1", "[]"},
		"its table removed too":  {release("", "m.r.a"), release("m.r.b = 1", "m.r.a", "m.r.b"), "m.r.b = 1", "[]"},
		"its braces removed too": {release("", "m.r.a"), release("m.r = {b = 1}", "m.r.a", "m.r.b"), "m.r = {b = 1}", "[]"},
		"its header left":        {release("[m.r]", "m.r.a"), release("m.r.b = 1", "m.r.a", "m.r.b"), "m.r.b = 1", "[]"},
		"its entry removed too":  {release("", "m.p.*.a"), release("m.p.x.b = 1", "m.p.*.a", "m.p.*.b"), "", "[m.p]"},
		"rotated beside removed": {release("m.key = 2", "m.key"), release("m.key = 1\nm.old = 1", "m.key", "m.old"), "m.key = 2\nm.old = 1", "[m.key]"},
		"new in a changed list":  {release("m.l = [{a = 2, c = 1}]", "m.l.a", "m.l.c"), release("m.l = [{a = 1}]", "m.l.a"), "m.l = [{a = 2}]", "[m.l]"},
		"under double headers":   {release("m.k = 2\n[[n.l]]\np = {a = 1}", "m.k", "n.l.p.*"), release("m.k = 1\n[[n.l]]\np = {a = 1}", "m.k", "n.l.p.*"), "m.k = 2\n[[n.l]]\np = {a = 1}", "[m.k]"},
	} {
		text, kept, err := admin.CarrySettings(c.serving, c.earlier)
		if differs := admin.ChangedSettings([]byte(c.want), text); err != nil || differs != "" || fmt.Sprint(kept) != c.kept {
			t.Errorf("%s: %q keeps %v: %v", name, text, kept, err)
		}
	}
}

func TestAChangeOfSettingsNamesNoKeyOfAMap(t *testing.T) {
	if got := admin.ChangedSettings([]byte("m.secret = 1\nn.a = 1"), []byte("m.other = 1\nn.a = 2"), "m.*", "n.a"); got != "changes m.*, n.a" {
		t.Errorf("got %q", got)
	}
}

func TestARollbackKeepsAMapInItsBraces(t *testing.T) {
	known := []string{"m.keys.*", "m.more.*", "m.fee"}
	serving := &control.Release{Config: []byte("[m]\nkeys = {acme = 1}\nfee = 2\nnew = 1\n[m.more]\n'a b' = 1"), Program: control.Program{Settings: append(known, "m.new")}}
	text, _, err := admin.CarrySettings(serving, &control.Release{Config: []byte("m.fee = 1"), Program: control.Program{Settings: known}})
	if want := "[m]\nfee = 2\nkeys = {acme = 1}\n[m.more]\n'a b' = 1\n"; err != nil || string(text) != want {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestBracesAloneAreAChangeOfSettings(t *testing.T) {
	for setting, files := range map[string][2]string{
		"m.keys.*":   {"[m.keys]\nacme = 1", "[m]\nKeys = {acme = 1}"},
		"m.r.keys.*": {"[m.r.keys]\nacme = 1", "[m.r]\nkeys = {acme = 1}"},
		"m.*":        {"[m]\nacme = 1", "m = {acme = 1}"},
	} {
		program := control.Program{Settings: []string{setting}}
		earlier, serving := &control.Release{Config: []byte(files[0]), Program: program}, &control.Release{Config: []byte(files[1]), Program: program}
		text, kept, err := admin.CarrySettings(serving, earlier)
		if changes := admin.ChangedSettings(earlier.Config, serving.Config, setting); err != nil || string(text) != files[1] || len(kept) != 1 || changes == "" {
			t.Errorf("%s: the rollback has %q, and keeps %v; the changes are %q: %v", setting, text, kept, changes, err)
		}
	}
}

func TestARollbackGivesNoItemAnothersSetting(t *testing.T) {
	known := []string{"m.l.name", "m.p.*.name"}
	earlier := &control.Release{
		Config:  []byte("m.l = [{name = 'sea', fee = 5}, {name = 'air', fee = 900}]\nm.p.x.name = 'a'\nm.p.x.fee = 1"),
		Program: control.Program{Settings: append([]string{"m.l.fee", "m.p.*.fee"}, known...)},
	}
	for serving, want := range map[string]string{
		"m.l = [{name = 'air'}, {name = 'sea'}]":                  "m.l = [{name = 'air', fee = 900}, {name = 'sea', fee = 5}]",
		"m.l = [{name = 'air'}]":                                  "m.l = [{name = 'air', fee = 900}]",
		"m.l = [{name = 'sea'}, {name = 'rail'}]":                 "",
		"m.l = [{name = 'sea'}, {name = 'air'}, {name = 'rail'}]": "",
		"m.p.y.name = 'b'":                                        "",
	} {
		text, _, err := admin.CarrySettings(&control.Release{Config: []byte(serving), Program: control.Program{Settings: known}}, earlier)
		if (err != nil) != (want == "") || admin.ChangedSettings([]byte(want), text) != "" {
			t.Errorf("%s gave %q, %v", serving, text, err)
		}
	}
}

func TestARollbackKeepsASettingWithADotInItsName(t *testing.T) {
	program := control.Program{Settings: []string{"m.api.key"}}
	serving := &control.Release{Config: []byte("m.'api.key' = 2"), Program: program}
	if text, _, err := admin.CarrySettings(serving, &control.Release{Config: []byte("m.'api.key' = 1"), Program: program}); err != nil || string(text) != string(serving.Config) {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestARollbackTakesNoEntrysSettingFromAKeyInAnotherCase(t *testing.T) {
	serving := &control.Release{Config: []byte("m.X.a = 2"), Program: control.Program{Settings: []string{"m.*.a"}}}
	if text, _, err := admin.CarrySettings(serving, &control.Release{Config: []byte("m.x = {a = 1, b = 1}"), Program: control.Program{Settings: []string{"m.*.a", "m.*.b"}}}); err == nil {
		t.Errorf("it carries %q", text)
	}
}
