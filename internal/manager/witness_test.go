package manager_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// startStore starts an empty server of a shard whose other servers are replicas.
func (c *cluster) startStore(address string, replicas ...string) (stop func()) {
	return c.startStoreIn(c.TempDir(), address, replicas...)
}

func (c *cluster) startStoreIn(dir, address string, replicas ...string) (stop func()) {
	return c.runStore(c.storeConfig(dir, address, replicas...))
}

func (c *cluster) storeConfig(dir, address string, replicas ...string) store.Config {
	dialer := c.dialer(pki.Store)
	return store.Config{
		Address: address, Replicas: append([]string{address}, replicas...), Dir: filepath.Join(dir, "shard"), Dialer: dialer, Credential: dialer.Credential,
		CacheBytes: 8 << 20, Logger: c.logger(address), Metrics: new(metrics.Registry), Listener: c.listen(address),
		Register: must(enrol.OpenBlocklist(dir, dialer.Credential))(c.T).Serve,
	}
}

func (c *cluster) runStore(config store.Config) (stop func()) {
	return c.start(func(ctx context.Context) { _ = store.Run(ctx, config) })
}

// addStore starts a shard of one server, and adds it.
func (c *cluster) addStore() (address string, stop func()) {
	address = c.freeAddress()
	stop = c.startStore(address)
	c.ok(c.AddShard(c.Context(), []string{address}))
	return address, stop
}

// emptyManager restarts the only manager with no disk.
func (c *cluster) emptyManager() {
	address := c.stopLeader()
	delete(c.dirs, address)
	c.startManager(address)
}

// testify has a node tell the leader its status, until the managers have acted on it.
func (c *cluster) testify(status control.Status, what string, acted func() bool) {
	status.Machine = newPuppet("witness", c.memory).machine
	c.eventually(what, func() bool {
		conn, err := c.nodeDialer.Dial(c.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: control.FleetService})
		if err != nil {
			return false
		}
		defer conn.Close()
		_, _ = control.TellStatus.Call(c.Context(), conn, status) // It is told again.
		return acted()
	})
}

func TestRestoredManagersLearnALaterMapFromANode(t *testing.T) {
	for name, change := range map[string]func(c *cluster, first string, stop func()){
		"a second shard, and the first has gone back too": func(c *cluster, first string, stop func()) {
			c.addStore()
			stop()
			c.startStore(first)
		},
		"another store": func(c *cluster, _ string, _ func()) {
			c.ok(c.ForgetShards(c.Context()))
			c.addStore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 0, shortLease)
				first, stop := c.addStore()
				file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
				c.ok(c.Backup(t.Context(), file))
				c.ok(file.Close())
				change(c, first, stop)
				later := must(c.Stores(t.Context()))(t)

				c.emptyManager()
				c.ok(c.Restore(t.Context(), file.Name(), false))
				c.equal(later.Outgrows(must(c.Stores(t.Context()))(t)), true)
				c.testify(control.Status{Stores: later}, "the managers have the later map", func() bool {
					return !later.Outgrows(must(c.Stores(t.Context()))(t))
				})
			})
		})
	}
}

func TestManagersFromJustAfterAForgetLearnOfTheNextStore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.addStore()
		c.ok(c.ForgetShards(c.Context()))
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		c.ok(c.Backup(t.Context(), file))
		c.ok(file.Close())
		c.addStore()
		later := must(c.Stores(t.Context()))(t)

		c.emptyManager()
		c.ok(c.Restore(t.Context(), file.Name(), false))
		c.testify(control.Status{Stores: later}, "the managers have the later map", func() bool {
			return !later.Outgrows(must(c.Stores(t.Context()))(t))
		})
	})
}

func TestManagersThatAreFoundedAgainNumberAboveANodesFloor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, d := startCluster(t, 1, 1, shortLease), build(3, "")
		d.DryRun = true
		c.testify(control.Status{Floor: 3}, "the numbers have jumped", func() bool {
			next, err := c.Deploy(t.Context(), "", d, nil)
			return err == nil && next.Version > 3
		})
	})
}

func TestShardAddTakesOverAShardOnlyByAllItsServers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		servers := []string{c.freeAddress(), c.freeAddress(), c.freeAddress()}
		for i, address := range servers {
			c.startStore(address, servers[(i+1)%3], servers[(i+2)%3])
		}
		c.ok(c.AddShard(t.Context(), servers))
		c.emptyManager()
		c.ok(c.Bootstrap(t.Context()))
		c.mentions(c.AddShard(t.Context(), servers[:1]), "name them all")
		c.ok(c.AddShard(t.Context(), servers))
		c.equal(kv.SameServers(must(c.Stores(t.Context()))(t).Shards[0], servers), true)
	})
}

func TestARestoreNumbersByTheDate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.deploy("b1", build(3, ""))
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		c.ok(c.Backup(t.Context(), file))
		c.ok(file.Close())
		c.emptyManager()
		c.ok(c.Restore(t.Context(), file.Name(), false))
		c.eventually("the build is deployed again", func() bool { return c.status().Serving > 1 })
		// Earlier credentials may have been a year old, and their numbers were counted from that age.
		if serving := c.status().Serving; serving < uint64(365*24*time.Hour/(10*time.Millisecond)) {
			t.Errorf("version %d serves", serving)
		}
	})
}

func TestARefusedRecoverChangesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, 2*patience)
		first, _ := c.addStore()
		c.addStore()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		c.mentions(c.Recover(ctx, []string{first}), "is not dead")
		c.equal(c.storeClient().Inspect(ctx, []string{first}).Settings.Generation, uint64(0))
	})
}
