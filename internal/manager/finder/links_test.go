package finder

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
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

// A lossyConn loses all that is written to it once lost is set.
type lossyConn struct {
	net.Conn
	lost *atomic.Bool
}

func (c lossyConn) Write(p []byte) (int, error) {
	if c.lost.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAFollowerThatFallsSilentIsFoundBeforeAnyCallNeedsIt(t *testing.T) {
	t.Parallel()
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	server := &rpc.Server{Credential: credential}
	server.Handle("fleet", []pki.Role{pki.Manager}, rpc.NewMux().Accept)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	var lost atomic.Bool
	network := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return lossyConn{conn, &lost}, err
	}
	managers := newLinks(Finder{
		Dialer: &rpc.Dialer{Credential: credential, Network: network},
		Target: rpc.Target{Role: pki.Manager, Service: "fleet"}, Managers: func() []string { return []string{listener.Addr().String()} },
	})
	defer managers.close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Have(managers.get(ctx, listener.Addr().String()))(t)
	lost.Store(true)
	go managers.standBy(ctx)
	for len(managers.others("")) > 0 {
		if !sleep.For(ctx, 10*time.Millisecond) {
			t.Fatal("the follower would still be asked for a countdown")
		}
	}
}
