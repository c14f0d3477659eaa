package kv

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/simnet"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A movingLead is a shard of two servers that answer pings. The first never answers a write.
type movingLead struct {
	client        *Client
	link          *link
	leader        atomic.Int32
	subscriptions atomic.Int32
}

func newMovingLead(t *testing.T) *movingLead {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	m, network, addresses := new(movingLead), simnet.New(1), []string{"first:1", "second:1"}
	for i, address := range addresses {
		server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
		OpTestify.Handle(mux, func(context.Context, Testimony) (Description, error) {
			if int(m.leader.Load()) != i {
				return Description{}, outcome.ErrRefused
			}
			return Description{Group: 1, Receipts: true}, nil
		})
		OpSubscribe.Handle(mux, func(context.Context, uint64) (struct{}, error) {
			m.subscriptions.Add(1)
			return struct{}{}, nil
		})
		write := func(ctx context.Context, _ uint16, _, reply []byte) ([]byte, error) {
			if i == 0 {
				<-ctx.Done()
			}
			return new(Answer).Append(reply), ctx.Err()
		}
		mux.Handle(OpSwap, write)
		mux.Handle(OpSwapRelayed, write)
		server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
		t.Cleanup(func() { server.Close() })
		go server.Serve(network.Join(t.Context(), address, time.Millisecond)) //nolint:errcheck // It ends when the test closes it.
	}
	m.client = NewClient(&rpc.Dialer{Credential: credential, Network: network.Join(t.Context(), "client", time.Millisecond).Dial}, 1)
	t.Cleanup(m.client.Close)
	m.client.SetMap(&Map{Epoch: 1, Shards: [][]string{addresses}})
	m.link = m.client.routes.Load().links[0]
	<-m.link.search()
	for !m.link.relays.ready() {
		time.Sleep(time.Millisecond)
	}
	return m
}

// The former leader goes on to relay receipts, and a client that lacks one subscription posts nothing.
func TestAHandOverEndsNoSubscription(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMovingLead(t)
		before, _ := m.client.Leader(Key{Space: "s"})
		m.leader.Store(1)
		<-m.link.search()
		for range 2 * resubscribeAfter / time.Millisecond {
			if leader, ready := m.client.Leader(Key{Space: "s"}); !ready || leader == before {
				t.Fatal("the client cannot post to the new leader")
			}
			time.Sleep(time.Millisecond)
		}
		if n := m.subscriptions.Load(); n != 2 {
			t.Errorf("it subscribed %d times at two servers", n)
		}
	})
}

func TestAWriteThatAFormerLeaderKeepsIsSentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMovingLead(t)
		time.AfterFunc(quietFor/2, func() { m.leader.Store(1) })
		began := time.Now()
		_, _, err := m.client.Swap(t.Context(), Write{Key: Key{Space: "s"}, Always: true})
		if took := time.Since(began); err != nil || took > 4*quietFor {
			t.Errorf("the write took %v, and ended with %v", took, err)
		}
	})
}
