//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/trial/local"
)

// The first sailing sells out during the faults, and the others never do.
var (
	sailings = []string{"scarce", "lisbon", "santos", "busan", "oslo", "lagos"}
	spaces   = []int{150, 1e6, 1e6, 1e6, 1e6, 1e6}
)

// carrier is a cluster that serves the program of that name, and what its clients have been told.
type carrier struct {
	*rig
	booked atomic.Int64

	mu sync.Mutex
	// want is what the store must hold, given the answers.
	want map[string]int
	told map[string]int
	// longest is the most time that a booking took to learn its outcome.
	longest time.Duration
}

func newCarrier(t *testing.T, o local.Options) *carrier {
	c := &carrier{rig: newEmptyRig(t, o), want: map[string]int{}, told: map[string]int{}}
	must.Pass(t, c.deploy(c.binary("carrier")))
	c.awaitService()
	for i, sailing := range sailings {
		must.Eventually(t, sailing+" has its space", func() bool {
			return c.send(fmt.Sprint("/give/", sailing, "/", spaces[i]), "Idempotency-Key", sailing).status == http.StatusOK
		})
		c.want["least/"+sailing], c.want["most/"+sailing] = spaces[i], spaces[i]
	}
	return c
}

// book sends one booking under one key, until that is done or aborted.
func (c *carrier) book(id, customer string, legs []string) {
	path, began := "/book/"+id+"/"+customer+"?"+url.Values{"sailing": legs}.Encode(), time.Now()
	got := c.send(path, "Idempotency-Key", id)
	first := got.outcome
	for got.outcome != "done" && got.outcome != "aborted" {
		if time.Since(began) > time.Minute {
			c.t.Errorf("after a minute %s is still told %+v", id, got)
			return
		}
		time.Sleep(100 * time.Millisecond)
		got = c.send(path, "Idempotency-Key", id)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.longest = max(c.longest, time.Since(began))
	c.told[fmt.Sprint(first, ", then ", got.outcome, " ", got.status)]++
	if got.status != http.StatusOK {
		return
	}
	c.booked.Add(1)
	for _, key := range []string{"bookings/" + id, "debits/" + customer, "loyalty/" + customer} {
		c.want[key]++
	}
	for _, sailing := range legs {
		c.want["least/"+sailing]--
		c.want["most/"+sailing]--
	}
}

// keepBooking has 16 clients book for some customers, and audit them, until stop is called.
func (c *carrier) keepBooking(customers int) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	for seed := range uint64(16) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for n := 0; ctx.Err() == nil; n++ {
				var legs []string
				for _, i := range random.Perm(len(sailings))[:2+n%2] {
					legs = append(legs, sailings[i])
				}
				c.book(fmt.Sprint(seed, "-", n), fmt.Sprint("c", random.IntN(customers)), legs)
				if got := c.send(fmt.Sprint("/audit/c", random.IntN(customers))); got.outcome == "done" && got.body != "0\n" {
					c.t.Errorf("an audit saw half of a booking: %+v", got)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); clients.Wait() }
	c.t.Cleanup(stop)
	return stop
}

func (c *carrier) awaitBookings(after string) {
	c.t.Helper()
	enough := c.booked.Load() + 60
	must.Eventually(c.t, "bookings go on after "+after, func() bool { return c.booked.Load() >= enough })
}

// checkBooks requires the store to hold just the bookings that were answered, each of them whole.
func (c *carrier) checkBooks() {
	var got map[string]int
	must.Eventually(c.t, "no hold is left", func() bool {
		got = nil
		settled := json.Unmarshal([]byte(c.send("/dump?"+url.Values{"sailing": sailings}.Encode()).body), &got) == nil
		for _, sailing := range sailings {
			settled = settled && got["least/"+sailing] == got["most/"+sailing]
		}
		return settled
	})
	for key, want := range c.want {
		if got[key] != want {
			c.t.Errorf("%s is %d, and the answers make it %d", key, got[key], want)
		}
		delete(got, key)
	}
	if len(got) > 0 || c.want["most/scarce"] != 0 {
		c.t.Errorf("the scarce sailing has %d left, and no answer accounts for %v", c.want["most/scarce"], got)
	}
	if out := c.ok("export", "space", "--counter"); !strings.Contains(out, fmt.Sprintf(`{"key":"oslo","least":%d,`, c.want["least/oslo"])) {
		c.t.Errorf("the counter's export is %s", out)
	}
	for id, runs := range c.runs() {
		if runs > 1 {
			c.t.Errorf("%s ran %d times", id, runs)
		}
	}
	c.t.Logf("each outcome was known within %v: %v", c.longest.Round(time.Millisecond), c.told)
}

func TestNoBookingIsHalfDoneThroughFaultsANewShardAndARollout(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			o := local.Options{Machines: 3, Shards: 2, Lease: shortLease}
			if engine == "postgres" {
				a, b := postgres(t), postgres(t)
				o.Postgres, o.PostgresNoFailover = []string{a.URL(a.Address), b.URL(b.Address)}, true
			}
			c := newCarrier(t, o)
			stop := c.keepBooking(40)
			c.awaitBookings("the start")
			for _, module := range []string{"billing", "worker", "inventory"} {
				must.Pass(t, syscall.Kill(c.pids(module)[0], syscall.SIGKILL))
				c.awaitBookings("a kill of " + module)
			}
			// With several replicas, one of those that are struck in turn is the leader.
			for _, m := range append([]*local.Member{c.Machines[0]}, c.Shards[0]...) {
				m.Kill()
				c.start(m)
				c.awaitBookings("a kill of " + m.Name)
			}
			// These two outlast a transaction's time.
			for _, m := range []*local.Member{c.Machines[1], c.Shards[1][0]} {
				m.Pause()
				time.Sleep(7 * time.Second)
				m.Resume()
				c.awaitBookings("a pause of " + m.Name)
			}
			heal := must.Have(network.Cut(ips(c.Machines[2]), ips(c.Shards[0]...)))(t)
			time.Sleep(3 * time.Second)
			must.Pass(t, heal())
			c.awaitBookings("a partition")

			added := c.newShard("added")
			c.Shards = append(c.Shards, added)
			c.ok("shard", "add", addressesOf(added))
			c.awaitBookings("a new shard")
			must.Pass(t, c.deploy(c.binary("carrier"), "--judge-for", "0"))
			c.awaitBookings("a rollout")
			stop()
			c.checkBooks()
		})
	}
}

func TestTheOperatorIsToldWhichKeyTransactionsQueueFor(t *testing.T) {
	t.Parallel()
	c := newCarrier(t, local.Options{Machines: 1, Lease: shortLease})
	stop := c.keepBooking(1)
	for _, command := range []string{"status", "latency"} {
		must.Eventually(t, command+" names the key", func() bool {
			return strings.Contains(c.ok(command), `transactions queue for key "c0" of table "debits"; keep its quantity in a state.Counter`)
		})
	}
	stop()
	must.Eventually(t, "the notice is gone", func() bool { return len(c.notices(notice.KeyContended)) == 0 })
}
