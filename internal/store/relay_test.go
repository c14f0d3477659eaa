package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/metrics/metricstest"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// relayed returns how many writes s has answered as a follower.
func (s *server) relayed() float64 {
	return metricstest.Counter(s.t, s.config.Metrics, "placewell_store_relayed_total")
}

// busyStore returns a client that writes often enough to ask for receipts, however slow the host.
// Callers that wait for each answer cannot ensure that, so it also sends bursts of writes. Each of
// those is conditional on the last one's revision, and so checks that one's receipt.
func (c *cluster) busyStore() kv.Store {
	client, writes := c.store(), make([]kv.Write, 12)
	for i := range writes {
		writes[i].Key = kv.Key{Space: "busy", Name: fmt.Sprint(rand.Uint64())}
	}
	var bursts sync.WaitGroup
	bursts.Go(func() {
		for !c.t.Failed() && sleep.For(c.t.Context(), 50*time.Millisecond) {
			var burst sync.WaitGroup
			for i := range writes {
				burst.Go(func() {
					written, won, err := client.Swap(context.Background(), writes[i])
					if !won {
						c.t.Errorf("a write without a rival gave %+v, %v", written, err)
					}
					writes[i].If = written.Revision
				})
			}
			burst.Wait()
		}
	})
	c.t.Cleanup(bursts.Wait)
	return client
}

// awaitRelays returns a follower once it has answered more writes.
func awaitRelays(t *testing.T, servers []*server) (relayer *server) {
	t.Helper()
	before := map[*server]float64{}
	for _, s := range servers {
		before[s] = s.relayed()
	}
	must.Eventually(t, "a follower answers writes", func() bool {
		for _, relayer = range servers {
			if relayer.relayed() > before[relayer]+20 {
				return true
			}
		}
		return false
	})
	return relayer
}

func TestAWriteNeedsNoReplyFromTheLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers, s := c.addShard(3, ""), c.busyStore()
	tr := startTraffic(t, func() kv.Store { return s })
	tries := 0
	must.Eventually(t, "a write is answered while the leader is unheard", func() bool {
		awaitRelays(t, servers)
		leader := c.serving(servers).host()
		c.network.block(func(from, to string) bool { return from == leader && to == clientHost })
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		tries++
		key := kv.Key{Space: "relay", Name: fmt.Sprint(tries)}
		written, won, _ := s.Swap(ctx, kv.Write{Key: key, Value: []byte("relayed")})
		c.network.block(nil)
		if read := must.Have(s.Get(t.Context(), key))(t); won && (read.Revision != written.Revision || string(read.Value) != "relayed") {
			t.Errorf("the receipt was for %+v, but the shard has %+v", written, read)
		}
		return won
	})
	tr.verify()
}

func TestLosingTheFollowerThatAnswersFailsNothing(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]func(follower, from, to string) bool{
		"paused":               func(follower, from, to string) bool { return from == follower || to == follower },
		"unheard by clients":   func(follower, from, to string) bool { return from == follower && to == clientHost },
		"unheard by replicas":  func(follower, from, to string) bool { return from == follower && to != clientHost },
		"deaf to the replicas": func(follower, from, to string) bool { return to == follower && from != clientHost },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			servers := c.addShard(3, "")
			tr := startTraffic(t, c.busyStore)
			follower := awaitRelays(t, servers).host()
			c.network.block(func(from, to string) bool { return rule(follower, from, to) })
			tr.advance(100)
			c.network.block(nil) // The receipts that were held back now arrive, late.
			awaitRelays(t, servers)
			tr.verify()
		})
	}
}

func TestRelayingResumesAfterAFollowerLosesItsDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	tr := startTraffic(t, c.busyStore)
	follower := awaitRelays(t, servers)
	follower.stop()
	tr.advance(30)
	must.Pass(t, os.RemoveAll(follower.config.Dir))
	follower.start()
	awaitRelays(t, servers)
	tr.verify()
}
