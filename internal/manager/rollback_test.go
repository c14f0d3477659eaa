package manager_test

import (
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestARollbackIsAimedAndCanBeUndone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		for _, binary := range []string{"b1", "b2", "b3", "b4", "b4"} {
			d := build(3, "")
			if d.Commit, d.By, d.Message = "c-"+binary, "ann", "ship it"; binary == "b4" {
				d.Release.Config = []byte("[m0]\ntoken = 'secret'\n")
			}
			c.deploy(binary, d)
		}
		if r := c.status().Rollouts[3]; r.Commit != "c-b4" || r.By != "ann" || r.Message != "ship it" || r.Settings != "adds m0.token" {
			t.Errorf("history has %+v", r)
		}
		for version, why := range map[uint64]string{5: "serves now", 9: "no version 9"} {
			_, err := c.Rollback(t.Context(), admin.Deploy{To: version}, nil)
			c.mentions(err, why)
		}

		// Those who race make one rollback, and so does one who comes late. It passes over version 4, which is version 5's twin.
		var racers sync.WaitGroup
		rollBack := func() {
			r, err := c.Rollback(t.Context(), admin.Deploy{}, nil)
			if err != nil || r.Version != 6 || r.Restores != 3 || r.Commit != "c-b3" || r.Settings != "removes m0.token" {
				t.Errorf("%v: %+v", err, r)
			}
		}
		for range 3 {
			racers.Go(rollBack)
		}
		racers.Wait()
		rollBack()

		for range 2 {
			r := must(c.Rollback(t.Context(), admin.Deploy{To: 1}, nil))(t)
			c.equal([2]uint64{r.Version, r.Restores}, [2]uint64{7, 1})
		}
		c.allAdmit(7)

		// Every build that a rollback has left can be restored by name.
		r := must(c.Rollback(t.Context(), admin.Deploy{To: 4, WithSettings: true}, nil))(t)
		c.equal(r.Restores, 4)
		c.equal(r.Settings, "adds m0.token")
	})
}

func TestARollbackDropsADeployThatBeganBeforeIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		since := func(version uint64, id string) admin.Deploy {
			d := build(3, "")
			d.Since, d.ID = version, id
			return d
		}
		c.deploy("b1", since(1, "first"))
		c.equal(c.deploy("b2", since(1, "second")).State, admin.Done)
		c.equal(must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t).Version, 3)

		// A repeat under the same id reports on the first, as it does for one that was queued.
		for _, d := range []admin.Deploy{since(3, "late"), since(5, "late")} {
			late := c.deploy("b3", d)
			c.equal(late.Version, 4)
			c.equal(late.State, admin.Dropped)
			c.equal(late.Reason, "overtaken by a rollback, version 3")
		}
		c.allAdmit(3)
		c.equal(c.deploy("b3", since(4, "fix")).State, admin.Done)
		c.allAdmit(5)
	})
}

func TestARepeatedRollbackDropsADeployThatBeganBeforeIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", build(3, ""))
		c.deploy("b2", build(3, ""))
		must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
		d := build(3, "")
		d.Since, d.RepeatedRollbacks = 4, new(c.status().RepeatedRollbacks)
		c.equal(must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t).Version, 3)
		c.equal(c.deploy("b3", d).Reason, "overtaken by a rollback, version 3")
		d.Since, d.RepeatedRollbacks = 5, new(c.status().RepeatedRollbacks)
		c.equal(c.deploy("b3", d).State, admin.Done)
	})
}
