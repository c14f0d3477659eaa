package route

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var (
	credential = must.Get(must.Get(pki.NewAuthority()).Issue(pki.Process, "test"))
	toBack     = Target{Route: 0, Method: 0, Module: 1}
	serial     atomic.Uint64
)

// replica starts a process of a version that answers with its machine's name.
func replica(t *testing.T, version control.Version, machine string, before func() error) (control.Peer, *rpc.Server) {
	server := &rpc.Server{Credential: credential, Version: version, Incarnation: serial.Add(1)}
	server.Handle(Service, []pki.Role{pki.Process}, func(context.Context, rpc.Peer) rpc.Handler {
		return func(context.Context, uint16, []byte, []byte) ([]byte, error) {
			if before != nil {
				return []byte(machine), before()
			}
			return []byte(machine), nil
		}
	})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return control.Peer{Machine: machine, Address: listener.Addr().String(), Incarnation: server.Incarnation}, server
}

func routerFor(t *testing.T, routes *control.Routes, byShape ...[]control.Peer) *Router {
	r := New(Config{Dialer: &rpc.Dialer{Credential: credential}, Version: 1, Program: testProgram, Machine: "caller", Self: 1 << 40})
	t.Cleanup(r.Close)
	r.Update(routes, &control.Peers{ByShape: byShape, Fleet: 512})
	return r
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never true: " + what)
		}
	}
}

func awaitLinks(t *testing.T, r *Router) {
	eventually(t, "every peer is connected", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return !slices.ContainsFunc(slices.Collect(maps.Values(r.links)), func(l *link) bool {
			l.open(0)
			l.hurry()
			return l.usable() == nil
		})
	})
}

func call(ctx context.Context, r *Router, target Target) (string, error) {
	var reply []byte
	err := r.Do(ctx, target, func(conn rpc.Coalescing, _ bool) (err error) {
		reply, err = conn.Call(ctx, 1, nil, nil)
		return err
	})
	return string(reply), err
}

func TestOnlyARefusalIsTriedAgain(t *testing.T) {
	refuser, _ := replica(t, 1, "refuser", func() error { return outcome.Refused("stopping") })
	good, _ := replica(t, 1, "good", nil)
	r := routerFor(t, testRoutes, nil, []control.Peer{refuser, good}, nil)
	for range 50 {
		if got, err := call(t.Context(), r, toBack); got != "good" || err != nil {
			t.Fatalf("got %q, %v", got, err)
		}
	}

	var runs atomic.Int32
	lose := func() error { runs.Add(1); return outcome.Unknown("lost") }
	a, _ := replica(t, 1, "a", lose)
	b, _ := replica(t, 1, "b", lose)
	r.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, {a, b}, nil}})
	if _, err := call(t.Context(), r, toBack); !errors.Is(err, outcome.ErrUnknown) || runs.Load() != 1 {
		t.Fatalf("%d runs, and %v", runs.Load(), err)
	}
}

func TestAnotherVersionOnThePortIsNeverCalled(t *testing.T) {
	other, _ := replica(t, 2, "other", func() error { t.Error("version 2 was called"); return nil })
	r := routerFor(t, testRoutes, nil, []control.Peer{other}, nil)
	if _, err := call(t.Context(), r, toBack); !errors.Is(err, outcome.ErrRefused) {
		t.Fatalf("got %v", err)
	}
	eventually(t, "it is reported", func() bool { return slices.Equal(r.Silent(), []string{"other"}) })
}

func TestACallOutlivesItsPeersRemoval(t *testing.T) {
	started, finish := make(chan struct{}), make(chan struct{})
	slow, _ := replica(t, 1, "slow", func() error { close(started); <-finish; return nil })
	next, _ := replica(t, 1, "next", nil)
	r := routerFor(t, testRoutes, nil, []control.Peer{slow}, nil)
	go func() {
		defer close(finish)
		<-started
		r.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, {next}, nil}})
		if got, err := call(t.Context(), r, toBack); got != "next" {
			t.Errorf("after the move: %q, %v", got, err)
		}
	}()
	if got, err := call(t.Context(), r, toBack); got != "slow" || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestSharesAreFollowed(t *testing.T) {
	routes := &control.Routes{
		Shapes: []control.Shape{{Modules: []int{1}}, {Modules: []int{0, 1}}},
		Calls:  []control.CallRoute{{Shares: []control.Share{{Shape: 0, Weight: 1}, {Shape: 1, Weight: 3}}}},
	}
	light, _ := replica(t, 1, "light", nil)
	heavy, server := replica(t, 1, "heavy", nil)
	r := routerFor(t, routes, []control.Peer{light}, []control.Peer{heavy})
	awaitLinks(t, r)
	picks := map[string]int{}
	for range 20000 {
		picks[r.pick(toBack, nil).peer.Machine]++
	}
	if picks["light"] < 4500 || picks["light"] > 5500 {
		t.Errorf("weights of 1 and 3 gave %v", picks)
	}
	server.Close()
	eventually(t, "the dead peer is reported", func() bool { return slices.Contains(r.Silent(), "heavy") })
	for range 20 {
		if got, err := call(t.Context(), r, toBack); got != "light" {
			t.Fatalf("got %q, %v", got, err)
		}
	}
}

