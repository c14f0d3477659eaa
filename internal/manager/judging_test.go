package manager_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
)

func judged(config string) admin.Deploy {
	d := build(3, config)
	d.JudgeFor = 3 * time.Second
	return d
}

// deployBad returns what Deploy does for a version that must be judged bad.
func (c *cluster) deployBad(d admin.Deploy, progress func(admin.Rollout)) (admin.Rollout, error) {
	c.Helper()
	bad, err := c.Deploy(c.Context(), c.binary("bad"), d, progress)
	if !errors.Is(err, admin.ErrBad) || bad.Verdict != admin.Bad {
		c.Fatalf("%v: %+v", err, bad)
	}
	c.mentions(err, "/r0: ")
	return bad, err
}

func TestABadVersionIsRolledBackAndAGoodOneStands(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.equal(c.deploy("b1", judged("")).Verdict, "")
		good := c.deploy("b2", judged(""))
		c.equal(good.Verdict, admin.Good)
		bad, err := c.deployBad(judged(answers500), nil)
		c.mentions(err, "version 4 runs the build of version 2")
		c.allAdmit(bad.Undone)
		status := c.status()
		back := status.Rollouts[3]
		if back.Binary != good.Binary || back.Verdict != "" || back.By != "placewell" || status.Routes[0].Statuses["5xx"] == 0 {
			t.Errorf("the rollback is %+v, and the route %+v", back, status.Routes[0])
		}
		// An operator who has not noticed goes no further back.
		c.equal(must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t).Version, back.Version)

		unjudged := build(3, answers500)
		c.equal(c.deploy("bad", unjudged).Verdict, "")
		c.allAdmit(5)
	})
}

func TestANewLeaderGoesOnJudging(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, shortLease)
		c.deploy("b1", judged(""))
		c.deploy("b2", judged(""))
		var once sync.Once
		bad, err := c.deployBad(judged(answers500), func(r admin.Rollout) {
			if r.State == admin.Draining {
				once.Do(func() { c.stopLeader() })
			}
		})
		// Only the last leader's notes can have told it of version 2's requests.
		if c.allAdmit(bad.Undone); strings.Contains(err.Error(), "0 of 0 under") {
			t.Error(err)
		}
	})
}

func TestNoVerdictGoesBackOverABreakingChange(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		a, b := numberedForm(1), numberedForm(2)
		old, breaking := judged(""), judged(answers500)
		old.Release.Program.Tables = []schema.Table{{Name: "stock", Forms: []schema.Form{a}, Writable: 1}}
		breaking.Release.Program.Tables, breaking.AllowBreaking = []schema.Table{{Name: "stock", Forms: []schema.Form{b, a}, Writable: 1}}, true
		c.deploy("b1", old)
		bad, err := c.deployBad(breaking, nil)
		c.mentions(err, "STILL SERVES")
		c.mentions(err, `table "stock"`)
		c.allAdmit(bad.Version)

		// A later rollback passes over the build that was judged bad.
		fixed := breaking
		fixed.Release.Config, fixed.JudgeFor = nil, -1
		c.deploy("fixed", fixed)
		_, err = c.Rollback(t.Context(), admin.Deploy{}, nil)
		c.mentions(err, `table "stock"`)
		c.equal(must(c.Rollback(t.Context(), admin.Deploy{To: bad.Version}, nil))(t).Binary, bad.Binary)
	})
}
