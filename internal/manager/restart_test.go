package manager_test

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
)

// startWithKey deploys some binaries in turn, whose settings name a secret.
func startWithKey(t *testing.T, binaries ...string) *cluster {
	c := startCluster(t, 1, 3, shortLease)
	c.setKey("first")
	for _, binary := range binaries {
		c.deploy(binary, apart(""))
	}
	return c
}

// beginSettingKey returns once the restart is queued.
func (c *cluster) beginSettingKey(value string) (wait func() admin.Rollout) {
	queued, done := make(chan struct{}, 1), make(chan struct{})
	var r admin.Rollout
	var err error
	go func() {
		defer close(done)
		r, err = c.ChangeSecrets(c.Context(), admin.SecretsChange{Set: map[string]string{"key": value}}, func(admin.Rollout) {
			select {
			case queued <- struct{}{}:
			default:
			}
		})
	}()
	<-queued
	return func() admin.Rollout {
		<-done
		c.ok(err)
		return r
	}
}

func TestARollbackAfterASecretDoesNotGoBackTwice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithKey(t, "b1", "b2", "b3")
		back := must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
		restart := c.setKey("second")
		c.equal(must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t).Version, back.Version)
		time.Sleep(2 * time.Minute)
		_, err := c.Rollback(t.Context(), admin.Deploy{}, nil)
		c.mentions(err, "is a rollback already")
		c.equal(c.status().Serving, restart.Version)
	})
}

func TestARepeatedRollbackDropsNoRestartForASecret(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithKey(t, "b1", "b2")
		must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
		wait := c.beginSettingKey("second")
		must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
		c.equal(strings.Contains(string(c.runs(wait().Version).Config), "second"), true)
	})
}

func TestASecretThatARollbackOvertakesIsReportedAsServing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithKey(t, "b1", "b2")
		wait := c.beginSettingKey("second")
		back := must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
		c.equal(wait().Version, back.Version)
		c.equal(strings.Contains(string(c.runs(back.Version).Config), "second"), true)
	})
}

func TestABadBuildStaysBadWhenASecretRestartsIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithKey(t)
		// A breaking change keeps it from being rolled back.
		a, b := numberedForm(1), numberedForm(2)
		old, breaking := apart(""), apart(answers500)
		old.Release.Program.Tables = []schema.Table{{Name: "stock", Forms: []schema.Form{a}, Writable: 1}}
		breaking.Release.Program.Tables, breaking.AllowBreaking = []schema.Table{{Name: "stock", Forms: []schema.Form{b, a}, Writable: 1}}, true
		c.deploy("b1", old)
		_, _ = c.deployBad(breaking, nil)
		c.setKey("second")
		c.equal(strings.Contains(c.noticeText("bad_release_serves"), "Version 2"), true)
	})
}

func TestASecretEmptiesNoIndexWithoutConsent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, d, index := startWithKey(t), apart(""), schema.IndexName(`"From"`, 1)
		d.Release.Program.Tables = []schema.Table{
			{Name: "logins", Forms: []schema.Form{numberedForm(1)}, Writable: 1, Indexes: []string{index}, Refilled: []string{index}},
		}
		c.deploy("b1", d)
		change := admin.SecretsChange{Set: map[string]string{"key": "second"}}
		_, err := c.ChangeSecrets(t.Context(), change, nil)
		c.mentions(err, "state.StableMethods")
		c.equal(must(c.Secrets(t.Context()))(t)[0].Stale, false)
		change.AllowBreaking = true
		c.equal(must(c.ChangeSecrets(t.Context(), change, nil))(t).Version, 2)
	})
}

func TestNoRollbackToTheSameBinaryRevivesARotatedSecretUnasked(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.deploy("b1", judgedWithSettings("m.key = 'leaked'"))
		c.setKey("leaked")
		c.deploy("b1", apart(""))
		must(c.Rollback(t.Context(), admin.Deploy{DryRun: true}, nil))(t)
		c.setKey("rotated")
		for _, d := range []admin.Deploy{{}, {To: 1}} {
			_, err := c.Rollback(t.Context(), d, nil)
			c.mentions(err, "m.key may be a key that you have revoked")
		}
		back := must(c.Rollback(t.Context(), admin.Deploy{WithSettings: true}, nil))(t)
		c.equal(string(c.runs(back.Version).Config), "m.key = 'leaked'")
	})
}

func TestNoRollbackRevivesARotatedSecretWhoseSettingWasRenamed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const refusal = "m.formerly may be a key that you have revoked"
		c, before := startCluster(t, 1, 3, shortLease), judged("m.formerly = 'leaked'")
		before.Release.Program.Settings = []string{"m.formerly", "m.mode"}
		c.deploy("b1", before)
		c.setKey("leaked")
		rehearse := func() error {
			_, err := c.Rollback(t.Context(), admin.Deploy{To: 1, DryRun: true}, nil)
			return err
		}

		// While the secret has both names, the rotation alone decides.
		both := judged(apartLine + "m.formerly = '${secret:key}'\nm.key = '${secret:key}'")
		both.Release.Program.Settings = []string{"m.formerly", "m.key", "m.mode"}
		c.deploy("b2", both)
		c.ok(rehearse())
		c.setKey("rotated")
		c.mentions(rehearse(), refusal)

		// The refusal outlasts the former name.
		c.deploy("b3", apart(""))
		_, err := c.Rollback(t.Context(), admin.Deploy{To: 1}, nil)
		c.mentions(err, refusal)
		back := must(c.Rollback(t.Context(), admin.Deploy{To: 1, WithSettings: true}, nil))(t)
		c.equal(string(c.runs(back.Version).Config), "m.formerly = 'leaked'")
	})
}

func TestTheNameOfASecretNeverBecomesAValue(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithKey(t)
		for file, want := range map[string]string{
			"m.key = '${secret:key}'":                     `the line secrets = "apart"`,
			"m.key = ['Bearer ${secret:key}']":            `the line secrets = "apart"`,
			"m.key = {'${secret:key}' = 1}":               `the line secrets = "apart"`,
			"secrets = 'apart'\nm.key = '${Secret:key}'":  "and nothing else",
			"secrets = 'apart'\nm.key = '${secrets.key}'": "and nothing else",
		} {
			_, err := c.Deploy(t.Context(), c.binary("b1"), judgedWithSettings(file), nil)
			c.mentions(err, want)
		}
	})
}
