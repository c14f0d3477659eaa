package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/pki"
)

// archived is a cluster with a continuous backup.
type archived struct {
	*cluster
	plan    manage.BackupPlan
	archive *archive.Archive
}

func (c *cluster) startBackup(target manage.BackupTarget) *archived {
	c.t.Helper()
	a := &archived{c, manage.BackupPlan{Given: kv.InstantOf(time.Now()), Target: target, Retention: time.Hour}, must.Have(archive.Open(target))(c.t)}
	must.Pass(c.t, a.archive.Claim(c.t.Context(), archive.Owner{Cluster: c.dialer(pki.Admin, clientHost).Credential.Cluster(), Store: c.shards.Store()}))
	c.raiseFormat()
	a.awaitShipped()
	return a
}

func (c *cluster) backupDirectory() manage.BackupTarget {
	return manage.BackupTarget{Location: c.dir + "/backup"}
}

// progress gives a shard's servers the plan, as the manager does, and returns its leader's progress.
func (a *archived) progress(shard int) kv.BackupProgress {
	if h := a.plan.History; h != nil {
		topology := manage.DiscoverTopology(a.shards, a.manager.Inspector(a.t.Context()))
		*h = h.Follow(&topology, a.plan.Given, 0, rand.Uint64())
	}
	for _, address := range a.shards.Shards[shard] {
		ctx, cancel := context.WithTimeout(a.t.Context(), time.Second)
		_ = a.manager.PlanBackup(ctx, address, a.plan) // The server may be down.
		cancel()
	}
	return a.manager.Inspect(a.t.Context(), a.shards.Shards[shard]).Backup
}

// awaitShipped returns the present instant, once the store can be restored to it.
func (a *archived) awaitShipped() kv.Instant {
	a.t.Helper()
	var now kv.Instant
	for _, shard := range a.shards.Present() {
		must.Eventually(a.t, "the shard has a base", func() bool { return a.progress(shard).Base != 0 })
		now = kv.InstantOf(time.Now())
	}
	for _, shard := range a.shards.Present() {
		must.Eventually(a.t, "the shard's log is shipped", func() bool { return a.progress(shard).Instant >= now })
	}
	must.Eventually(a.t, "the shards' order is known", func() bool {
		var lists [][]string
		for _, shard := range a.shards.Present() {
			p := a.progress(shard)
			if p.Agreed.From > now {
				now = kv.InstantOf(time.Now())
			}
			if lists = append(lists, p.Agreed.Timescales.List()); p.Instant < now {
				return false
			}
		}
		return manage.ShareAName(lists)
	})
	return now
}

func (a *archived) catalog() archive.Catalog {
	return must.Have(a.archive.Catalog(a.t.Context(), archive.EveryShard))(a.t)
}

// tablesAt returns a store in memory that has some spaces as they were at an instant. What each commit has
// heard of orders it whatever the clocks did, so this also gives the instants that need --accept-reordering.
func (a *archived) tablesAt(at kv.Instant, spaces ...string) kv.Store {
	a.t.Helper()
	past, into := must.Have(restore.Fetch(a.t.Context(), a.archive, a.catalog().InAnyOrder(), at, a.dir))(a.t), memory.New()
	for _, space := range spaces {
		must.Have(past.CopyTable(a.t.Context(), space, into, space, permitAlways))(a.t)
	}
	must.Pass(a.t, past.Close())
	return into
}

// restoreInto is tryRestore for an instant whose order has been known. A leader that gets no quick reading of the others'
// clocks, as on a busy host, withdraws its word on the latest instants until it does. That refusal comes before any change.
func (a *archived) restoreInto(ctx context.Context, c *cluster, order restore.Store) error {
	err := a.tryRestore(ctx, c, order)
	for tries := 0; errors.Is(err, manage.ErrUnordered) && tries < 120 && sleep.For(ctx, 500*time.Millisecond); tries++ {
		err = a.tryRestore(ctx, c, order)
	}
	return err
}

// tryRestore runs an order with the parts that the command fills in.
func (a *archived) tryRestore(ctx context.Context, c *cluster, order restore.Store) error {
	order.From, order.Scratch, order.KeySpace = a.archive, c.dir, ledger.Space
	order.Client, order.Dialer = c.client(pki.Admin), c.dialer(pki.Admin, clientHost)
	if order.Managers == nil {
		order.Managers = restore.Unmanaged{Client: order.Client, BeginGeneration: c.beginGeneration}
	}
	if order.Say == nil {
		order.Say = func(string) {}
	}
	return order.Run(ctx)
}

// roundKeys are written together, by one transaction in each round.
func roundKeys() (keys []kv.Key) {
	for i := range 12 {
		keys = append(keys, kv.Key{Space: "rounds", Name: fmt.Sprint(i)})
	}
	return keys
}

// rounds runs transactions one after another, and notes the instant at which each was known to have committed.
type rounds struct {
	t         *testing.T
	client    *manage.Client
	committed []kv.Instant
}

func (r *rounds) run(count int) {
	r.t.Helper()
	for want := len(r.committed) + count; len(r.committed) < want; {
		x := beginIn(r.t, r.client, len(r.committed)*7919%kv.Slots)
		var err error
		for i, key := range roundKeys() {
			if value := fmt.Sprint(len(r.committed) + 1); len(r.committed)%2 == 1 && i < kv.MaxRiders/2 {
				x.deferPut(value, key)
			} else {
				err = errors.Join(err, x.tryPut(key, value))
			}
		}
		if err == nil {
			err = x.finish()
		}
		if errors.Is(err, kv.ErrAborted) {
			continue // On a starved host it may outlast its time, and it has then written nothing.
		}
		must.Pass(r.t, err)
		r.committed = append(r.committed, r.client.Instant())
	}
}

// wantAsOf requires all the keys to show one round: the last that had committed by the instant, or the one that was committing.
func (r *rounds) wantAsOf(s kv.Store, at kv.Instant) {
	r.t.Helper()
	ended, _ := slices.BinarySearch(r.committed, at+1)
	got := string(must.Have(s.Get(r.t.Context(), roundKeys()[0]))(r.t).Value)
	if got != fmt.Sprint(ended) && got != fmt.Sprint(ended+1) {
		r.t.Fatalf("as of %v, when round %d had committed, the store shows round %q", at, ended, got)
	}
	wantValues(r.t, s, got, roundKeys()...)
}

// within returns an instant some tenths of the way through a round, from 2.
func (r *rounds) within(round int, tenths kv.Instant) kv.Instant {
	return r.committed[round-2] + (r.committed[round-1]-r.committed[round-2])*tenths/10
}
