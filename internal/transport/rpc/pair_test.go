package rpc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

var networks = []string{"tcp", "unix", "pipe", "datagrams", "lossy"}

func echo(_ context.Context, _ uint16, request, reply []byte) ([]byte, error) {
	return append(reply, request...), nil
}

func newServer(t testing.TB, handler Handler) *Server {
	server := &Server{Version: 7, Incarnation: 9}
	server.Handle("test", []pki.Role{pki.Node}, func(context.Context, Peer) Handler { return handler })
	t.Cleanup(func() {
		server.Close()
		if err := server.Shutdown(context.Background()); err != nil {
			t.Error(err)
		}
	})
	return server
}

var testTarget = Target{Role: pki.Store, Service: "test"}

// listen serves on a fresh address, and returns it with the cluster's authority.
func listen(server *Server, network string) (string, *pki.Authority) {
	authority := must.Get(pki.NewAuthority())
	server.Credential = must.Get(authority.Issue(pki.Store, "server"))
	address := "127.0.0.1:0"
	if network == "unix" {
		address = fmt.Sprintf("@placewell-test-%x", rand.Uint64())
	}
	listener := must.Get(net.Listen(network, address))
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String(), authority
}

// connect returns a connection to a new server that runs handler.
func connect(t testing.TB, network string, handler Handler) (*Conn, *Server) {
	server := newServer(t, handler)
	var conn *Conn
	switch network {
	case "pipe":
		near, far := net.Pipe()
		go server.ServeConn(far)
		conn = must.Get(new(Dialer).Connect(t.Context(), near, testTarget))
	case "datagrams", "lossy":
		conn = connectWithLane(t, server, network == "lossy")
	default:
		address, authority := listen(server, network)
		dialer := Dialer{Credential: must.Get(authority.Issue(pki.Node, "client"))}
		conn = must.Get(dialer.Dial(t.Context(), address, testTarget))
	}
	t.Cleanup(func() { conn.Close() })
	return conn, server
}

func eachNetwork(t *testing.T, test func(t *testing.T, network string)) {
	for _, network := range networks {
		t.Run(network, func(t *testing.T) { test(t, network) })
	}
}

func randomBytes(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(b)
	return b
}
