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

func TestARollbackRestoresTheSettingsInOneStep(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.deploy("b1", judgedWithSettings("m.mode = ''"))
		good := c.deploy("b2", judgedWithSettings("m.mode = ''"))
		_, err := c.deployBad(judgedWithSettings("m.mode = '"+answers500+"'"), nil)
		c.mentions(err, "version 4 runs the build of version 2\nsettings: changes m.mode")
		c.allAdmit(4)
		rollouts := c.status().Rollouts
		c.equal(rollouts[3].Binary, good.Binary)
		c.equal(string(must(c.Settings(t.Context()))(t).Text), "m.mode = ''")
	})
}

// Each of these releases is bad, and has settings that the earlier binary cannot run with.
func TestABadReleaseIsUndoneEvenIfItsSettingsCannotStay(t *testing.T) {
	for name, settings := range map[string]struct{ before, after string }{
		"a value that the earlier binary rejects": {"m.mode = ''", "m.mode = '" + needsBroken + "'"},
		"an item of which it knows more":          {"m.peers = [{host = 'a', port = 1}]", "m.peers = [{host = 'a'}, {host = 'c'}]"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 3, shortLease)
				before, after := judged(settings.before), judged(settings.after)
				before.Release.Program.Settings = []string{"m.mode", "m.peers.host", "m.peers.port"}
				after.Release.Program.Settings = []string{"m.mode", "m.peers.host"}
				c.deploy("b1", before)
				good := c.deploy("b2", before)
				_, err := c.Deploy(t.Context(), c.binary(brokenBinary), after, nil)
				c.mentions(err, "runs the build of version 2\nsettings: ")
				rollouts := c.status().Rollouts
				back := rollouts[len(rollouts)-1]
				c.allAdmit(back.Version)
				c.equal([]any{back.Binary, rollouts[2].Undone}, []any{good.Binary, back.Version})
				c.equal(string(must(c.Settings(t.Context()))(t).Text), settings.before)
			})
		})
	}
}

func TestAChangeThatWasExpectedDoesNotCountAgainstTheKeptSettings(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		twoRoutes := func(config string) admin.Deploy {
			d := judgedWithSettings(config)
			program := build(2*chainLength, config).Release.Program
			program.Settings = d.Release.Program.Settings
			d.Release.Program = program
			return d
		}
		c.deploy("b1", twoRoutes("m.key = 'old'"))
		c.deploy("b2", twoRoutes("m.key = 'old'"))
		rotated := twoRoutes("m.key = '" + rejectsFirstRoute + "'")
		rotated.Exempt = []string{rotated.Release.Program.Routes[0].Pattern}
		_, err := c.Deploy(t.Context(), c.binary(brokenBinary), rotated, nil)
		c.mentions(err, "version 4 runs the build of version 2\nsettings: does not restore m.key")
		c.equal(c.status().Rollouts[3].Verdict, admin.Good)
	})
}
