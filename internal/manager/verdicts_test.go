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
