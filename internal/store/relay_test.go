package store_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/metrics/metricstest"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

// relayed returns how many writes s has answered as a follower.
func (s *server) relayed() float64 {
	return metricstest.Counter(s.t, s.config.Metrics, "placewell_store_relayed_total")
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
	servers, s := c.addShard(3, ""), c.store()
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
			tr := startTraffic(t, c.store)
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
	tr := startTraffic(t, c.store)
	follower := awaitRelays(t, servers)
	follower.stop()
	tr.advance(30)
	must.Pass(t, os.RemoveAll(follower.config.Dir))
	follower.start()
	awaitRelays(t, servers)
	tr.verify()
}
