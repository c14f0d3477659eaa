package manager_test

import "testing"

// In each release, a guest may only read, and an earlier value or an earlier default would let it write.
func TestTheRollbackOfABinaryServesNoSettingsThatNobodyDeployedWithIt(t *testing.T) {
	for name, release := range map[string]struct{ binary, before, after string }{
		"a new field narrows a grant": {
			brokenBinary, "m.key = 'hello'\n[[m.peers]]\nhost = 'owner'",
			"m.key = 'welcome'\n[[m.peers]]\nhost = 'owner'\n[[m.peers]]\nhost = 'guest'\nreadonly = true",
		},
		"a new setting narrows a grant": {brokenBinary, "m.key = 'owner'\nm.mode = 6", "m.key = 'guest'\nm.mode = 7\nm.added = 4"},
		"a new default narrows a grant": {brokenBinary, "m.key = 'visitor'\nm.mode = 4", "m.key = 'guest'"},
		"a flag is the fault":           {"b3", "m.key = 'owner'\nm.mode = 6", "m.key = 'guest'\nm.mode = 4\nm.'" + answers500 + "' = true"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c, err := deployOver(t, release.binary, release.before, release.after)
				c.equal(string(must(c.Settings(t.Context()))(t).Text), release.after)
				c.equal(c.status().Serving, 3)
				c.mentions(err, "run `placewell rollback 2 --with-settings`")
			})
		})
	}
}
