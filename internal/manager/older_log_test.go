package manager_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
)

func keeping(keepFor time.Duration, card string) admin.Deploy {
	d := withCard(card)
	d.Release.Program.Tables[0].KeepFor = keepFor
	return d
}

func (c *cluster) hasUser() bool {
	return must(c.storeClient().Get(c.Context(), kv.Key{Space: "users", Name: "ada"}))(c.T).Revision != 0
}

// cutTo returns at a deploy's cut.
func (c *cluster) cutTo(d admin.Deploy) {
	c.untilCut(func(ctx context.Context, progress func(admin.Rollout)) (admin.Rollout, error) {
		return c.Deploy(ctx, c.binary("next"), d, progress)
	})
}

func (c *cluster) untilCut(roll func(context.Context, func(admin.Rollout)) (admin.Rollout, error)) {
	deploying, giveUp := context.WithCancel(c.Context())
	defer giveUp()
	_, err := roll(deploying, func(r admin.Rollout) {
		if !r.Cut.IsZero() {
			giveUp()
		}
	})
	if deploying.Err() == nil {
		c.Fatalf("the deploy had no cut: %v", err)
	}
}

func TestManagersThatLoseACutStillLearnItsFieldsAndExpiry(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, keeping(20*time.Second, ""))
		restore := c.backUp()
		c.cutTo(keeping(time.Hour, "int"))
		restore(false)
		c.reaches("done")
		c.mentions(c.tryDeploy(keeping(time.Hour, "string")), "the field Card is stored as int")
		time.Sleep(30 * time.Second)
		c.equal(c.hasUser(), true)
	})
}

// The store's floor does not rise while the former version has a request in flight.
func TestAnOldDiskOfTheManagersDoesNotBringBackAShorterExpiry(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, keeping(20*time.Second, ""))
		manager, old := c.stopLeader(), t.TempDir()
		c.ok(os.CopyFS(old, os.DirFS(c.dirs[manager])))
		c.startManager(manager)
		node := c.puppets[0]
		node.with(func() { node.busy = true })
		c.cutTo(keeping(time.Hour, ""))
		c.stopLeader()
		node.stop()
		c.dirs[manager] = old
		c.startManager(manager)
		time.Sleep(30 * time.Second)
		c.equal(c.hasUser(), true)
	})
}

func TestAStoreThatIsTakenBackKeepsItsLongerExpiry(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, keeping(20*time.Second, ""))
		restore, servers := c.backUp(), c.storeClient().Map().Shards[0]
		c.deployAll(keeping(0, "int"))
		restore(true)
		c.reaches("done")
		c.ok(c.AddShard(t.Context(), servers))
		c.reaches("done")
		time.Sleep(30 * time.Second)
		c.equal(c.hasUser(), true)
		c.mentions(c.tryDeploy(keeping(0, "string")), "the field Card is stored as int")
	})
}

func TestASurveyDoesNotHoldUpTheCopyOfTheHistories(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.addStore()
		c.deployAll(withCard(""))
		store := c.storeClient()
		seal := func() []byte { return store.Inspect(t.Context(), store.Map().Shards[0]).Seal }
		// A survey that finds a record which is news to the managers lasts a second longer.
		claim := sealed{Known: true, Holds: schema.Holdings{"table0": {{schema.Numbered(0)}}}}
		_, _, err := store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "table0"}, Value: []byte{3, 0, 0, 0xa0}, Always: true, Version: 1})
		c.ok(err)
		c.ok(store.Reseal(t.Context(), 0, seal(), must(records.Encode(claim))(t)))
		c.eventually("a survey has begun", func() bool {
			claim = must(records.Decode[sealed](seal()))(t)
			return claim.Survey != 0 && claim.Histories != nil
		})
		mark := claim.Survey
		claim.Histories = nil
		c.ok(store.Reseal(t.Context(), 0, seal(), must(records.Encode(claim))(t)))
		c.ok(c.AwaitShards(t.Context()))
		c.eventually("the histories are copied again", func() bool {
			claim = must(records.Decode[sealed](seal()))(t)
			return claim.Histories != nil
		})
		c.equal(claim.Survey, mark)
		c.eventually("the survey has ended", func() bool { return !c.status().Store.Reading })
	})
}

func TestARestoredBuildWaitsForMachinesThatReturnLate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.deploy("b1", build(1, ""))
		restore := c.backUp()
		c.puppets[0].stop()
		restore(false)
		time.Sleep(rollout.DefaultPatience + time.Minute)
		c.addPuppet("late")
		c.eventually("the build serves", func() bool { return c.status().Serving != 0 })
	})
}

func (c *cluster) shorten() {
	brief := keeping(time.Minute, "")
	brief.Expire = []string{"users"}
	c.deployAll(brief)
}

// rollBack returns at the cut.
func (c *cluster) rollBack() {
	c.untilCut(func(ctx context.Context, progress func(admin.Rollout)) (admin.Rollout, error) {
		return c.Rollback(ctx, admin.Deploy{}, progress)
	})
}

func TestManagersThatLoseARollbackStillLearnItsExpiry(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, keeping(time.Hour, ""))
		c.shorten()
		restore := c.backUp()
		c.rollBack()
		restore(false)
		c.reaches("done")
		time.Sleep(2 * time.Minute)
		c.equal(c.hasUser(), true)
	})
}

func TestRestoredManagersLearnAnExpiryFromAShardThatReturnsLate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		shards := []*restartableStore{c.addRestartableStore(), c.addRestartableStore()}
		if ada := (kv.Key{Space: "users", Name: "ada"}); c.storeClient().Map().RunOf(ada.Slot()).Owner == 1 {
			slices.Reverse(shards)
		}
		owner, other := shards[0], shards[1]
		c.deployAll(keeping(time.Hour, ""))
		c.shorten()
		record := kv.Write{Key: kv.Key{Space: "users", Name: "ada"}, Value: []byte{3, 0, 0, 0xa0}, Always: true, Version: 2}
		_, _, err := c.storeClient().Swap(t.Context(), record)
		c.ok(err)
		restore := c.backUp()
		owner.stop()
		c.rollBack()
		other.stop()
		restore(false)
		owner.start()
		c.eventually("the operator vouches for the first", func() bool { return c.Vouch(t.Context()) == nil })
		c.eventually("the build serves", func() bool { return c.status().Serving != 0 })
		time.Sleep(2 * time.Minute)
		other.start()
		c.eventually("the operator vouches for the second", func() bool { return c.Vouch(t.Context()) == nil })
		time.Sleep(time.Minute)
		c.equal(c.hasUser(), true)
		c.equal(must(c.Tables(t.Context()))(t)[0].KeepFor, time.Hour)
	})
}

type restartableStore struct{ start, stop func() }

func (c *cluster) addRestartableStore() *restartableStore {
	s, address, dir := new(restartableStore), c.freeAddress(), c.TempDir()
	s.start = func() { s.stop = c.startStoreIn(dir, address) }
	s.start()
	c.ok(c.AddShard(c.Context(), []string{address}))
	return s
}
