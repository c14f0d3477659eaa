package kv

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

type testLease struct{ over atomic.Bool }

func (l *testLease) Lapsed() bool { return l.over.Load() }

func TestAWriteIsNotSentOnceItsLeaseHasLapsed(t *testing.T) {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	var lease testLease
	var copies atomic.Uint64
	server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
	OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) { return Description{Group: 1}, nil })
	mux.Handle(OpSwap, func(_ context.Context, _ uint16, _, reply []byte) ([]byte, error) {
		if copies.Add(1) > 1 {
			return new(Answer).Append(reply), nil
		}
		lease.over.Store(true)
		return nil, outcome.Unknown("the connection broke")
	})
	server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
	client := NewClient(&rpc.Dialer{Credential: credential}, 1)
	t.Cleanup(client.Close)
	client.SetMap(&Map{Epoch: 1, Shards: [][]string{{serveOn(t, server, "tcp", "127.0.0.1:0")}}})

	for _, want := range []error{outcome.ErrUnknown, outcome.ErrRefused} {
		_, _, err := client.Swap(t.Context(), Write{Key: Key{Space: "s"}, Always: true, Delete: true, Lease: &lease})
		if copies.Load() != 1 || !errors.Is(err, want) {
			t.Errorf("%d copies were sent, and the write gave %v; want %v", copies.Load(), err, want)
		}
	}
}
