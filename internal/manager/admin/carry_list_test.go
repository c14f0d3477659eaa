package admin_test

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

func TestARollbackDoesNotGuessWhichItemIsWhich(t *testing.T) {
	earlier := &control.Release{
		Config:  []byte("m.l = [{name = 'sea', on = true}, {name = 'air', on = false}]"),
		Program: control.Program{Settings: []string{"m.l.name", "m.l.on"}},
	}
	for _, file := range []string{
		"m.l = [{on = true}, {on = true}]",
		"m.l = [{code = 'sea', on = false}, {code = 'air', on = true}]",
	} {
		serving := &control.Release{Config: []byte(file), Program: control.Program{Settings: []string{"m.l.code", "m.l.on"}}}
		if text, _, err := admin.CarrySettings(serving, earlier); err == nil {
			t.Errorf("%s gave %q", file, text)
		}
	}
}

func TestARollbackInventsNoEntrysSetting(t *testing.T) {
	serving := &control.Release{Config: []byte("m.p.fresh.name = 'b'"), Program: control.Program{Settings: []string{"m.p.*.name"}}}
	earlier := &control.Release{Config: []byte("m.p.x = {name = 'a', fee = 1}"), Program: control.Program{Settings: []string{"m.p.*.name", "m.p.*.fee"}}}
	if text, _, err := admin.CarrySettings(serving, earlier); err == nil {
		t.Errorf("it gave %q", text)
	}
}
