package finder

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestAnElectionOpensNoConnection(t *testing.T) {
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	const opWho = rpc.Op[struct{}, int32](1)
	var addresses []string
	var listeners []net.Listener
	for range 3 {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	var leader, opened atomic.Int32
	for i, listener := range listeners {
		mux, server := rpc.NewMux(), &rpc.Server{Credential: credential}
		OpLeader.Handle(mux, func(context.Context, Leadership) (Leadership, error) {
			now := leader.Load()
			return Leadership{Leading: now == int32(i), Leader: addresses[now], Address: addresses[i]}, nil
		})
		opWho.Handle(mux, func(context.Context, struct{}) (int32, error) { return int32(i), nil })
		server.Handle("fleet", []pki.Role{pki.Manager}, mux.Accept)
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// A dial counts as it begins, since the first search and the idle connections may both dial one manager.
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		opened.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	finder := Finder{
		Dialer: &rpc.Dialer{Credential: credential, Network: dial},
		Target: rpc.Target{Role: pki.Manager, Service: "fleet"}, Managers: func() []string { return addresses },
	}
	successors := []int32{1, 1, 2, 0} // one is elected twice running
	var before int32
	finder.Follow(ctx, func(ctx context.Context, link Link) error {
		if who, err := opWho.Call(ctx, link.Leader, struct{}{}); err != nil || who != leader.Load() {
			t.Errorf("a session with manager %d while %d leads: %v", who, leader.Load(), err)
		}
		if before == 0 {
			must.Eventually(t, "every manager is connected", func() bool { return len(link.Followers()) == len(addresses)-1 })
			before = opened.Load()
		}
		if len(successors) == 0 {
			cancel()
			return nil
		}
		leader.Store(successors[0])
		successors = successors[1:]
		return errors.New("deposed")
	}, func(error) {})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) || opened.Load() != before {
		t.Errorf("%d connections before the elections and %d after; %d never happened", before, opened.Load(), len(successors))
	}
}

func TestANodeLeavesAManagerThatAnswersUnderTheLeadersName(t *testing.T) {
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	start := func(name string) string {
		mux, server := rpc.NewMux(), &rpc.Server{Credential: credential}
		OpLeader.Handle(mux, func(context.Context, Leadership) (Leadership, error) {
			return Leadership{Leading: name == "m1:7400", Leader: "m1:7400", Address: name}, nil
		})
		server.Handle("fleet", []pki.Role{pki.Manager}, mux.Accept)
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { server.Close() })
		return listener.Addr().String()
	}
	leader, follower := start("m1:7400"), start("m2:7400")
	var looked atomic.Bool
	lateNameServer := func(ctx context.Context, network, _ string) (net.Conn, error) {
		if looked.Swap(true) {
			return new(net.Dialer).DialContext(ctx, network, leader)
		}
		return new(net.Dialer).DialContext(ctx, network, follower)
	}
	managers := newLinks(Finder{
		Dialer: &rpc.Dialer{Credential: credential, Network: lateNameServer},
		Target: rpc.Target{Role: pki.Manager, Service: "fleet"}, Managers: func() []string { return []string{"m1:7400"} },
	})
	defer managers.close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Have(managers.find(ctx, "", ""))(t)
}
