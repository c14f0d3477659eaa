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
		"a rotated key":    {release("m.Key = 2", "m.key"), release("m.key = 1", "m.key"), "m.key = 2", "[m.key]"},
		"a new setting":    {release("m.key = 1\nm.new = 1\nn.x = 1", "m.key", "m.new", "n.x"), release("m.key = 1", "m.key"), "m.key = 1", "[]"},
		"a renamed one":    {release("m.new = 2", "m.new"), release("m.old = 1", "m.old"), "m.old = 1", "[]"},
		"one newly given":  {release("m.key = 2", "m.key"), release("", "m.key"), "m.key = 2", "[m.key]"},
		"one newly unset":  {release("", "m.key"), release("m.key = 1", "m.key"), "", "[m.key]"},
		"a map":            {release("m.b = 2", "m.*"), release("m.a = 1", "m.*"), "m.b = 2", "[m.a m.b]"},
		"an older library": {release("m.key = {a = ['x']}\nm.new = 1"), release("m.key = 1\nm.old = '5s'"), "m.key = {a = ['x']}\nm.old = '5s'", "[m.key]"},
	} {
		text, kept, err := admin.CarrySettings(c.serving, c.earlier)
		if differs := admin.ChangedSettings([]byte(c.want), text); err != nil || differs != "" || fmt.Sprint(kept) != c.kept {
			t.Errorf("%s: %q keeps %v: %v", name, text, kept, err)
		}
	}
}
