package manager_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// stopShard adds a shard, and recovers it with no word to the managers, as a command does that is interrupted.
// It returns the replicas that were lost, and the version that served.
func (c *cluster) stopShard() (lost []string, served uint64) {
	one, two, three := c.freeAddress(), c.freeAddress(), c.freeAddress()
	servers := []string{one, two, three}
	c.startStore(one, two, three)
	stopTwo, stopThree := c.startStore(two, one, three), c.startStore(three, one, two)
	c.ok(c.AddShard(c.Context(), servers))
	c.deploy("b1", build(2, ""))
	served = c.status().Serving
	operator := replica.Operator{Dialer: c.dialer(pki.Admin), Role: pki.Store, Members: servers}
	c.ok(operator.AwaitHealthy(c.Context(), servers...))
	stopTwo()
	stopThree()
	c.startStore(two, one, three)
	c.startStore(three, one, two)
	c.ok(operator.Recover(c.Context(), servers[1:]))
	c.eventually("the shard has stopped", func() bool { return c.status().Store.Stopped != nil })
	c.ok(operator.AwaitHealthy(c.Context(), servers...))
	return servers[1:], served
}

func TestAnInterruptedRecoveryEndsWhenItIsRepeated(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		lost, before := c.stopShard()
		c.ok(c.Recover(t.Context(), lost))
		c.eventually("a new version serves", func() bool { return c.status().Serving > before })
		c.equal(c.status().Store.Problem(), "")
		c.mentions(c.Recover(t.Context(), lost), "is not dead")
	})
}

func TestAStoppedShardServesAgainOnlyByACommandAndWithANewVersion(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		_, before := c.stopShard()
		health, shards := c.status().Store, [][]admin.Replica{{{State: "leader"}}, {{State: "leader"}}}
		health.Explain(shards)
		c.equal([]bool{shards[0][0].Waiting != "", shards[1][0].Waiting != ""}, []bool{true, false})
		c.mentions(errors.New(health.Problem()), "placewell shard resume")
		write := func(version uint64) error {
			_, _, err := c.storeClient().Swap(t.Context(), kv.Write{Key: kv.Key{Space: "/s"}, Always: true, Version: version})
			return err
		}
		c.mentions(write(before), "has stopped")

		c.ok(c.BeginGeneration(t.Context(), admin.Resumed))
		c.equal(errors.Is(write(before), kv.ErrFenced), true)
		c.eventually("a new version serves", func() bool { return c.status().Serving > before })
		c.ok(write(c.status().Serving))
		history := c.status().Rollouts
		c.equal(history[len(history)-1].Message, string(admin.Resumed))
	})
}

// Nothing serves until its cut. The requests that wait for that are themselves taken for an overload,
// and whatever cost the shard its disks may have taken a dependency of the program too.
func TestTheVersionOfANewGenerationWaitsForAsLittleAsARollback(t *testing.T) {
	for name, trouble := range map[string]func(*puppet){
		"an overload":               func(p *puppet) { p.overloaded = true },
		"a check that fails":        func(p *puppet) { p.fault = failsChecks },
		"a module that cannot open": func(p *puppet) { p.fault = failsToStart },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 2, shortLease)
				store := c.freeAddress()
				c.startStore(store)
				c.ok(c.AddShard(t.Context(), []string{store}))
				c.deploy("b1", build(2, ""))
				before := c.status().Serving
				for _, p := range c.puppets {
					p.with(func() { trouble(p) })
				}
				c.ok(c.BeginGeneration(t.Context(), admin.Resumed))
				c.eventually("a new version serves", func() bool { return c.status().Serving > before })
			})
		})
	}
}

func TestStatusAdvisesOnlyToRepeatAnInterruptedRestore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		address := c.freeAddress()
		stop := c.startStore(address)
		c.ok(c.AddShard(c.Context(), []string{address}))
		c.deploy("b1", build(2, ""))
		c.ok(c.enter(1, manage.Fetching, manage.Stopping, manage.Replacing))
		stop()
		c.startStore(address)
		health, err := c.AwaitStore(t.Context())
		c.ok(err)
		c.mentions(errors.New(health.Problem()), "run it again with --replace")
		shards := [][]admin.Replica{{{State: "waiting", Waiting: "recover without them"}}}
		health.Explain(shards)
		c.equal(shards[0][0].Waiting, "it waits for the restore")

		// An operator may still give the restore up.
		_, err = c.ResetShards(t.Context())
		c.ok(err)
		c.eventually("the store has no problem", func() bool { return c.status().Store.Problem() == "" })
	})
}

func TestARestoreThatStopsNoShardLeavesNoFault(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		address, stop := c.addStore()
		c.deploy("b1", build(2, ""))
		c.eventually("the store has no problem", func() bool { return c.status().Store.Problem() == "" })
		c.ok(c.enter(1, manage.Fetching, manage.Replacing))
		c.equal(c.status().Store.Problem(), "")
		time.Sleep(time.Minute)
		_, _, err := c.storeClient().Swap(t.Context(), kv.Write{Key: kv.Key{Space: "/s"}, Always: true, Version: c.status().Serving})
		c.ok(err)
		c.equal(c.status().Store.Problem(), "")

		// A later loss is not blamed on the restore.
		stop()
		c.startStore(address)
		c.eventually("the loss is named", func() bool { return strings.Contains(c.status().Store.Problem(), "has lost its records") })
	})
}

func TestOneResetMendsAMoveThatHasLostOneOfItsGivers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		lost, stop := c.addStore()
		c.addStore()
		c.deploy("b1", build(2, ""))
		// The other giver needs a commit to drop each of these spaces, so it is still at work during the reset.
		client, slot := c.storeClient(), kv.Unlisted(3).Spans(2)[1].From
		for i := range 100 {
			_, _, err := client.Swap(t.Context(), kv.Write{Key: kv.Pin(fmt.Sprint("@", i), slot, "k")})
			c.ok(err)
		}
		taker, added := []string{c.freeAddress()}, make(chan error)
		c.startStore(taker[0])
		go func() { added <- c.AddShard(t.Context(), taker) }()
		for !client.Inspect(t.Context(), taker).Answered() {
			time.Sleep(time.Millisecond)
		}
		stop()
		c.startStore(lost)
		_, err := c.ResetShards(t.Context())
		c.ok(err)
		t.Logf("the add, which may have met the loss, gave %v", <-added)
		c.ok(c.AddShard(t.Context(), taker))
	})
}
