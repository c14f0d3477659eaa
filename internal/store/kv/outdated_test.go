package kv

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The shard's day ends while the first copy of a write is on its way, or once it is in doubt.
func TestOnlyAWriteThatIsNotInDoubtGetsANewDate(t *testing.T) {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	for _, inDoubt := range []bool{false, true} {
		var days, applied atomic.Uint64
		server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
		OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) {
			return Description{Group: 1, Time: 1 + days.Load()}, nil
		})
		mux.Handle(OpSwap, func(_ context.Context, _ uint16, request, reply []byte) ([]byte, error) {
			var r Request
			if err := r.Parse(request); err != nil {
				return nil, err
			}
			if first := days.CompareAndSwap(0, 1); first && inDoubt {
				applied.Add(1)
				return nil, outcome.Unknown("the reply was lost")
			}
			if r.Issued == 1 {
				return (&Answer{Status: Outdated}).Append(reply), nil
			}
			applied.Add(1)
			return new(Answer).Append(reply), nil
		})
		server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
		client := NewClient(&rpc.Dialer{Credential: credential}, 1)
		t.Cleanup(client.Close)
		client.SetMap(&Map{Epoch: 1, Shards: [][]string{{serveOn(t, server, "tcp", "127.0.0.1:0")}}})

		_, won, err := client.Swap(t.Context(), Write{Key: Key{Space: "s"}, Always: true})
		if applied.Load() != 1 || won == inDoubt || errors.Is(err, outcome.ErrUnknown) != inDoubt {
			t.Errorf("in doubt %v: applied %d times, and gave %v, %v", inDoubt, applied.Load(), won, err)
		}
	}
}

// Nobody tells such a client that its date is too old.
func TestAClientThatOnlyPostsRenewsItsDate(t *testing.T) {
	t.Parallel()
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	var days, issued atomic.Uint64
	server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
	OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) {
		return Description{Group: 1, Time: 1 + days.Load(), Receipts: true}, nil
	})
	OpSubscribe.Handle(mux, func(context.Context, uint64) (struct{}, error) { return struct{}{}, nil })
	mux.Handle(OpPost, func(_ context.Context, _ uint16, request, reply []byte) ([]byte, error) {
		var r Request
		err := r.Parse(new(Posting).Parse(request))
		issued.Store(r.Issued)
		return reply, err
	})
	server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
	client := NewClient(&rpc.Dialer{Credential: credential}, 1)
	t.Cleanup(client.Close)
	client.SetMap(&Map{Epoch: 1, Shards: [][]string{{serveOn(t, server, "tcp", "127.0.0.1:0")}}})
	postsToday := func() bool {
		key := Key{Space: "s"}
		if leader, ready := client.Leader(key); ready {
			client.Post(Write{Key: key}, leader, Posting{})
		}
		return issued.Load() == 1+days.Load()
	}
	must.Eventually(t, "a write is posted", postsToday)

	l := client.routes.Load().links[0]
	aged := *l.path.Load()
	aged.found = time.Now().Add(-renewAfter)
	days.Add(1)
	l.path.Store(&aged)
	must.Eventually(t, "a write is posted with the new date", postsToday)
}
