package admin

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestEachItemOfAListNeedsAMatchOfItsOwn(t *testing.T) {
	release := func(list string, fields ...string) *control.Release {
		return &control.Release{Config: []byte("m.l = " + list), Program: control.Program{Settings: append(fields, "m.l.name", "m.l.office")}}
	}
	earlier := release("[{name = 'bob', office = 'leeds'}, {name = 'bob'}]")
	for list, withdrawn := range map[string]bool{
		"[{name = 'bob', office = 'leeds'}]":                                  true,
		"[{name = 'bob', office = 'leeds'}, {name = 'bob', office = 'york'}]": true,
		"[{name = 'bob'}, {name = 'ann'}, {name = 'bob', office = 'leeds'}]":  false,
		"[{name = 'bob', office = 'leeds'}, {name = 'bob', added = 'x'}]":     false,
	} {
		if names := Withdrawn(release(list, "m.l.added"), earlier); (names != nil) != withdrawn {
			t.Errorf("after %s, these count as withdrawn: %v", list, names)
		}
	}
}

func TestARollbackKeepsReplacedTextsAndSaysIfAnythingElseDiffers(t *testing.T) {
	release := func(config string, only string) *control.Release {
		return &control.Release{Config: []byte(config), Program: control.Program{Settings: []string{only, "m.key", "m.port", "m.db.host", "m.list", "m.map.*"}}}
	}
	for _, c := range []struct{ earlier, serving, want string }{
		{"m.key = 'a' # mine", "[m]\nKey = 'b'", `m.key = "b" # mine`},
		{"m = {key = 'a', old = 'x'}", "m = {key = 'b', new = 1}", `m = {key = "b", old = 'x'}`},
		{"[m.db]\nhost = 'a'", "m.db.host = 'b'", "[m.db]\nhost = \"b\""},
		{"m.key = 'a'\nm.port = 1", "m.key = 'b'\nm.port = 2", ""},
		{"m.key = 'a'", "", ""},
		{"m.list = ['a']", "m.list = ['b']", ""},
		{"m.map.a = 'x'", "m.map.A = 'x'", ""},
	} {
		text, mixed := KeepTexts(release(c.serving, "m.new"), release(c.earlier, "m.old"))
		if mixed != (c.want == "") || !mixed && string(text) != c.want {
			t.Errorf("from %q back to %q: %q, %v", c.serving, c.earlier, text, mixed)
		}
	}
}
