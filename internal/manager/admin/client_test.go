package admin

import (
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAnOlderLeaderIsNotSentWhatItWouldIgnore(t *testing.T) {
	for name, kind := range map[string]struct {
		deploy Deploy
		sent   bool
	}{
		"a build of its own release": {Deploy{Urgent: true, Release: control.Release{Program: control.Program{Release: release.Previous}}}, true},
		"a newer build":              {Deploy{Release: control.Release{Program: control.Program{Release: release.Current}}}, false},
		"a rollback":                 {Deploy{Rollback: true, WithSettings: true}, true},
	} {
		// An error that passed for no answer would be tried again until the client's patience ended.
		if err := kind.deploy.understoodBy("m1", release.Previous); (err == nil) != kind.sent || unanswered(err) {
			t.Errorf("%s for an older leader: %v", name, err)
		}
		if err := kind.deploy.understoodBy("m1", release.Current); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
