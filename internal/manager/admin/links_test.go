package admin

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestOnlySilentManagersAreOutOfReachAndAskingEndsNoSession(t *testing.T) {
	t.Parallel()
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	mux, server := rpc.NewMux(), &rpc.Server{Credential: credential}
	OpLeader.Handle(mux, func(context.Context, Leadership) (Leadership, error) {
		t.Error("a manager was asked who leads, which ends the node's session")
		return Leadership{}, nil
	})
	server.Handle("fleet", []pki.Role{pki.Manager}, mux.Accept)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	network := func(ctx context.Context, network, address string) (net.Conn, error) {
		switch address {
		case "up:7400":
			return new(net.Dialer).DialContext(ctx, network, listener.Addr().String())
		case "stopped:7400":
			return nil, syscall.ECONNREFUSED
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	managers := newLinks(Finder{Dialer: &rpc.Dialer{Credential: credential, Network: network}, Target: rpc.Target{Role: pki.Manager, Service: "fleet"}})
	defer managers.close()
	reaches := func(within time.Duration, addresses ...string) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		return managers.reachesMost(ctx, addresses)
	}
	if !reaches(time.Minute, "up:7400", "stopped:7400", "silent:7400") {
		t.Error("two hosts of three answer, but most are out of reach")
	}
	if reaches(50*time.Millisecond, "up:7400", "mute:7400", "silent:7400") {
		t.Error("two hosts of three are silent, but most are within reach")
	}
}
