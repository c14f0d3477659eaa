package kv

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/simnet"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A namedServer answers every read with its own address, while it serves.
type namedServer struct {
	address string
	serves  atomic.Bool
	asked   atomic.Int64 // counts the times that it was asked whether it serves
}

func serveOn(t *testing.T, server *rpc.Server, network, address string) string {
	listener := must.Have(net.Listen(network, address))(t)
	t.Cleanup(func() { server.Close() })
	go server.Serve(listener) //nolint:errcheck // It ends when the test closes it.
	return listener.Addr().String()
}

func startNamedServer(t *testing.T, credential *pki.Credential, serves bool) *namedServer {
	s, server, mux := new(namedServer), &rpc.Server{Credential: credential}, rpc.NewMux()
	s.serves.Store(serves)
	OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) {
		defer s.asked.Add(1)
		if !s.serves.Load() {
			return Description{}, outcome.Refused("not serving")
		}
		return Description{Group: 1}, nil
	})
	mux.Handle(OpGet, func(_ context.Context, _ uint16, _, reply []byte) ([]byte, error) {
		answer := Answer{Record: Record{Revision: 1, Value: []byte(s.address)}}
		return answer.Append(reply), nil
	})
	server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
	s.address = serveOn(t, server, "tcp", "127.0.0.1:0")
	return s
}

func (s *namedServer) mapOf(epoch uint64) *Map {
	return &Map{Epoch: epoch, Shards: [][]string{{s.address}}}
}

func TestAClientUsesOnlyTheServersOfItsNewestMap(t *testing.T) {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	key := Key{Space: "s", Name: "k"}
	for name, c := range map[string]struct {
		found bool
		epoch uint64
	}{
		"while it searches":               {epoch: 2},
		"once it has found one":           {epoch: 2, found: true},
		"while it searches another store": {epoch: 1 << 32},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, next := startNamedServer(t, credential, c.found), startNamedServer(t, credential, false)
			newClient := func() *Client {
				client := NewClient(&rpc.Dialer{Credential: credential}, rand.Uint64())
				t.Cleanup(client.Close)
				return client
			}
			client := newClient()
			client.SetMap(old.mapOf(1))
			must.Eventually(t, "the old server is asked", func() bool { return old.asked.Load() > 0 })
			if c.found {
				must.Have(client.Get(t.Context(), key))(t)
			}
			before := client.routes.Load().links[0]

			client.SetMap(next.mapOf(c.epoch))
			old.serves.Store(true)
			read := make(chan Record, 1)
			go func() {
				record, _ := client.Get(t.Context(), key)
				read <- record
			}()
			must.Eventually(t, "the new server is asked", func() bool { return next.asked.Load() > 3 || len(read) > 0 })
			next.serves.Store(true)
			if got := string((<-read).Value); got != next.address {
				t.Errorf("%q answered, and the map names only %s", got, next.address)
			}
			if before != client.routes.Load().links[0] {
				read := operation{op: OpGet, link: before, client: client, attempts: client.newAttempts(t.Context())}
				if _, _, err := read.try(); !errors.Is(err, errRetired) {
					t.Errorf("a read that began under the old store gave %v", err)
				}
			}
		})
	}
}

// A change of path sends every write again, to the back of the same queue. So a client that kept changing would never reach its front.
func TestAClientIsForwardedOnlyIfItsLeaderAnswersNoPing(t *testing.T) {
	for _, cut := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			const queue = 5 * time.Second
			credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
			network, addresses := simnet.New(1), []string{"leader:1", "follower:1"}
			var forwardedAt atomic.Pointer[time.Time]
			for i, via := range []uint16{0, ToLeader} {
				server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
				(OpTestify | rpc.Op[Testimony, Description](via)).Handle(mux, func(context.Context, Testimony) (Description, error) {
					return Description{Group: 1}, nil
				})
				mux.Handle(OpSwap|via, func(ctx context.Context, _ uint16, _, reply []byte) ([]byte, error) {
					if via != 0 {
						forwardedAt.CompareAndSwap(nil, new(time.Now()))
					}
					sleep.For(ctx, queue)
					return new(Answer).Append(reply), nil
				})
				server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
				defer server.Close()
				go server.Serve(network.Join(t.Context(), addresses[i], time.Millisecond)) //nolint:errcheck // It ends when the test closes it.
			}
			client := NewClient(&rpc.Dialer{Credential: credential, Network: network.Join(t.Context(), "client", time.Millisecond).Dial}, 1)
			defer client.Close()
			client.SetMap(&Map{Epoch: 1, Shards: [][]string{addresses}})
			<-client.routes.Load().links[0].search()
			network.Isolate(addresses[0], cut)

			began := time.Now()
			_, _, err := client.Swap(t.Context(), Write{Key: Key{Space: "s"}, Always: true})
			if took := time.Since(began); err != nil || took > queue+time.Second/2 || cut != (forwardedAt.Load() != nil) {
				t.Errorf("cut off %v: the write took %v, was forwarded at %v, and gave %v", cut, took, forwardedAt.Load(), err)
			}
		})
	}
}
