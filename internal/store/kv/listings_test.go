package kv

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestWaitingScansLeaveRoomForOtherOperations(t *testing.T) {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
	var waiting atomic.Int64
	OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) { return Description{Group: 1}, nil })
	mux.Handle(OpGet, func(_ context.Context, _ uint16, _, reply []byte) ([]byte, error) {
		return new(Answer).Append(reply), nil
	})
	mux.Handle(OpList, func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
		waiting.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
	client := NewClient(&rpc.Dialer{Credential: credential}, rand.Uint64())
	defer client.Close()
	client.SetMap(&Map{Epoch: 1, Shards: [][]string{{serveOn(t, server, "tcp", "127.0.0.1:0")}}})

	ctx, cancel := context.WithCancel(t.Context())
	var begun, scans sync.WaitGroup
	defer scans.Wait()
	defer cancel()
	for range 2 * maxUnderWay {
		begun.Add(1)
		scans.Go(func() {
			begun.Done()
			_ = client.Scan(ctx, "s", func(string, Record) error { return nil })
		})
	}
	begun.Wait()
	must.Eventually(t, "scans wait at the shard", func() bool { return waiting.Load() >= maxListings })
	must.Have(client.Get(t.Context(), Key{Space: "other", Name: "k"}))(t)
	if free := len(client.routes.Load().links[0].places); free < maxUnderWay-maxListings {
		t.Errorf("the scans have left only %d places", free)
	}
}
