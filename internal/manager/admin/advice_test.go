package admin

import (
	"strings"
	"testing"
)

func TestTheAdviceForAGroupIsACommandThatCanWork(t *testing.T) {
	for _, c := range []struct{ silent, empty, want string }{
		{"a", "", "bring back a; only if that is impossible, make sure that the old disks stay off, then run `placewell recover a --accept-data-loss`"},
		{"a b", "", "then start empty replicas there, and run `placewell recover a b --accept-data-loss`"},
		{"a", "b", "bring back a; only if"},
		{"", "a b", "left, so run `placewell recover a b --accept-data-loss`"},
		{"a b c", "", "and restore a backup"},
	} {
		if got := AdviseWithoutMajority(strings.Fields(c.silent), strings.Fields(c.empty), 3); !strings.Contains(got, c.want) {
			t.Errorf("with %q silent and %q empty, the advice is: %s", c.silent, c.empty, got)
		}
	}
}
