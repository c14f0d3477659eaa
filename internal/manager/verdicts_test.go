package manager_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestABadBuildThatIsDeployedAgainIsNotCalledGood(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		// A breaking change keeps it from being rolled back.
		a, b := numberedForm(1), numberedForm(2)
		old, breaking := judged(""), judged(answers500)
		old.Release.Program.Tables = []schema.Table{{Name: "stock", Forms: []schema.Form{a}, Writable: 1}}
		breaking.Release.Program.Tables, breaking.AllowBreaking = []schema.Table{{Name: "stock", Forms: []schema.Form{b, a}, Writable: 1}}, true
		breaking.JudgeFor = 10 * time.Second
		c.deploy("b1", old)
		_, _ = c.deployBad(breaking, nil)
		c.equal(c.deploy("bad", breaking).Verdict, admin.Doubtful)
	})
}

func TestARestartDoesNotClearABadBuildThatWasRestored(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", judged(""))
		c.equal(c.deploy("b1", judged("")).Verdict, admin.Untested)
		broken := judged(answers500)
		broken.JudgeFor = 10 * time.Second
		bad, _ := c.deployBad(broken, nil)
		must(c.Rollback(t.Context(), admin.Deploy{To: bad.Version}, nil))(t)
		c.equal(c.deploy("bad", broken).Verdict, admin.Doubtful)
	})
}

func TestABackupFromABadBuildsWatchBringsBackNoBadBuild(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", judged(""))
		c.deploy("b2", judged(""))
		broken := judged(answers500)
		broken.JudgeFor = 10 * time.Second
		var restore func(forgetShards bool)
		bad, _ := c.deployBad(broken, func(r admin.Rollout) {
			if restore == nil && r.Version == 3 && r.State == admin.Draining {
				restore = c.backUp()
			}
		})
		restore(false)
		var serving admin.Rollout
		c.eventually("a build serves again", func() bool {
			status := c.status()
			serving = status.Rollouts[len(status.Rollouts)-1]
			return serving.State == admin.Done && serving.Version == status.Serving
		})
		var wrong error
		if serving.Binary == bad.Binary {
			wrong = fmt.Errorf("the bad build serves as version %d, with the verdict %q", serving.Version, serving.Verdict)
		}
		knownbug.Expect(t, "restore-ends-a-watch", wrong)
	})
}
