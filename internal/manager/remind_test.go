package manager_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// backUp returns a function that restores the only manager to the present.
func (c *cluster) backUp() (restore func(forgetShards bool)) {
	file := must(os.Create(filepath.Join(c.TempDir(), "backup")))(c.T)
	c.ok(c.Backup(c.Context(), file))
	c.ok(file.Close())
	return func(forgetShards bool) {
		only := c.addresses[0]
		c.stops[only]()
		delete(c.dirs, only)
		c.startManager(only)
		c.ok(c.Restore(c.Context(), file.Name(), forgetShards))
	}
}

func (c *cluster) remind(m control.Memory) {
	c.eventually("the leader is reminded", func() bool {
		conn, err := c.nodeDialer.Dial(c.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: control.FleetService})
		if err != nil {
			return false
		}
		defer conn.Close()
		_, err = control.Remind.Call(c.Context(), conn, m)
		return err == nil
	})
}

func (c *cluster) storeClient() *manage.Client {
	client := manage.NewClient(c.dialer(pki.Admin), 1)
	c.Cleanup(client.Close)
	client.SetMap(must(c.Stores(c.Context()))(c.T))
	return client
}

func TestRestoredManagersLearnALaterMapFromARestartedNode(t *testing.T) {
	reset := func(c *cluster, _ *bytes.Buffer) { must(c.ResetShards(c.Context()))(c.T) }
	for name, test := range map[string]struct {
		meanwhile  func(c *cluster, backup *bytes.Buffer)
		secondGone bool
		shards     int
	}{
		"the first shard is lost":         {func(*cluster, *bytes.Buffer) {}, false, 2},
		"the second is down too":          {func(*cluster, *bytes.Buffer) {}, true, 2},
		"the first was reset":             {reset, false, 2},
		"the operator went on without it": {reset, true, 1},
		"the store was restored": {func(c *cluster, backup *bytes.Buffer) {
			c.ok(c.RestoreStore(c.Context(), c.storeClient(), bytes.NewReader(backup.Bytes())))
		}, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 0, shortLease)
				first, stopFirst := c.addStore()
				restore, backup := c.backUp(), new(bytes.Buffer)
				c.ok(c.storeClient().Backup(t.Context(), backup))
				_, stopSecond := c.addStore()
				later := must(c.Stores(t.Context()))(t)
				stopFirst()
				if test.secondGone {
					stopSecond()
				}
				c.startStore(first)
				restore(false)
				c.ok(c.AwaitShards(t.Context()))
				test.meanwhile(c, backup)

				c.remind(control.Memory{Stores: later})
				c.ok(c.AwaitShards(t.Context()))
				c.equal(len(must(c.Stores(t.Context()))(t).Shards), test.shards)
			})
		})
	}
}

func TestOnlyTheOperatorLeadsManagersBackToAForgottenStore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		address, _ := c.addStore()
		intact := must(c.Stores(t.Context()))(t)
		c.backUp()(true)
		c.remind(control.Memory{Stores: intact})
		must(c.AwaitStore(t.Context()))(t)
		c.equal(must(c.Stores(t.Context()))(t) == nil, true)

		c.ok(c.AddShard(t.Context(), []string{address}))
		c.equal(must(c.Stores(t.Context()))(t).Store(), intact.Store())
	})
}

func TestRestoredManagersTakeOnlyTheirOwnRevocationsFromANode(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		restore, viewer := c.backUp(), c.dialer(pki.Viewer)
		subject, madeUp := pki.Named(pki.Viewer, "test"), pki.Named(pki.Admin, "test")
		must(c.Revoke(t.Context(), subject))(t)
		listed := func() *pki.Revocations {
			conn := must(c.dialer(pki.Store).Dial(t.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: enrol.RevocationService}))(t)
			defer conn.Close()
			return must(enrol.Exchange.Call(t.Context(), conn, nil))(t)
		}
		kept := listed()
		restore(false)
		c.equal(listed().Count(subject), uint64(0))

		kept.Counts[madeUp], kept.Proofs[madeUp] = 1, kept.Proofs[subject]
		c.remind(control.Memory{Revoked: kept})
		if err := listed().Check(viewer.Credential.Identity()); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("the viewer's certificate gives %v", err)
		}
		kept.Counts[subject]++
		c.remind(control.Memory{Revoked: kept})
		c.equal(listed().Counts, map[pki.Subject]uint64{subject: 1})
	})
}

func TestARestoreUnderNewCredentialsRevokesNoneOfThem(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		must(c.Revoke(t.Context(), pki.Named(pki.Node, "test")))(t)
		restore := c.backUp()
		c.authority = must(pki.NewAuthority())(t)
		c.nodeDialer, c.Client = c.dialer(pki.Node), &admin.Client{Dialer: c.dialer(pki.Admin), Managers: c.addresses, SigningKey: c.authority}
		t.Cleanup(c.Close)
		restore(false)
		c.remind(control.Memory{})
	})
}

func TestAnAddedShardIsSealedBeforeItHasRecords(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		first, _ := c.addStore()
		must(c.AwaitStore(t.Context()))(t)
		second := c.freeAddress()
		c.startStore(second)
		client := c.storeClient()
		added := make(chan error, 1)
		go func() { added <- c.AddShard(t.Context(), []string{second}) }()
		c.eventually("the first shard has heard of the second", func() bool {
			shards := client.Inspect(t.Context(), []string{first}).Settings.Map
			return shards != nil && len(shards.Shards) == 2
		})
		if client.Inspect(t.Context(), []string{second}).Seal == nil {
			t.Error("the second shard has no seal, so every table must be read")
		}
		c.ok(<-added)
	})
}

func TestASilentShardIsNotTakenForAnEmptyOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		first, stopFirst := c.addStore()
		restore, backup := c.backUp(), new(bytes.Buffer)
		c.ok(c.storeClient().Backup(t.Context(), backup))
		c.addStore()
		later := must(c.Stores(t.Context()))(t)
		stopFirst()
		stopFirst = c.startStore(first)
		restore(false)
		c.ok(c.AwaitShards(t.Context()))
		c.ok(c.RestoreStore(t.Context(), c.storeClient(), bytes.NewReader(backup.Bytes())))
		stopFirst()

		c.remind(control.Memory{Stores: later})
		c.ok(c.AwaitShards(t.Context()))
		c.equal(len(must(c.Stores(t.Context()))(t).Shards), 1)

		c.startStore(first) // Now it has lost the restored records.
		c.eventually("the managers take the node's map", func() bool { return len(must(c.Stores(t.Context()))(t).Shards) == 2 })
	})
}
