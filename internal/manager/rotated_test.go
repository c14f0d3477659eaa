package manager_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// releasesOf returns two judged deploys, whose binaries have some settings in common.
func releasesOf(before, after string) (good, bad admin.Deploy) {
	good, bad = judged(before), judged(after)
	bad.Release.Program.Settings = []string{"m.key", "m.mode", "m." + answers500, "m.peers.host", "m.link.key", "m.link." + answers500}
	good.Release.Program.Settings = append([]string{"m.banner", "m.formerly", "m.peers.port"}, bad.Release.Program.Settings...)
	bad.Release.Program.Settings = append(bad.Release.Program.Settings, "m.added", "m.peers.readonly")
	return good, bad
}

// deployOver deploys a binary and settings over a good version 2.
func deployOver(t *testing.T, binary, before, after string) (*cluster, error) {
	c := startCluster(t, 1, 3, shortLease)
	good, bad := releasesOf(before, after)
	c.deploy("b1", good)
	c.deploy("b2", good)
	_, err := c.Deploy(t.Context(), c.binary(binary), bad, nil)
	return c, err
}

func (c *cluster) noticeText(kind string) string {
	notices := c.status().Notices
	if i := slices.IndexFunc(notices, func(n notice.Notice) bool { return n.Kind == kind }); i >= 0 {
		return notices[i].Text
	}
	return ""
}

func TestAKeyStaysRotatedWhenAnotherTextIsTheFault(t *testing.T) {
	for name, release := range map[string]struct{ binary, before, after string }{
		"with the same binary":           {"b2", "m.key = 'leaked'\nm.mode = 'works'", "m.key = 'new'\nm.mode = '" + answers500 + "'"},
		"with another binary":            {"b3", "m.key = 'leaked'\nm.mode = 'works'", "m.key = 'new'\nm.mode = '" + answers500 + "'"},
		"the key itself fails requests":  {"b2", "m.key = 'leaked'", "m.key = '" + answers500 + "'"},
		"the earlier binary rejects it":  {brokenBinary, "m.key = 'leaked'", "m.key = '" + needsBroken + "'"},
		"it was removed from a list":     {"b2", "m.key = ['a', 'leaked']", "m.key = ['a', '" + answers500 + "']"},
		"another item has the same text": {"b2", "m.key = [{user = 'a', role = 'admin'}]", "m.key = [{user = 'a', role = '" + answers500 + "'}, {user = 'b', role = 'admin'}]"},
		"a narrower item is left":        {"b2", "m.key = [{user = 'a', at = 'x'}, {user = 'a'}]", "m.key = [{user = 'a', at = 'x'}, {user = '" + answers500 + "'}]"},
		"it was the key of a map":        {"b2", "m.key = {leaked = 1}", "m.key = {'" + answers500 + "' = 1}"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c, err := deployOver(t, release.binary, release.before, release.after)
				c.mentions(err, "run `placewell rollback 2 --with-settings`")
				c.equal(strings.Contains(err.Error(), "it was rolled back"), false)
				c.equal(strings.Contains(string(must(c.Settings(t.Context()))(t).Text), "leaked"), false)
				c.equal(c.noticeText("bad_release_serves") != "", true)

				must(c.Rollback(t.Context(), admin.Deploy{To: 2, WithSettings: true}, nil))(t)
				c.equal(string(must(c.Settings(t.Context()))(t).Text), release.before)
				c.equal(c.noticeText("bad_release_serves"), "")
			})
		})
	}
}

// The deploy should be refused or rolled back.
func TestABadBinaryDoesNotServeOnWithATextThatOnlyItAccepts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, wrong := deployOver(t, brokenBinary, "m.mode = 'first'", "m.mode = '"+needsBroken+"'")
		c.equal(wrong != nil, true)
		if c.noticeText("bad_release_serves") == "" {
			wrong = nil
		}
		knownbug.Expect(t, "rollback-keeps-text-that-earlier-binary-rejects", wrong)
	})
}
