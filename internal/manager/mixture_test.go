package manager_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

// reshaped has bad releases that no rollback could undo, without a revoked key or a mixture of the two files.
// Where there is a guest, it may only read, and an earlier value or an earlier default would let it write.
var reshaped = map[string]struct{ binary, before, after string }{
	"a new field narrows a grant": {
		brokenBinary, "m.key = 'hello'\n[[m.peers]]\nhost = 'owner'",
		"m.key = 'welcome'\n[[m.peers]]\nhost = 'owner'\n[[m.peers]]\nhost = 'guest'\nreadonly = true",
	},
	"a new setting narrows a grant":   {brokenBinary, "m.key = 'owner'\nm.mode = 6", "m.key = 'guest'\nm.mode = 7\nm.added = 4"},
	"a new setting narrows a text":    {brokenBinary, "m.key = 'owner'", "m.key = 'guest'\nm.added = 4"},
	"a new default narrows a grant":   {brokenBinary, "m.key = 'visitor'\nm.mode = 4", "m.key = 'guest'"},
	"a flag is the fault":             {"b3", "m.key = 'owner'\nm.mode = 6", "m.key = 'guest'\nm.mode = 4\nm.'" + answers500 + "' = true"},
	"only the settings changed":       {"b2", "m.key = 'owner'\nm.mode = 6", "m.key = 'guest'\nm.mode = 4\nm.'" + answers500 + "' = true"},
	"a flag lies beside the key":      {"b2", "m.link = {key = 'leaked'}", "m.link = {key = 'new', '" + answers500 + "' = true}"},
	"a flag comes with a list":        {"b2", "m.key = ['leaked']", "m.key = ['new']\nm.'" + answers500 + "' = true"},
	"a flag takes the key's place":    {"b2", "m.link = {key = 'leaked'}", "m.link = {'" + answers500 + "' = true}"},
	"it removes a setting":            {brokenBinary, "m.key = 'leaked'\nm.mode = 1\nm.banner = 1", "m.key = 'new'\nm.mode = 2"},
	"it removes another text":         {brokenBinary, "m.key = 'leaked'\nm.banner = 'hello'", "m.key = 'new'"},
	"it removes the key's setting":    {brokenBinary, "m.formerly = 'leaked'", ""},
	"it adds a setting inside braces": {brokenBinary, "m = {key = 'leaked', mode = 1}", "m = {key = 'new', mode = 2, added = 1}"},
	"the key has another name":        {brokenBinary, "m.formerly = 'leaked'", "m.added = 'new'"},
	"its item can be matched no more": {brokenBinary, "m.peers = [{host = 'leaked', port = 1}]", "m.peers = [{host = 'new'}]"},
}

const apartLine = "secrets = \"apart\"\n"

func eachReshaped(t *testing.T, test func(t *testing.T, binary, before, after string)) {
	for name, release := range reshaped {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) { test(t, release.binary, release.before, release.after) })
		})
	}
}

func (c *cluster) settings() string { return string(must(c.Settings(c.Context()))(c.T).Text) }

// The release is refused until the operator has done as the error says.
func TestABadReleaseThatRotatesAKeyAndReshapesItsSettingsIsRolledBack(t *testing.T) {
	eachReshaped(t, func(t *testing.T, binary, before, after string) {
		c, err := deployOver(t, binary, before, after)
		c.mentions(err, `secrets = "apart"`)
		c.equal(c.status().Serving, 2)
		good, bad := releasesOf(apartLine+before, apartLine+after)
		c.deploy("b2", good)
		_, err = c.Deploy(t.Context(), c.binary(binary), bad, nil)
		c.mentions(err, "runs the build of version 3")
		c.equal(c.settings(), apartLine+before)
		c.equal(c.noticeText("bad_release_serves"), "")
	})
}

func TestARollbackThatKeepsTextsServesAFileThatSomebodyDeployed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const after = "[m]\nmode = 1\nkey = 'rotated' # today"
		c, err := deployOver(t, brokenBinary, "m.key = 'leaked'\nm.mode = 1", after)
		c.mentions(err, "runs the build of version 2")
		c.equal(c.settings(), after)
	})
}

// Managers of an earlier release accepted such a deploy even if it was judged.
func TestTheRollbackOfABinaryServesNoSettingsThatNobodyDeployedWithIt(t *testing.T) {
	eachReshaped(t, func(t *testing.T, binary, before, after string) {
		c := startCluster(t, 1, 3, shortLease)
		good, bad := releasesOf(before, after)
		bad.JudgeFor = -1
		c.deploy("b1", good)
		c.deploy(binary+"'", bad)
		_, err := c.Rollback(t.Context(), admin.Deploy{}, nil)
		c.mentions(err, "run `placewell rollback 1 --with-settings`")
		c.equal(c.settings(), after)
		must(c.Rollback(t.Context(), admin.Deploy{To: 1, WithSettings: true}, nil))(t)
		c.equal(c.settings(), before)
	})
}

func TestADeployIsComparedWithTheSettingsThatServeInItsTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		good, next := releasesOf("m.key = 'leaked'", "m.key = 'new'\nm.added = 1")
		c.deploy("b1", good)
		rehearsal := next
		rehearsal.DryRun = true
		_, err := c.Deploy(t.Context(), c.binary("b2"), rehearsal, nil)
		c.mentions(err, "could not be rolled back")

		// The deploy that it waits for never serves.
		ended := make(chan error)
		queue := func(binary string, d admin.Deploy) {
			queued := make(chan struct{})
			announce := sync.OnceFunc(func() { close(queued) })
			go func() {
				_, err := c.Deploy(t.Context(), c.binary(binary), d, func(admin.Rollout) { announce() })
				announce()
				ended <- err
			}()
			<-queued
		}
		queue("b1", build(3, hangs))
		queue("b2", next)
		must(c.Abort(t.Context(), 2))(t)
		c.mentions(errors.Join(<-ended, <-ended), "could not be rolled back")
		c.equal(c.status().Serving, 1)
	})
}

func TestTheFixOfABadReleaseThatServesIsNotRefusedForItsTexts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, err := deployOver(t, "b2", "m.key = 'leaked'", "m.key = '"+answers500+"'")
		c.mentions(err, "STILL SERVES")
		_, fix := releasesOf("", "m.key = 'new'\nm.added = 1")
		c.deploy("b3", fix)
		c.equal(c.noticeText("bad_release_serves"), "")
	})
}
