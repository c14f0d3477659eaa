package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

// storeClient returns a client of the store, which stands for another machine's process.
func (c cluster) storeClient() kv.Store {
	file := must.Have(enrol.Load(c.credential, pki.Admin))(c.t)
	managers := &admin.Client{Dialer: &rpc.Dialer{Credential: must.Have(file.Credential())(c.t)}, Managers: file.Managers}
	defer managers.Close()
	store := manage.NewClient(managers.Dialer, rand.Uint64())
	c.t.Cleanup(store.Close)
	store.SetMap(must.Have(managers.Stores(c.t.Context()))(c.t))
	return store
}

// The counter's process outlives each recovery, with a record that the survivor never had.
func TestNoWriteIsLostAfterTheStoreRecovers(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	url, other := c.Machines[0].Gateway+"/count/", c.storeClient()
	record := func(name string) kv.Record {
		return must.Have(other.Get(t.Context(), kv.Key{Space: "counts", Name: name}))(t)
	}
	send(fresh, http.MethodPost, url+"one")
	for _, survivor := range c.Shards[0][:2] {
		c.awaitSettled()
		survivor.Kill()
		for range 20 {
			send(fresh, http.MethodPost, url+survivor.Name)
		}
		cached := record(survivor.Name)
		lost := slices.DeleteFunc(slices.Clone(c.Shards[0]), func(m *local.Member) bool { return m == survivor })
		c.wipe(lost...)
		must.Pass(t, survivor.Start())
		must.Eventually(t, "the survivor listens", func() bool { return listening(survivor.Address) })
		c.ok("recover", lost[0].Address, lost[1].Address, "--accept-data-loss")

		// The other machine sets the counter to 1, and stops early if it gets the cached revision.
		reset := kv.Write{Key: kv.Key{Space: "counts", Name: survivor.Name}, Always: true, Value: record("one").Value}
		for i := 0; i < 100 && record(survivor.Name).Revision != cached.Revision; i++ {
			_, _, err := other.Swap(t.Context(), reset)
			must.Pass(t, err)
		}
		if got := send(retrying, http.MethodPost, url+survivor.Name); got.body != "2" {
			t.Fatalf("the counter was 1, and an increment gave %v", got)
		}
	}
}

// Each sender increments one counter, under one key after another. So at any instant the
// keys with answers are the first so many, and the counter is at most one ahead of them.
func TestABackupUnderLoadKeepsKeysAndTablesInStep(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 3, Lease: shortLease})
	gateway := c.Machines[0].Gateway
	increment := func(sender, n int) answer {
		return send(fresh, http.MethodPost, fmt.Sprint(gateway, "/count/", sender), client.KeyHeader, fmt.Sprint(sender, "-", n))
	}
	const senders = 16
	var stopped atomic.Bool
	var sent atomic.Int64
	var group sync.WaitGroup
	for sender := range senders {
		group.Go(func() {
			for n := 1; !stopped.Load(); n++ {
				if got := increment(sender, n); got.body != strconv.Itoa(n) {
					t.Errorf("increment %d gave %v", n, got)
					return
				}
				sent.Add(1)
			}
		})
	}
	stop := func() { stopped.Store(true); group.Wait() }
	defer stop()
	must.Eventually(t, "the store is busy", func() bool { return sent.Load() > 50*senders || t.Failed() })
	c.ok("backup", "managers", "managers.zip")
	c.ok("backup", "store", "store.backup")
	stop()

	c.Machines[0].Kill()
	c.wipe(slices.Concat(c.Managers, slices.Concat(c.Shards...))...)
	c.ok("restore", "managers", "managers.zip", "--keep-config", "--forget-shards")
	c.ok("shard", "add", addresses(c.Shards[0]...))
	c.ok("restore", "store", "store.backup")
	c.wipe(c.Machines...)
	awaitGreeting(t, gateway, "one")
	for sender := range senders {
		url := fmt.Sprint(gateway, "/count/", sender)
		count := must.Have(strconv.Atoi(send(retrying, http.MethodGet, url).body))(t)
		if got := increment(sender, count-1); count > 1 && got.body != strconv.Itoa(count-1) {
			t.Errorf("counter %d is %d, and the key before its last gave %v", sender, count, got)
		}
		// The next key is free, and so runs, or its request had just begun.
		if got := increment(sender, count+1); got.outcome == "done" {
			count++
		}
		expect(t, url, strconv.Itoa(count))
	}
}
