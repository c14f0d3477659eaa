package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

// rewriteAll gives the keys one value in a transaction, or deletes them if it is empty.
func rewriteAll(t *testing.T, s kv.Store, x kv.Txn, keys []kv.Key, value string) error {
	err := x.Begin(t.Context(), s, kv.Writer{})
	for i := 0; i < len(keys) && err == nil; i++ {
		_, _, _, err = x.Swap(t.Context(), s, kv.Write{Key: keys[i], Always: true, Value: []byte(value), Delete: value == ""})
	}
	if err != nil {
		return err
	}
	return x.Commit(t.Context(), s, kv.Decision{Keys: keys})
}

// Both servers of the PostgreSQL shard move its slots, as rivals. The clients are sent no map.
func TestTransactionsStayWholeWhileSlotsMoveAwayAndBack(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	c.addShard(2, database.URL(database.Address))
	c.addShard(1, "")
	writer, reader, keys := c.store(), c.store(), spread(t, "")
	var (
		moving errgroup.Group
		ended  atomic.Bool
	)
	moving.Go(func() error {
		defer ended.Store(true)
		most := kv.Span{From: 1, To: kv.Slots - 1}
		for _, change := range []func(*kv.Map) (*kv.Map, error){
			func(m *kv.Map) (*kv.Map, error) { return m.Move(most, 1) },
			func(m *kv.Map) (*kv.Map, error) { return m.Move(most, 0) },
			func(m *kv.Map) (*kv.Map, error) { return m.Remove(0) },
		} {
			next := must.Get(change(c.manager.Map()))
			if err := c.manager.Install(t.Context(), next); err != nil {
				return err
			}
			c.manager.SetMap(next.Settled())
		}
		return nil
	})
	random := rand.New(rand.NewPCG(1, 2))
	for round, last := 0, false; !last; round++ {
		last = ended.Load()
		value := []string{fmt.Sprint("inserted ", round), fmt.Sprint("changed ", round), ""}[round%3]
		err := rewriteAll(t, writer, kv.NewTxn(random.IntN(kv.Slots), random.Uint64()|1), keys, value)
		if err != nil && !last {
			t.Logf("round %d: %v", round, err)
			continue
		}
		must.Pass(t, err)
		wantValues(t, reader, value, keys...)
	}
	must.Pass(t, moving.Wait())
}

// The slots are due to two shards, and the one whose turn comes first is down. So the move cannot go on.
func TestSlotsThatHaveYetToMoveServeInANewGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := [][]*server{c.addShard(1, ""), c.addShard(1, ""), c.addShard(1, "")}
	leaving, next := c.shards.Spans(2), must.Have(c.shards.Remove(2))(t)
	first, last := leaving[0].From, leaving[len(leaving)-1].To-1
	if next.Owner(first) == next.Owner(last) {
		t.Fatal("one shard takes both slots")
	}
	c.shards = next
	c.manager.SetMap(next)
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: next, Index: next.Owner(last)}))
	must.Pass(t, c.beginGeneration(t.Context()))
	servers[next.Owner(first)][0].stop()

	client, key := c.store(), kv.Pin("@kept", last, "k")
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Get(brief, key); err == nil {
		t.Fatal("a slot was served before its taker was asked")
	}
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: next, Index: 2}))
	must.Eventually(t, "the client that was turned away is served", func() bool {
		_, err := client.Get(t.Context(), key)
		return err == nil
	})
}
