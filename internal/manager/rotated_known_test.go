package manager_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestABadReleaseThatRotatesAKeyAndReshapesItsSettingsIsRolledBack(t *testing.T) {
	for name, release := range map[string]struct{ before, after string }{
		"it removes a setting":            {"m.key = 'leaked'\nm.mode = 1\nm.banner = 1", "m.key = 'new'\nm.mode = 2"},
		"it adds a setting inside braces": {"m = {key = 'leaked', mode = 1}", "m = {key = 'new', mode = 2, added = 1}"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c, err := deployOver(t, brokenBinary, release.before, release.after)
				c.equal(err != nil, true)
				c.equal(strings.Contains(string(must(c.Settings(t.Context()))(t).Text), "leaked"), false)
				var wrong error
				if text := c.noticeText("bad_release_serves"); text != "" {
					wrong = errors.New(text)
				}
				knownbug.Expect(t, "bad-release-waits-for-operator", wrong)
			})
		})
	}
}
