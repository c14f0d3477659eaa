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
