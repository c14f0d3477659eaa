package manager_test

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func judgedWithSettings(config string) admin.Deploy {
	d := judged(config)
	d.Release.Program.Settings = []string{"m.key", "m.mode"}
	return d
}

func TestAnAutomaticRollbackKeepsARotatedKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.deploy("b1", judgedWithSettings("m.key = 'old'"))
		good := c.deploy("b2", judgedWithSettings("m.key = 'old'"))
		_, err := c.Deploy(t.Context(), c.binary(brokenBinary), judgedWithSettings("m.key = 'new'"), nil)
		c.equal(errors.Is(err, admin.ErrBad), true)
		c.mentions(err, "version 4 runs the build of version 2\nsettings: does not restore m.key")
		c.allAdmit(4)
		back := c.status().Rollouts[3]
		c.equal([]any{back.Binary, back.Verdict}, []any{good.Binary, admin.Good})
		c.equal(string(must(c.Settings(t.Context()))(t).Text), "m.key = 'new'")
	})
}

func TestEarlierSettingsReturnOnceTheLaterHaveFailedWithTheEarlierBinary(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.deploy("b1", judgedWithSettings("m.mode = 'works'"))
		good := c.deploy("b2", judgedWithSettings("m.mode = 'works'"))
		_, err := c.deployBad(judgedWithSettings("m.mode = '"+answers500+"'"), nil)
		c.mentions(err, "version 5 runs the build of version 2\nsettings: changes m.mode")
		c.allAdmit(5)
		rollouts := c.status().Rollouts
		c.equal([]any{rollouts[3].Binary, rollouts[3].Verdict, rollouts[4].Binary}, []any{good.Binary, admin.Bad, good.Binary})
		c.equal(string(must(c.Settings(t.Context()))(t).Text), "m.mode = 'works'")
	})
}
