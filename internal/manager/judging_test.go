package manager_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/cluster/schema"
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
}

func TestANewLeaderGoesOnJudging(t *testing.T) {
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
}

func TestNoVerdictGoesBackOverABreakingChange(t *testing.T) {
	c := startCluster(t, 1, 2, shortLease)
	a, b := schema.Form{ID: 1, Label: "A"}, schema.Form{ID: 2, Label: "B"}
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
}

func TestARollbackIsAimed(t *testing.T) {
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

	_, err := c.Rollback(t.Context(), admin.Deploy{To: 4}, nil)
	c.mentions(err, "no longer kept")
	for range 2 {
		r := must(c.Rollback(t.Context(), admin.Deploy{To: 1}, nil))(t)
		c.equal([2]uint64{r.Version, r.Restores}, [2]uint64{7, 1})
	}
	c.allAdmit(7)
}
