package settings_test

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/agent/settings"
)

func TestWithoutLeavesEveryOtherByte(t *testing.T) {
	const file = "# top\nsecrets = 'apart'\n[m]\n  new = [\n 1,\n]\nrate = 1.50\n[[m.new2]]\nhost = 'a'\n[n]\nlimits = {a = 1}\nnew = '''\nx = 1''''"
	const want = "# top\nsecrets = 'apart'\n[m]\nrate = 1.50\n[n]\nlimits = {a = 1}\n"
	isNew := func(path []string) bool {
		return slices.Contains(path, "new") || slices.Contains(path, "new2") || path[0] == "secrets"
	}
	if got := string(settings.Without([]byte(file), isNew)); got != want {
		t.Errorf("got %q", got)
	}
}
