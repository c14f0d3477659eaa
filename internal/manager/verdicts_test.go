package manager_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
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
	for name, moment := range map[string]func(admin.Rollout) bool{
		"before its verdict": func(r admin.Rollout) bool { return r.Version == 3 && r.State == admin.Draining },
		"as it is undone":    func(r admin.Rollout) bool { return r.Verdict == admin.Bad },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 2, shortLease)
				c.deploy("b1", judged(""))
				good := c.deploy("b2", judged(""))
				broken := judged(answers500)
				broken.JudgeFor = 10 * time.Second
				var restore func(forgetShards bool)
				_, _ = c.deployBad(broken, func(r admin.Rollout) {
					if restore == nil && moment(r) {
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
				c.equal(serving.Binary, good.Binary)
			})
		})
	}
}

func TestABackupFromAGoodBuildsWatchKeepsIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", judged(""))
		var restore func(forgetShards bool)
		good := must(c.Deploy(t.Context(), c.binary("b2"), judged(""), func(r admin.Rollout) {
			if restore == nil && r.State == admin.Draining {
				restore = c.backUp()
			}
		}))(t)
		restore(false)
		var serving admin.Rollout
		c.eventually("a build serves again", func() bool {
			status := c.status()
			serving = status.Rollouts[len(status.Rollouts)-1]
			return serving.State == admin.Done && serving.Version == status.Serving
		})
		c.equal([]any{serving.Binary, serving.Verdict}, []any{good.Binary, admin.Good})
	})
}
