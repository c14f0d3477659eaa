package manager_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// witnessLease is long enough to tell a wait for it from a shard's start.
	witnessLease = 30 * time.Second
	// shardStart bounds the time that a restarted shard needs if every machine answers.
	shardStart = 6 * time.Second
)

func (c *cluster) storeServes() bool {
	ctx, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	_, err := c.storeClient().Get(ctx, kv.Key{Space: "any", Name: "key"})
	return err == nil
}

// wantServiceAfter requires the store to serve again, no sooner and no later than the given times from since.
func (c *cluster) wantServiceAfter(since time.Time, least, most time.Duration) {
	c.Helper()
	c.eventually("the store serves", c.storeServes)
	if took := time.Since(since); took < least || took > most {
		c.Errorf("the store served after %v, and not within %v to %v", took, least, most)
	}
}

func (c *cluster) awaitFault(words string) {
	c.Helper()
	c.eventually("the status says: "+words, func() bool { return strings.Contains(c.status().Store.Fault, words) })
}

func TestARestartedShardWaitsForASilentMachineOnlyForALease(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"under one leader":   func(*cluster) {},
		"under a new leader": func(c *cluster) { time.Sleep(witnessLease / 2); c.stopLeader() },
		"that is removed":    func(c *cluster) { c.ok(c.Remove(c.Context(), "far")) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 3, 0, witnessLease)
				shard, far := c.addRestartableStore(), c.addPuppet("far")
				c.deployAll(keeping(0, ""))
				shard.stop()
				far.stop()
				began := time.Now()
				shard.start()
				c.awaitFault("told of: far;")
				meanwhile(c)
				c.wantServiceAfter(began, witnessLease/2, witnessLease+shardStart)
			})
		})
	}
}

func TestARestartedShardWaitsOnlyForALeaseForAMachineThatRenewsButGivesNoWord(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, witnessLease)
		shard, mute := c.addRestartableStore(), c.addPuppet("mute")
		c.deployAll(keeping(0, ""))
		mute.with(func() { mute.mute = true })
		shard.stop()
		began := time.Now()
		shard.start()
		c.wantServiceAfter(began, witnessLease, witnessLease+shardStart)
	})
}

func TestARestartedShardWaitsForNoMachineThatHasEnded(t *testing.T) {
	for name, afterItStops := range map[string]func(*cluster){
		"its lease is over": func(*cluster) { time.Sleep(witnessLease * 11 / 9) },
		"it has restarted":  func(c *cluster) { c.addPuppet("far") },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 0, witnessLease)
				shard, far := c.addRestartableStore(), c.addPuppet("far")
				c.deployAll(keeping(0, ""))
				shard.stop()
				far.stop()
				afterItStops(c)
				began := time.Now()
				shard.start()
				c.wantServiceAfter(began, 0, shardStart)
			})
		})
	}
}

func TestANewLeaderWaitsForAnExpiredMachineAtMostALease(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 0, witnessLease)
		shard, far := c.addRestartableStore(), c.addPuppet("far")
		c.deployAll(keeping(0, ""))
		far.stop()
		time.Sleep(witnessLease * 11 / 9)
		shard.stop()
		c.stopLeader()
		c.status()
		began := time.Now()
		shard.start()
		c.wantServiceAfter(began, 0, witnessLease+shardStart)
	})
}

// restoreBesideARestartedShard returns once restored managers have left such a shard waiting for many leases.
func restoreBesideARestartedShard(t *testing.T, shardInBackup bool) (*cluster, *restartableStore) {
	c := startCluster(t, 1, 1, shortLease)
	shard := c.addRestartableStore()
	c.deployAll(keeping(0, ""))
	restore := c.backUp()
	if !shardInBackup {
		shard = c.addRestartableStore()
	}
	far := c.addPuppet("far")
	c.eventually("the machine has a lease", func() bool { return far.admits() != 0 })
	time.Sleep(shardStart)
	shard.stop()
	far.stop()
	restore(false)
	shard.start()
	c.awaitFault("placewell shard vouch")
	c.startManager(c.stopLeader())
	time.Sleep(30 * shortLease)
	c.awaitFault("placewell shard vouch")
	return c, shard
}

func TestRestoredManagersNeedTheOperatorsWordForAShardThatRestarted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, shard := restoreBesideARestartedShard(t, true)
		c.equal(c.storeServes(), false)
		c.ok(c.Vouch(t.Context()))
		c.eventually("the store serves", c.storeServes)

		// The managers are up to date from then on.
		c.eventually("the build serves", func() bool { return c.status().Serving != 0 })
		shard.stop()
		c.startManager(c.stopLeader())
		shard.start()
		c.eventually("the store serves", c.storeServes)
	})
}

func TestRestoredManagersNeedTheOperatorsWordForAShardThatTheirBackupLacks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, _ := restoreBesideARestartedShard(t, false)
		c.ok(c.Vouch(t.Context()))
		c.eventually("both shards serve", func() bool { return c.storeClient().RaiseFloor(t.Context(), 1) == nil })
	})
}

func TestOnlyAResumeTakesThePlaceOfTheOperatorsWord(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, _ := restoreBesideARestartedShard(t, true)
		if err := c.BeginGeneration(t.Context(), admin.Reset); err == nil || !strings.Contains(err.Error(), "placewell shard vouch") {
			t.Errorf("a generation for another shard's loss gave %v", err)
		}
		c.equal(c.storeServes(), false)
		c.ok(c.BeginGeneration(t.Context(), admin.Resumed))
		c.eventually("the store serves", c.storeServes)
	})
}

func TestRestoredManagersNeedNoWordForAShardThatRanOn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		shard := c.addRestartableStore()
		c.deployAll(keeping(0, ""))
		c.backUp()(false)
		c.eventually("the build serves", func() bool { return c.status().Serving != 0 })
		shard.stop()
		shard.start()
		c.eventually("the store serves", c.storeServes)
	})
}
