//go:build scenarios

package scenario

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var indexRecords = flag.Int("index-records", 0, "the size of the table on which TestTheSpeedOfAnIndex runs")

func (r *rig) seedOrders(count int) {
	const batch = 2000
	for from := 0; from < count; from += batch {
		must.Eventually(r.t, "the table is seeded", func() bool {
			return r.send(fmt.Sprint("/do/seed/all?from=", from, "&count=", batch)).status == http.StatusOK
		})
	}
}

// keepOrdering has each of some clients move orders between two customers of its own. Every list that is not refused must be right.
func (r *rig) keepOrdering(listed *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var clients sync.WaitGroup
	for client := range 6 {
		clients.Go(func() {
			random, lists := rand.New(rand.NewPCG(uint64(client), 0)), [2][]string{}
			for at := 1; ctx.Err() == nil; at++ {
				key, to := fmt.Sprint(client, "-", random.IntN(12)), random.IntN(2)
				write := fmt.Sprint("/do/", []string{"place", "transact"}[at%2], "/", key, "?customer=", -1-2*client-to, "&at=", at)
				for r.send(write).status != http.StatusOK && r.t.Context().Err() == nil {
					time.Sleep(50 * time.Millisecond)
				}
				for i := range lists {
					lists[i] = slices.DeleteFunc(lists[i], func(other string) bool { return other == key })
				}
				lists[to] = slices.Insert(lists[to], 0, key)
				for i, want := range lists {
					if got := r.send(fmt.Sprint("/do/list/all?customer=", -1-2*client-i)); got.body == fmt.Sprint(want) {
						listed.Add(1)
					} else if got.status == http.StatusOK {
						r.t.Errorf("after %s the index lists %s, want %s", write, got.body, want)
					}
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); clients.Wait() }
	r.t.Cleanup(stop)
	return stop
}

// auditIndex requires the first audit that is not refused to find the index equal to its table.
func (r *rig) auditIndex(after string) (records string) {
	var got reply
	must.Eventually(r.t, "the index can be read after "+after, func() bool {
		got = r.send("/do/audit/all")
		return got.status == http.StatusOK
	})
	if got.body == "-1" {
		r.t.Fatalf("after %s, the index differs from its table", after)
	}
	return got.body
}

func TestAnIndexIsRightOrRefusesThroughKillsMovesRollbacksAndRestores(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			o := local.Options{Machines: 2, Shards: 1, Lease: shortLease}
			if engine == "postgres" {
				server := postgres(t)
				o.Postgres, o.PostgresNoFailover = []string{server.URL(server.Address)}, true
			}
			r := newEmptyRig(t, o)
			must.Pass(t, r.deploy(r.binary("unindexed")))
			r.seedOrders(6000)
			var listed atomic.Int64
			stop := r.keepOrdering(&listed)
			awaitLists := func(after string) {
				enough := listed.Load() + 60
				must.Eventually(t, "the index is read after "+after, func() bool { return listed.Load() >= enough })
			}

			must.Pass(t, r.deploy(r.binary("indexed"), "--judge-for", "0"))
			for _, pid := range r.pids("worker") {
				must.Pass(t, syscall.Kill(pid, syscall.SIGKILL))
			}
			awaitLists("a kill of the process that fills it")
			for _, m := range append([]*local.Member{r.Machines[0]}, r.Shards[0]...) {
				m.Kill()
				r.start(m)
				awaitLists("a kill of " + m.Name)
			}
			r.ok("rollback")
			must.Pass(t, r.deploy(r.binary("indexed"), "--judge-for", "0"))
			added := r.newShard("added")
			r.Shards = append(r.Shards, added)
			r.ok("shard", "add", addressesOf(added))
			awaitLists("a rollback and a new shard")
			stop()
			records := r.auditIndex("the faults")

			if engine == "embedded" {
				r.backUp("store", "store")
				r.empty(slices.Concat(r.Shards...)...)
				must.Pass(t, r.restore("store", "store"))
				if got := r.auditIndex("a restore"); got != records {
					t.Errorf("there were %s records, and %s were restored", records, got)
				}
			}
			r.empty(added...)
			r.ok("shard", "reset", "--accept-data-loss")
			r.auditIndex("the loss of a shard")
		})
	}
}

func TestTheOperatorIsToldOfARecordThatKeepsAnIndexIncomplete(t *testing.T) {
	t.Parallel()
	r := newEmptyRig(t, local.Options{Machines: 1, Lease: shortLease})
	must.Pass(t, r.deploy(r.binary("unindexed")))
	long := strings.Repeat("k", 1024)
	must.Eventually(t, "the record is written", func() bool { return r.send("/do/place/"+long+"?at=1").status == http.StatusOK })
	must.Pass(t, r.deploy(r.binary("indexed"), "--judge-for", "0"))
	must.Eventually(t, "status tells of it", func() bool {
		out := r.ok("status")
		return strings.Contains(out, `indexes of table "orders" are being filled`) && strings.Contains(out, `key "kkk`)
	})
	if got := r.send("/do/list/all"); got.status == http.StatusOK {
		t.Errorf("the incomplete index gave %+v", got)
	}
	must.Eventually(t, "the record is deleted", func() bool { return r.send("/do/delete/"+long).status == http.StatusOK })
	r.auditIndex("the deletion")
	must.Eventually(t, "the notices are gone", func() bool { return len(r.notices("index_filling", "sweep_failing")) == 0 })
}

func TestTheSpeedOfAnIndex(t *testing.T) {
	if *indexRecords == 0 {
		t.Skip("it only measures, and needs -index-records")
	}
	r := newEmptyRig(t, local.Options{Machines: 1, Shards: 1})
	measure := func(shape string, kinds ...string) {
		for _, what := range kinds {
			t.Log(shape, what, r.send(fmt.Sprint("/do/time/", what, "?count=", *indexRecords)).body)
		}
	}
	must.Pass(t, r.deploy(r.binary("unindexed")))
	r.seedOrders(*indexRecords)
	measure("unindexed", "get", "insert", "update")
	must.Pass(t, r.deploy(r.binary("indexed"), "--judge-for", "0"))
	began := time.Now()
	for r.send("/do/list/all").status != http.StatusOK {
		time.Sleep(100 * time.Millisecond)
	}
	t.Log("filled after", time.Since(began))
	for strings.Contains(r.ok("tables"), "yet to be filled") {
		time.Sleep(time.Second)
	}
	t.Log("pruned after", time.Since(began))
	measure("indexed", "page", "insert", "update")
	var writers sync.WaitGroup
	writers.Go(func() { r.seedOrders(min(*indexRecords, 400_000)) })
	time.Sleep(3 * time.Second) // The writes that the engine has not flushed add up.
	measure("beside writes,", "page")
	writers.Wait()
}
