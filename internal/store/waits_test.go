package store_test

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/metrics/metricstest"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A client sends no instant to a follower that has named none, and repeats what is refused.
func TestARequestWithNoInstantIsRefusedUntilAnIntentIsResolved(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	address := c.addShard(1, "")[0].config.Address
	c.raiseFormat()
	pool := kv.NewPool(c.dialer(pki.Process, clientHost))
	defer pool.Close()
	conn, key := must.Have(pool.Get(t.Context(), address))(t), kv.Key{Space: "old"}
	x := begin(t, c.store())
	x.put("committed", key)
	for _, op := range []uint16{kv.OpGet, kv.OpSwap} {
		if answer, err := callWithNoInstant(t, conn, op, key); !errors.Is(err, outcome.ErrRefused) {
			t.Fatalf("operation %d on a locked key gave %+v, %v", op, answer, err)
		}
	}
	must.Pass(t, x.commit())
	for op, status := range map[uint16]kv.Status{kv.OpGet: kv.OK, kv.OpSwap: kv.Lost} {
		if answer := must.Have(callWithNoInstant(t, conn, op, key))(t); answer.Status != status || string(answer.Value) != "committed" {
			t.Errorf("operation %d gave %+v", op, answer)
		}
	}
}

func callWithNoInstant(t *testing.T, conn *rpc.Conn, op uint16, key kv.Key) (answer kv.Answer, _ error) {
	request := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: key}}
	reply, err := conn.Call(t.Context(), op, request.Append(nil), nil)
	if err != nil {
		return answer, err
	}
	return answer, answer.Parse(reply)
}

// More readers wait than their client has places for operations, and the lock's owner uses that client too.
func TestACrowdOfWaitersLetsTheOwnerCommit(t *testing.T) {
	t.Parallel()
	const readers = 1500
	c := newCluster(t)
	server := c.addShard(1, "")[0]
	c.raiseFormat()
	s, key := c.store(), kv.Key{Space: "crowd"}
	x := begin(t, s)
	x.put("committed", key)
	var crowd errgroup.Group
	for range readers {
		crowd.Go(func() error {
			r, err := s.Get(t.Context(), key)
			if err == nil && string(r.Value) != "committed" {
				err = errors.New("a reader did not wait")
			}
			return err
		})
	}
	awaitWaiters(t, server, readers)
	must.Pass(t, x.commit())
	must.Pass(t, crowd.Wait())
}

func awaitWaiters(t *testing.T, s *server, waits float64) {
	t.Helper()
	must.Eventually(t, "operations wait for a lock", func() bool {
		return metricstest.Counter(t, s.config.Metrics, "placewell_store_lock_waits_total") >= waits
	})
}

// The deciding shard is down, so the lock stays. The waiter's connection breaks, which puts its write in doubt.
func TestAWaiterInDoubtHoldsUpNoOtherWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := []*server{c.addShard(1, "")[0], c.addShard(1, "")[0]}
	c.raiseFormat()
	deciding := c.shards.Owner(0)
	address := servers[1-deciding].config.Address
	var loseReply atomic.Bool
	c.detours = map[string]string{address: proxy(t, clientHost, func() string { return address }, func(string) filter {
		return func(_ []byte, isReply bool) bool { return !isReply || !loseReply.Swap(false) }
	})}
	s, key := c.store(), kv.Key{Space: "locked"}
	for i := 0; c.shards.Owner(key.Slot()) == deciding; i++ {
		key.Name = strconv.Itoa(i)
	}
	beginIn(t, s, 0).put("pending", key)
	servers[deciding].stop()
	loseReply.Store(true)
	ctx := t.Context()
	behind(func() error { _, _, err := s.Swap(ctx, kv.Write{Key: key, Always: true}); return err })
	awaitWaiters(t, servers[1-deciding], 1)

	var others errgroup.Group
	others.SetLimit(500)
	for range kv.MaxUnsettled {
		others.Go(func() error {
			_, _, err := s.Swap(ctx, kv.Write{Key: kv.Key{Space: "free", Name: key.Name}, Always: true})
			return err
		})
	}
	must.Pass(t, others.Wait())
}
