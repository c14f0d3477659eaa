package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func replicas(t *testing.T, prefix string, count int) (peers []control.Peer, servers []*rpc.Server) {
	for i := range count {
		peer, server := replica(t, 1, fmt.Sprint(prefix, i), nil)
		peers, servers = append(peers, peer), append(servers, server)
	}
	return peers, servers
}

// opened counts the links of each shape that have been opened.
func opened(r *Router) []int {
	byShape := r.table.Load().byShape
	counts := make([]int, len(byShape))
	for shape := range byShape {
		for _, l := range byShape[shape].links {
			if l.opened.Load() {
				counts[shape]++
			}
		}
	}
	return counts
}

func awaitOpened(t *testing.T, r *Router, want ...int) {
	t.Helper()
	eventually(t, fmt.Sprint("the opened links are ", want), func() bool { return slices.Equal(opened(r), want) })
}

func TestAProcessDialsWhereItsCallsArePlannedOrGo(t *testing.T) {
	fronts, _ := replicas(t, "front", 4)
	backs, _ := replicas(t, "back", 4)
	stocks, _ := replicas(t, "stock", 4)
	unplanned := routerFor(t, testRoutes, fronts, backs, stocks)
	awaitOpened(t, unplanned, 1, 1, 4)
	eventually(t, "one link to each module is enough", unplanned.Connected)
	for range 3 {
		must.Get(call(t.Context(), unplanned, Target{Route: control.NoRoute, Module: 1}))
	}
	awaitOpened(t, unplanned, 1, 4, 4)

	routes := &control.Routes{Shapes: testRoutes.Shapes, Calls: []control.CallRoute{{Shares: []control.Share{{Shape: 1, Weight: 1}}}}}
	self := control.Peer{Machine: "caller", Incarnation: unplanned.config.Self}
	awaitOpened(t, routerFor(t, routes, []control.Peer{self}, backs, stocks), 1, 4, 4)
}

func TestCallsThatLeaveAPartnerOpenSpareLinksOnlyNowAndThen(t *testing.T) {
	routes := &control.Routes{Shapes: testRoutes.Shapes, Calls: []control.CallRoute{{Shares: []control.Share{{Shape: 1, Weight: 1}}}}}
	backs, _ := replicas(t, "back", 6)
	r := routerFor(t, routes, nil, backs, nil)
	r.Steer(&control.Steering{Partners: [][]control.Partner{nil, {{Incarnation: backs[2].Incarnation, Weight: 1}}, nil}})
	partner := r.links[backs[2].Incarnation]
	for _, peer := range backs[2:4] {
		l := r.links[peer.Incarnation]
		l.open(0)
		eventually(t, "the partner and a spare are connected", func() bool { return l.usable() != nil })
	}
	partner.calls(0).Store(10)
	opens := func(lastTurn time.Time) int {
		before := opened(r)[1]
		r.turns.Lock()
		r.nextTurn = lastTurn
		r.turns.Unlock()
		r.pick(toBack, nil)
		return opened(r)[1] - before
	}
	if n := opens(time.Now().Add(time.Hour)); n != 0 {
		t.Errorf("a call opened %d links while another was being dialled", n)
	}
	if n := opens(time.Now().Add(-spareGap)); n != 1 {
		t.Errorf("a call opened %d links long after the last dial", n)
	}
}

func TestOnlyANewLinkMayHaveABurstOfCalls(t *testing.T) {
	for _, each := range []struct {
		earlier, calls int32
		newFor         time.Duration
		want           bool
	}{{3, 5, time.Hour, false}, {3, 12, time.Hour, true}, {3, 5, 0, true}, {usualCalls, 5, time.Hour, true}} {
		l := new(load)
		for range each.earlier {
			l.enter()
			l.calls.Add(-1)
		}
		if time.Duration(l.newUntil.Load()) < newTime {
			t.Fatal("the first call did not make the link new")
		}
		l.newUntil.Store(int64(time.Since(epoch) + each.newFor))
		if l.calls.Store(each.calls); l.backedUp() != each.want {
			t.Errorf("backedUp is wrong for %+v", each)
		}
	}
}

func TestANewVersionSpreadsItsDialsToOwnersByTheFleetsSize(t *testing.T) {
	for fleet, want := range map[int]time.Duration{1: 120 * time.Millisecond, 16: time.Second, 512: 5 * time.Second} {
		if got := crowding(&control.Peers{Fleet: fleet, Starting: true}); got != want {
			t.Errorf("%d machines dial over %v, not %v", fleet, got, want)
		}
	}
}

func TestAGatewayDialsWhereItsRequestsEnter(t *testing.T) {
	fronts, _ := replicas(t, "front", 4)
	others, _ := replicas(t, "other", 4)
	routes := &control.Routes{Shapes: []control.Shape{
		{Modules: []int{0}, Entries: [][]control.Share{{{Shape: 0, Weight: 1}}}}, {Modules: []int{1}},
	}}
	for keyParam, want := range map[string][]int{"": {4, 1}, "key": {4, 4}} {
		program := *testProgram
		program.Routes = []control.Route{{Pattern: "/"}, {Pattern: "/other", Module: 1, KeyParam: keyParam}}
		r := New(Config{Dialer: &rpc.Dialer{Credential: credential}, Version: 1, Program: &program, Machine: "caller"})
		r.Update(routes, &control.Peers{ByShape: [][]control.Peer{fronts, others}})
		awaitOpened(t, r, want...)
		r.Close()
	}
}

func TestDeadPeersAreStoodInFor(t *testing.T) {
	for survivor := range 4 {
		backs, servers := replicas(t, "back", 4)
		for _, server := range slices.Delete(servers, survivor, survivor+1) {
			server.Close()
		}
		r := routerFor(t, &control.Routes{Shapes: []control.Shape{{Modules: []int{0, 1}}}}, backs)
		links := r.table.Load().byShape[0].links
		eventually(t, "the survivor is connected", func() bool { return links[survivor].usable() != nil })
	}
}

func TestAPeerThatComesBackKeepsItsConnection(t *testing.T) {
	backs, _ := replicas(t, "back", 2)
	r := routerFor(t, testRoutes, nil, backs[:1], nil)
	awaitLinks(t, r)
	first := r.pick(toBack, nil).usable()
	r.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, backs[1:], nil}})
	if got := must.Get(call(t.Context(), r, toBack)); got != "back1" {
		t.Errorf("the call went to %s", got)
	}
	r.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, backs[:1], nil}})
	if l := r.pick(toBack, nil); l == nil || l.usable() != first {
		t.Error("it was dialled again")
	}
	r.Close()
	<-first.Done()
}

func TestAGatewayUsesFewOwnersForRoutesWithoutKeys(t *testing.T) {
	var owners []control.Peer
	for i := range 100 {
		owners = append(owners, control.Peer{Machine: fmt.Sprint("m", i)})
	}
	for keyParam, want := range map[string]int{"": 2 * window, "key": len(owners)} {
		program := *testProgram
		program.Routes = []control.Route{{Pattern: "/", Module: 2, KeyParam: keyParam}}
		got := New(Config{Program: &program, Machine: "m70"}).narrowed(owners, testRoutes.Shapes[2])
		if len(got) != want || !slices.Contains(got, owners[70]) {
			t.Errorf("with the key parameter %q, it uses %v", keyParam, got)
		}
	}
}
