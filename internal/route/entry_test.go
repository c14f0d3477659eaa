package route

import (
	"fmt"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestARequestEntersAtItsKeysOwnerInAnotherModule(t *testing.T) {
	program := *testProgram
	program.Routes = []control.Route{{Pattern: "/", Module: 0, KeyParam: "sku", KeyModule: "stock"}}
	front, _ := replica(t, 1, "front", nil)
	owners, servers := replicas(t, "owner", 5)
	gateway := New(Config{Dialer: &rpc.Dialer{Credential: credential}, Version: 1, Program: &program, Machine: "gateway"})
	t.Cleanup(gateway.Close)
	place := func(withOwners ...int) *Router {
		routes := &control.Routes{Shapes: []control.Shape{{Modules: []int{0}}, {Modules: withOwners}}}
		gateway.Update(routes, &control.Peers{ByShape: [][]control.Peer{{front}, owners}})
		process := routerFor(t, routes, []control.Peer{front}, owners)
		awaitLinks(t, gateway)
		awaitLinks(t, process)
		return process
	}
	enters := func(key int) string {
		if l := gateway.pick(Target{Method: control.Handler, Keyed: true, Key: fmt.Sprint(key)}, nil); l != nil {
			return l.peer.Machine
		}
		return ""
	}
	place(2)
	if got := enters(0); got != "front" {
		t.Errorf("a request entered at %q, which cannot run its route", got)
	}
	process := place(0, 2)
	for key := range 50 {
		owner := process.pick(Target{Method: 1, Module: 2, Keyed: true, Key: fmt.Sprint(key)}, nil).peer.Machine
		if got := enters(key); got != owner {
			t.Errorf("the request for key %d entered at %q, and its call goes to %s", key, got, owner)
		}
	}
	local := must.Get(net.Listen("unix", LocalAddress(owners[0].Incarnation)))
	go func() { _ = servers[0].Serve(local) }()
	onAnOwner := New(Config{Dialer: &rpc.Dialer{Credential: credential}, Version: 1, Program: &program, Machine: owners[0].Machine})
	t.Cleanup(onAnOwner.Close)
	onAnOwner.Update(gateway.table.Load().routes, gateway.table.Load().peers)
	awaitLinks(t, onAnOwner)
	for key := 100; key < 150; key++ {
		target := Target{Method: control.Handler, Keyed: true, Key: fmt.Sprint(key)}
		if got, want := onAnOwner.pick(target, nil).peer.Machine, enters(key); got != want {
			t.Errorf("another owner's gateway sent the request for key %d to %s, and not to %s", key, got, want)
		}
		if got := onAnOwner.pick(target, nil).peer.Machine; got != owners[0].Machine {
			t.Errorf("the request for a busy key left an owner's machine for %s", got)
		}
	}
	entered := map[string]bool{}
	for range 100 {
		entered[enters(7)] = true
	}
	if len(entered) < 3 {
		t.Errorf("a busy key's requests entered only at %v", entered)
	}
	for _, server := range servers {
		server.Close()
	}
	eventually(t, "the route runs without any owner", func() bool { return enters(0) == "front" })
}
