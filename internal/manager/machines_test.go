package manager_test

import (
	"context"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestLostMachinesLeaveThePeers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 5, lease.DefaultLength)
		c.deploy("b1", build(3, ""))
		witness, dead, mute := c.puppets[0], c.puppets[1], c.puppets[2]
		c.eventually("all are peers", func() bool { return witness.sendsTo("n1") && witness.sendsTo("n2") && witness.sendsTo("n3") })

		dead.stop()
		c.eventually("a broken connection is noticed", func() bool { return !witness.sendsTo("n1") })
		mute.with(func() { mute.deaf = true })
		witness.with(func() { witness.silent = []string{"n2", "n3"} })
		c.eventually("silence is noticed", func() bool { return !witness.sendsTo("n2") })
		c.equal(c.machine("n2").State, admin.MachineSilent)
		c.eventually("one that answers is kept", func() bool { return witness.sendsTo("n3") })

		mute.with(func() { mute.deaf = false })
		c.addPuppet("n1")
		c.eventually("both are back", func() bool { return witness.sendsTo("n1") && witness.sendsTo("n2") })
	})
}

func TestRolloutDoesNotWaitForADeadMachine(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 4, shortLease)
		c.deploy("b1", build(3, ""))
		c.puppets[3].stop()
		c.equal(c.deploy("b2", build(3, "")).State, admin.Done)
		c.equal(c.machine("n3").State, admin.MachineExpired)
	})
}

func TestOperatorControls(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 4, lease.DefaultLength)
		c.deploy("b1", build(4, ""))
		_, err := c.Drain(t.Context(), "n9", true)
		c.mentions(err, `no machine is named "n9"`)
		_, err = c.KeepApart(t.Context(), "m0", "m9", true)
		c.mentions(err, `no module named "m9"`)

		must(c.Drain(t.Context(), "n2", true))(t)
		c.eventually("n2 is empty", func() bool { return c.machine("n2").State == admin.MachineDrained })
		must(c.KeepApart(t.Context(), "m1", "m0", true))(t)
		c.eventually("m0 and m1 are apart", func() bool {
			return !slices.ContainsFunc(c.status().Shapes, func(s admin.Shape) bool {
				return s.Replicas > 0 && slices.Contains(s.Modules, "m0") && slices.Contains(s.Modules, "m1")
			})
		})
		if machines := must(c.Explain(t.Context(), "m1"))(t).Machines; len(machines) == 0 || slices.Contains(machines, "n2") {
			t.Errorf("m1 is on %v", machines)
		}
		c.equal(must(c.Drain(t.Context(), "n2", false))(t), admin.Controls{Apart: [][2]string{{"m0", "m1"}}})
		c.eventually("there is traffic", func() bool { return c.status().Routes[0].Recent.P99MS >= 5 })
		c.servedThroughout()
	})
}

func TestLeavingMachinesAreEmptiedWhileAnotherRemains(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, lease.DefaultLength)
		c.deploy("b1", build(3, ""))
		first, last := c.puppets[0], c.puppets[1]
		first.with(func() { first.leaving = true })
		c.eventually("n0 is empty", func() bool { return c.machine("n0").State == admin.MachineDrained })
		first.with(func() { c.equal(first.orders.Stranded, false) })
		last.with(func() { last.leaving = true })
		c.eventually("n1 is told that it has nowhere to send its work", func() (stranded bool) {
			last.with(func() { stranded = last.orders.Stranded })
			return stranded
		})
	})
}

func (c *cluster) startShard() []string {
	address, dialer := c.freeAddress(), c.dialer(pki.Store)
	config := store.Config{
		Listener: c.listen(address), Credential: dialer.Credential, Dialer: dialer,
		Replicas: []string{address}, Address: address, Dir: c.TempDir(), CacheBytes: 1 << 20, Logger: c.logger(address),
	}
	c.start(func(ctx context.Context) {
		if err := store.Run(ctx, config); err != nil {
			c.Error(err)
		}
	})
	return config.Replicas
}

func TestShardsAreAddedAndFenceBlue(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.mentions(c.AddShard(t.Context(), []string{c.freeAddress()}), "the new shard's servers")
		first := c.startShard()
		c.ok(c.AddShard(t.Context(), first))
		c.deploy("b1", build(2, ""))
		c.ok(c.AddShard(t.Context(), c.startShard()))
		c.ok(c.AddShard(t.Context(), first))
		c.deploy("b2", build(2, ""))

		client := manage.NewClient(c.nodeDialer, 1)
		defer client.Close()
		c.puppets[0].with(func() {
			c.equal(len(c.puppets[0].orders.Stores.Shards), 2)
			client.SetMap(c.puppets[0].orders.Stores)
		})
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			_, _, err := client.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "t", Name: name}, Always: true, Version: 1})
			c.mentions(err, "floor")
		}
	})
}
