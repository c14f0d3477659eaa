package admin

import (
	"strings"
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

func releaseWith(config, only string) *control.Release {
	listed := strings.Fields("m.key m.port m.db.host m.db.port m.list m.map.* m.peers.host " + only)
	return &control.Release{Config: []byte(config), Program: control.Program{Settings: listed}}
}

func TestAChangeOfTextsAloneIsToldFromAnyOther(t *testing.T) {
	for _, c := range []struct {
		earlier, later      string
		replaces, withdraws bool
	}{
		{"m.key = 'a' # mine", "[m]\nKey = 'b'", true, true},
		{"[m.db]\nhost = 'a'", "m.db.host = 'b'", true, true},
		{"m.key = 'a'", "", false, true},
		{"m.list = ['a']", "m.list = ['b']", false, true},
		{"m.map.a = 'x'", "m.map.A = 'x'", false, true},
		{"m = {key = 'a', old = 'x'}", "m = {key = 'b', new = 1}", false, false},
		{"m.key = 'a'\nm.port = 1", "m.key = 'b'\nm.port = 2", false, false},
		{"m.key = 'a'\nm.port = '1s'", "m.key = 'b'\nm.port = '2s'", false, false},
		{"m.db = {host = 'a', port = 1}", "m.db = {host = 'b', port = 2}", false, false},
		{"m.list = ['a']", "m.list = ['b']\nm.port = 1", false, false},
		{"m.map = {paid = 9, trial = 1}", "m.map = {paid = 9, other = 2}", false, true},
		{"m.map = {paid = 9, trial = 1}", "m.map = {paid = 0}", false, false},
		{"m.map = {paid = '9s', trial = '1s'}", "m.map = {paid = '1s'}", false, false},
		{"m.map = {paid = [1], trial = [1]}", "m.map = {paid = [1, 2]}", false, false},
		{"m.peers = [{host = 'a', old = 1}, {host = 'b', old = 2}]", "m.peers = [{host = 'b', old = 2}]", false, true},
		{"m.peers = [{host = 'a', old = 1}, {host = 'b', old = 2}]", "m.peers = [{host = 'b', old = 1}]", false, false},
		{"m.db = {host = 'a', port = 1}", "m.db = {port = 1}", false, true},
		{"m.db = {host = 'a', port = 1}", "m.db = {}", false, false},
		{"m.db = {host = 'a'}", "m.db = {port = 1}", false, false},
	} {
		later, earlier := releaseWith(c.later, "m.new"), releaseWith(c.earlier, "m.old")
		if replaces, withdraws := OnlyReplacesTexts(later, earlier), OnlyWithdrawsTexts(later, earlier); replaces != c.replaces || withdraws != c.withdraws {
			t.Errorf("from %q to %q, it only replaces texts: %v; it only withdraws some: %v", c.earlier, c.later, replaces, withdraws)
		}
	}
}

func TestATextIsWithdrawnWhateverItsSettingIsNowCalled(t *testing.T) {
	for _, c := range []struct{ earlier, later, want string }{
		{"m.old = 'a'", "", "m.old"},
		{"m.old = 'a'", "m.new = 'a'", "m.old"},
		{"m.old = 'a'", "m.new = 'b'", "m.old"},
		{"m.old = 'a'", "n.old = 'b'", "m.old"},
		{"m.old = 'a'", "m.key = 'b'", "m.old"},
		{"m.old = ['a', 'b']", "m.new = ['b', 'b']", "m.old"},
		{"m.old = {a = 1}", "m.new = {b = 1}", "m.old"},
		{"m = {old = 'a', key = 'x'}", "m.key = 'y'", "m.key m.old"},
		{"m.peers = [{host = 'x', old = 'a'}]", "m.peers = [{host = 'x', new = 'b'}]", "m.peers"},
		{"m.peers = [{host = 'x', old = 'a'}]", "m.peers = [{host = 'x'}]", "m.peers"},
		{"m.unlisted = {a = 'x'}", "m.unlisted = {a = 'y'}", "m.unlisted"},
		{"m.unlisted = {a = 'x'}", "m.unlisted = {a = 'x', b = 'y'}", ""},
		{"m.peers = [{host = 'x'}]", "m.peers = [{Host = 'x', new = 'a'}]", ""},
		{"m = {old = '5s', key = ''}", "m.new = 'b'", ""},
		{"m.old = 1", "m.new = 'b'", ""},
	} {
		names := Withdrawn(releaseWith(c.later, "m.new m.peers.new n.old"), releaseWith(c.earlier, "m.old m.peers.old"))
		if got := strings.Join(names, " "); got != c.want {
			t.Errorf("from %q to %q, these count as withdrawn: %q", c.earlier, c.later, got)
		}
	}
}
