package manager_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// rotateBadly deploys a bad release that also rotates a key. It returns the settings after its rollback, and the notice of those that were put back.
func rotateBadly(t *testing.T, binary, before, after string) (settings, told string) {
	c := startCluster(t, 1, 3, shortLease)
	good, bad := judged("m.key = 'leaked'\n"+before), judged("m.key = 'rotated'\n"+after)
	bad.Release.Program.Settings = []string{"m.key", "m.mode", "m." + answers500, "m.peers.host"}
	good.Release.Program.Settings = append([]string{"m.banner", "m.peers.port"}, bad.Release.Program.Settings...)
	c.deploy("b1", good)
	c.deploy("b2", good)
	_, err := c.Deploy(t.Context(), c.binary(binary), bad, nil)
	c.mentions(err, "runs the build of version 2")
	notices := c.status().Notices
	if i := slices.IndexFunc(notices, func(n notice.Notice) bool { return n.Kind == "settings_put_back" }); i >= 0 {
		told = notices[i].Text
	}
	return string(must(c.Settings(t.Context()))(t).Text), told
}

func TestAnAutomaticRollbackPutsBackNoMoreSettingsThanItMust(t *testing.T) {
	const badFlag = "m.'" + answers500 + "' = true"
	for name, release := range map[string]struct{ binary, before, after, back string }{
		"a setting is removed":              {brokenBinary, "m.banner = 'hello'", "", "hello"},
		"a list cannot be matched":          {brokenBinary, "m.peers = [{host = 'a', port = 1}]", "m.peers = [{host = 'b'}]", "port"},
		"a flag is the fault":               {"b2", "", badFlag, ""},
		"a flag is the fault of two builds": {"b3", "", badFlag, ""},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				settings, told := rotateBadly(t, release.binary, release.before, release.after)
				if !strings.Contains(settings, "rotated") || !strings.Contains(settings, release.back) || strings.Contains(settings, answers500) || strings.Contains(told, "m.key") {
					t.Errorf("the settings are %q, and the notice is %q", settings, told)
				}
			})
		})
	}
}

func TestAKeyStaysRotatedWhenAnotherTextIsTheFault(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var revived error
		settings, told := rotateBadly(t, "b2", "m.mode = 'works'", "m.mode = '"+answers500+"'")
		if strings.Contains(settings, "leaked") {
			if revived = errors.New("the leaked key is back"); !strings.Contains(told, "m.key, m.mode") {
				t.Errorf("the notice is %q", told)
			}
		}
		knownbug.Expect(t, "bad-text-setting-revives-rotated-key", revived)
	})
}
