package admin

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestATextIsWithdrawnWhateverItsSettingIsNowCalled(t *testing.T) {
	release := func(config, only string) *control.Release {
		return &control.Release{Config: []byte(config), Program: control.Program{Settings: strings.Fields("m.both m.peers.host " + only)}}
	}
	for _, c := range []struct{ earlier, serving, want string }{
		{"m.old = 'a'", "m.new = 'b'", "m.old"},
		{"m.old = 'a'", "n.old = 'b'", "m.old"},
		{"m.old = 'a'", "m.both = 'b'", "m.old"},
		{"m = {old = 'a', both = ''}", "m.both = 'b'", "m.old"},
		{"m = {old = 'a', both = ['x']}", "m.both = ['b', 'x']", "m.old"},
		{"m.old = 'a'", "m = {new = 'b', both = ['a']}", "m.old"},
		{"m.old = ['a', 'b']", "m.new = ['b', 'b']", "m.old"},
		{"m.old = {a = 1}", "m.new = {b = 1}", "m.old"},
		{"m.peers = [{host = 'x', old = 'a'}]", "m.peers = [{host = 'x', new = 'b'}]", "m.peers"},
		{"m.peers = [{host = 'x', old = 'a'}]", "m.peers = [{Host = 'x', new = 'a'}]", ""},
		{"m.old = 'a'", "m.new = 'a'", ""},
		{"m.old = 'a'", "m = {new = 1, both = '5s'}", ""},
		{"m.old = 1", "m.new = 'b'", ""},
		{"m = {old = 'a', both = 'x'}", "m.both = 'y'", "m.both"},
	} {
		names := Withdrawn(release(c.serving, "m.new m.peers.new n.old"), release(c.earlier, "m.old m.peers.old"))
		if got := strings.Join(names, " "); got != c.want {
			t.Errorf("from %q back to %q, these count as withdrawn: %q", c.serving, c.earlier, got)
		}
	}
}
