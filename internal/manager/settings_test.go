package manager_test

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestKeptSettingsAreThoseThatServeAtTheTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		expected := func() admin.Settings { return must(c.Settings(t.Context()))(t) }
		keeping := func() admin.Deploy {
			d := build(3, string(expected().Text))
			d.KeepSettings = true
			return d
		}
		serves := func(want string) {
			t.Helper()
			c.puppets[0].with(func() { c.equal(string(c.puppets[0].orders.Versions[0].Release.Config), want) })
			c.equal(string(expected().Text), want)
			c.equal(expected().Pending, false)
		}
		c.equal(expected().Version, 0)
		c.deploy("b1", build(3, "first"))

		// The settings of a rollout that is dropped must not come back with the one behind it.
		stuck := c.begin("b2", build(3, hangs))
		c.equal(string(expected().Text), hangs)
		c.equal(expected().Pending, true)
		behind := c.begin("b3", keeping())
		must(c.Abort(t.Context(), 2))(t)
		c.equal(stuck().State, admin.Dropped)
		c.equal(behind().State, admin.Done)
		serves("first")

		// Nor may a deploy undo a change of settings that overtook it.
		late := keeping()
		c.deploy("b4", build(3, "second"))
		c.deploy("b5", late)
		serves("second")
	})
}

func TestNamedSettingsRepeatOnlyARolloutThatHasThem(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", build(3, "first"))
		stuck := c.begin("b2", build(3, hangs))
		keeping := build(3, hangs)
		keeping.ID, keeping.KeepSettings = "mended", true
		behind := c.begin("b3", keeping)
		c.equal(c.status().Rollouts[2].SettingsPending, true)

		named := keeping
		named.KeepSettings = false
		_, err := c.Deploy(t.Context(), c.binary("b3"), named, func(admin.Rollout) { _, _ = c.Abort(t.Context(), 2) })
		c.mentions(err, "when its turn comes")
		must(c.Abort(t.Context(), 2))(t)
		stuck()
		c.equal(behind().SettingsPending, false)

		// The managers forget the settings of a build that is too old to roll back to.
		for i := range rollout.MaxBuilds {
			c.deploy(fmt.Sprint("later", i), build(3, "first"))
		}
		_, err = c.Deploy(t.Context(), c.binary("b3"), named, nil)
		c.mentions(err, "no longer serves")
	})
}
