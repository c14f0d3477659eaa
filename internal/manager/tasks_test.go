package manager_test

import (
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

const chore = "m0.Chore"

// withChore returns a build that has a kind of task, with a schedule unless that is 0.
func withChore(schedule uint64) admin.Deploy {
	d, form := build(2, ""), schema.Form{ID: 1, Label: "int", Fields: []schema.Field{{Type: "int"}}}
	d.Release.Program.Tables = []schema.Table{{Name: queue.SpacePrefix + chore, Forms: []schema.Form{form}, Writable: 1}}
	d.Release.Program.Methods = append(d.Release.Program.Methods, control.Method{Name: chore, Timeout: time.Second, Schedule: schedule})
	return d
}

func startWithChores(t *testing.T) *cluster {
	c := startCluster(t, 1, 1, shortLease)
	c.addStore()
	c.deploy("with", withChore(0))
	return c
}

func (c *cluster) storeChore(store kv.Store, state queue.State) {
	task := queue.Task{Space: queue.SpacePrefix + chore, State: state, Time: kv.InstantOf(time.Now().Add(48 * time.Hour)), ID: "a"}
	c.ok(kv.Enqueue(c.Context(), store, kv.Writer{Version: 1}, task.Key(), []byte{3, 0, 0, 0}))
}

func TestADeployIsDroppedForTasksThatAreSentWhileItStarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithChores(t)
		p := c.puppets[0]
		p.with(func() { p.fault = hangs })
		without := c.begin("without", build(2, ""))
		c.reaches("starting")
		c.storeChore(c.storeClient(), queue.Waiting)
		p.with(func() { p.fault = "" })
		c.equal(without().State, admin.Dropped)
		c.mentions(without().Reason, "lacks the task "+chore)
	})
}

func TestADeployNamesTheTasksThatTheOldVersionSendsAsItDrains(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithChores(t)
		p := c.puppets[0]
		p.with(func() { p.busy = true })
		without := c.begin("without", build(2, ""))
		c.reaches(admin.Draining)
		c.storeChore(c.storeClient(), queue.Waiting)
		p.with(func() { p.busy = false })
		c.mentions(without().Reason, chore)
		c.eventually("a notice names them", func() bool { return c.noticeText("tasks_stranded") != "" })
	})
}

func TestTheDropsThatARefusalAdvisesLeaveNoTask(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, states := startWithChores(t), map[string]queue.State{}
		store := c.storeClient()
		for _, state := range []queue.State{queue.Waiting, queue.Running, queue.Held, queue.Failed} {
			c.storeChore(store, state)
			states[state.String()] = state
		}
		refusal := c.tryDeploy(build(2, ""))
		c.mentions(refusal, "lacks the task")
		for _, m := range regexp.MustCompile("`placewell task drop (\\S+) --state (\\w+) --all`").FindAllStringSubmatch(refusal.Error(), -1) {
			must(queue.Selection{Kind: m[1], State: states[m[2]]}.Drop(t.Context(), store))(t)
		}
		c.equal(c.deploy("without", build(2, "")).Reason, "")
	})
}

// period waits until the first machine has been told that of a version.
func (c *cluster) period(version control.Version) (period schema.Period) {
	c.eventually("it has its periods", func() (told bool) {
		c.puppets[0].with(func() {
			if policy := c.puppets[0].orders.Find(version).Data; policy != nil {
				period, told = policy.Periods[chore], policy.Serving == version
			}
		})
		return told
	})
	return period
}

func TestAPeriodLastsWhileEveryVersionHasItsSchedule(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, older := startCluster(t, 1, 1, shortLease), withChore(0)
		c.addStore()
		older.Release.Program.Release = release.Previous
		c.deploy("older", older)
		c.deploy("first", withChore(7))
		first := c.period(2)
		c.equal(first.MayBeOlder, true)
		c.deploy("same", withChore(7))
		c.equal(c.period(3), first)
		none := c.period(c.deploy("without", withChore(0)).Version)
		c.equal(none, schema.Period{Version: 4, Since: none.Since, After: first.Since})
		back := must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
		returned := c.period(back.Version)
		if early := back.Cut.Sub(kv.Instant(returned.Since).Time()); early.Abs() > time.Second {
			t.Errorf("the schedule returns %v before its cut", early)
		}
		c.equal(returned, schema.Period{Schedule: 7, Version: back.Version, Since: returned.Since, After: first.Since, Ended: none.Since})
		c.equal(c.period(c.deploy("changed", withChore(9)).Version).After, returned.Since)
	})
}

func TestADeployIsDroppedForAnEarlierNodeThatComesUpWhileItStarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.deploy("first", build(2, ""))
		second := c.begin("second", build(2, hangs))
		c.reaches("starting")
		old := newPuppet("old", c.memory)
		old.machine.Release = release.Previous
		c.start(func(ctx context.Context) { old.run(ctx, c.nodeDialer, c.addresses) })
		c.mentions(second().Reason, "needs every node to run")
	})
}
