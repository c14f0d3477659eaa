package manager_test

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// In each release a guest may only read, and the earlier file lets the owner write.
func TestARollbackThatKeepsTextsServesAFileThatSomebodyDeployed(t *testing.T) {
	for name, release := range map[string]struct{ binary, before, after string }{
		"only the settings changed":    {"b2", "m.key = 'owner'\nm.mode = 6", "m.key = 'guest'\nm.mode = 4\nm.'" + answers500 + "' = true"},
		"a new setting narrows a text": {brokenBinary, "m.key = 'owner'", "m.key = 'guest'\nm.added = 4"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c, err := deployOver(t, release.binary, release.before, release.after)
				c.mentions(err, "was judged bad")
				var wrong error
				if text := string(must(c.Settings(t.Context()))(t).Text); text != release.before && text != release.after {
					wrong = fmt.Errorf("nobody deployed %q", text)
				}
				knownbug.Expect(t, "rollback-joins-new-texts-to-old-values", wrong)
			})
		})
	}
}