func TestAQueueOfTheSameRouteSendsCallsToAnotherShare(t *testing.T) {
	routes := &control.Routes{
		Shapes: []control.Shape{{Modules: []int{1}}, {Modules: []int{0, 1}}},
		Calls:  []control.CallRoute{{Shares: []control.Share{{Shape: 0, Weight: 1}, {Shape: 1, Weight: 3}}}},
	}
	light, _ := replica(t, 1, "light", nil)
	heavy, _ := replica(t, 1, "heavy", nil)
	r := routerFor(t, routes, []control.Peer{light}, []control.Peer{heavy})
	awaitLinks(t, r)
	for _, each := range []struct {
		route        int
		light, heavy int32
		least, most  int // of 1,000 calls, to light
	}{{0, 0, 1, 150, 350}, {0, 4, 12, 150, 350}, {0, 0, 12, 1000, 1000}, {0, 12, 12, 0, 0}, {control.NoRoute, 0, 500, 150, 350}} {
		busy := func(sign int32) {
			r.links[light.Incarnation].calls(each.route).Add(sign * each.light)
			r.links[heavy.Incarnation].calls(each.route).Add(sign * each.heavy)
		}
		busy(1)
		picks := map[string]int{}
		for range 1000 {
			picks[r.pick(toBack, nil).peer.Machine]++
		}
		if busy(-1); picks["light"] < each.least || picks["light"] > each.most {
			t.Errorf("with %+v, calls went to %v", each, picks)
		}
	}
}

func TestKeysHaveOneOwnerUntilTheyAreHot(t *testing.T) {
	var owners []control.Peer
	for i := range 12 {
		peer, _ := replica(t, 1, fmt.Sprint("owner", i), nil)
		owners = append(owners, peer)
	}
	one, other := routerFor(t, testRoutes, nil, nil, owners), routerFor(t, testRoutes, nil, nil, owners[1:])
	awaitLinks(t, one)
	awaitLinks(t, other)
	ownerOf := func(r *Router, key string) string {
		return r.pick(Target{Method: 1, Module: 2, Keyed: true, Key: key}, nil).peer.Machine
	}
	used := map[string]bool{}
	for i := range 2000 {
		key := fmt.Sprint(i)
		first := ownerOf(one, key)
		used[first] = true
		if second := ownerOf(other, key); first != second && first != "owner0" {
			t.Fatalf("key %s moved from %s to %s when owner0 left", key, first, second)
		}
	}
	hot := map[string]bool{}
	for i := range 5000 {
		hot[ownerOf(one, "hot")] = true
		for j := range 4 {
			ownerOf(one, fmt.Sprint(i, j))
		}
	}
	if len(used) != 12 || len(hot) < 2 || len(hot) > maxOwners {
		t.Errorf("cold keys used %d owners, and a key with a fifth of the calls %d", len(used), len(hot))
	}
}

func TestAGatewayKeepsTheRoutesThatMostlyStayOnItsMachine(t *testing.T) {
	near, _ := replica(t, 1, "caller", nil)
	far, _ := replica(t, 1, "other", nil)
	entry := Target{Method: control.Handler}
	for stays, want := range map[float32]float32{0: 0, 0.3: 0, 0.7: 0.4} {
		shape := control.Shape{Modules: []int{0}, Entries: [][]control.Share{{{Shape: 0, Weight: stays}, {Shape: 1, Weight: 1 - stays}}}}
		shape.Intake = []float32{0.4}
		routes := &control.Routes{Shapes: []control.Shape{shape, shape}}
		if got := routerFor(t, routes, []control.Peer{near}, []control.Peer{far}).Intake(entry); got != want {
			t.Errorf("when %v stay, Intake is %v", stays, got)
		}
		if routerFor(t, routes, nil, []control.Peer{far}).Intake(entry) > 0 {
			t.Errorf("when %v should stay but nothing runs here, Intake is above 0", stays)
		}
	}
}

func TestACriticalRouteIsNeverDelayed(t *testing.T) {
	peer, _ := replica(t, 1, "back", nil)
	routes := &control.Routes{Shapes: testRoutes.Shapes, Delays: []time.Duration{time.Millisecond}}
	for priority, want := range map[int]time.Duration{-1: time.Millisecond, 0: time.Millisecond, 1: 0} {
		program := *testProgram
		program.Routes = []control.Route{{Priority: priority}}
		r := New(Config{Dialer: &rpc.Dialer{Credential: credential}, Version: 1, Program: &program, Machine: "caller", Self: 1 << 40})
		defer r.Close()
		r.Update(routes, &control.Peers{ByShape: [][]control.Peer{nil, {peer}, nil}})
		must.Pass(t, r.Do(t.Context(), toBack, func(conn rpc.Coalescing, _ bool) error {
			if conn.Delay != want {
				t.Errorf("with priority %d, the delay is %v", priority, conn.Delay)
			}
			return nil
		}))
	}
}

func TestACallThatEveryReplicaDeclinesRunsAllTheSame(t *testing.T) {
	var peers []control.Peer
	for i := range 2 * attempts {
		server := &rpc.Server{Credential: credential, Version: 1, Incarnation: serial.Add(1)}
		server.Handle(Service, []pki.Role{pki.Process}, func(context.Context, rpc.Peer) rpc.Handler {
			return func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
				if rpc.Declinable(ctx) {
					return nil, outcome.Refused("others would do better")
				}
				return nil, nil
			}
		})
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { server.Close() })
		peers = append(peers, control.Peer{Machine: fmt.Sprint(i), Address: listener.Addr().String(), Incarnation: server.Incarnation})
	}
	r := routerFor(t, testRoutes, nil, peers, nil)
	awaitLinks(t, r)
	tries := 0
	err := r.Do(t.Context(), toBack, func(conn rpc.Coalescing, _ bool) error {
		tries++
		_, err := conn.Call(t.Context(), 1, nil, nil)
		return err
	})
	if err != nil || tries != attempts+1 {
		t.Errorf("after %d tries: %v", tries, err)
	}
}
