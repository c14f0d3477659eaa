package kv

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// BenchmarkProxyHop times a call to a shard that answers at once, with and without the
// node's proxy. All three share this process, so it leaves out two context switches.
func BenchmarkProxyHop(b *testing.B) {
	credential := must.Have(must.Have(pki.NewAuthority())(b).Issue(pki.Store, "bench"))(b)
	server, dialer, mux := &rpc.Server{Credential: credential}, &rpc.Dialer{Credential: credential}, rpc.NewMux()
	defer server.Close()
	listen := func(network, address string) string {
		listener := must.Have(net.Listen(network, address))(b)
		go server.Serve(listener) //nolint:errcheck // It ends when the benchmark closes it.
		return listener.Addr().String()
	}
	OpAwait.Handle(mux, func(context.Context, struct{}) (d Description, _ error) { return d, nil })
	mux.Handle(OpSwap, func(_ context.Context, _ uint16, _, reply []byte) ([]byte, error) {
		return new(Answer).Append(reply), nil
	})
	server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
	node, process := NewClient(dialer, 1), NewClient(dialer, 2)
	defer node.Close()
	defer process.Close()
	node.ServeProxy(server)
	process.UseProxy(listen("unix", fmt.Sprint("@placewell-bench-", rand.Uint64())))
	shards, request := &Map{Epoch: 1, Shards: [][]string{{listen("tcp", "127.0.0.1:0")}}}, Request{Write: Write{Value: make([]byte, 200)}}
	for i, client := range []*Client{node, process} {
		client.SetMap(shards)
		l := client.routes.Load().links[0]
		<-l.search()
		b.Run(fmt.Sprint("proxied=", i == 1), func(b *testing.B) {
			b.ReportAllocs()
			for p := l.path.Load(); b.Loop(); {
				must.Have(exchange(b.Context(), p, OpSwap, p.prefix, len(request.Value), request.Append))(b)
			}
		})
	}
}
