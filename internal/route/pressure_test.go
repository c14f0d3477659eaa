package route

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

// press has the replicas of a router tell those pressures for as long as the test lasts.
func press(r *Router, peers []control.Peer, pressures ...cores.Pressure) {
	for i, peer := range peers {
		r.links[peer.Incarnation].pressure.note(pressures[i], time.Since(epoch)+time.Hour)
	}
}

func picked(r *Router, target Target) []string {
	machines := map[string]bool{}
	for range 200 {
		machines[r.pick(target, nil).peer.Machine] = true
	}
	return slices.Sorted(maps.Keys(machines))
}

func threeReplicas(t *testing.T) (peers []control.Peer) {
	for _, name := range []string{"a", "b", "c"} {
		peer, _ := replica(t, 1, name, nil)
		peers = append(peers, peer)
	}
	return peers
}

func TestAnUrgentCallLeavesAStarvedPartnerOnlyForAHostWithRoom(t *testing.T) {
	const calm, starved, full = cores.None, cores.Severe, cores.NoRoom
	peers := threeReplicas(t)
	for _, c := range []struct {
		delay     time.Duration
		pressures []cores.Pressure
		want      []string
	}{
		{0, []cores.Pressure{starved, calm, calm}, []string{"b", "c"}},
		{0, []cores.Pressure{starved, cores.Slight, calm}, []string{"c"}},
		{0, []cores.Pressure{starved, full, starved - 1}, []string{"a"}},
		{0, []cores.Pressure{cores.Slight, calm, calm}, []string{"a"}},
		{0, []cores.Pressure{full, calm, calm}, []string{"a"}},
		{time.Millisecond, []cores.Pressure{starved, calm, calm}, []string{"a"}},
	} {
		routes := &control.Routes{
			Shapes: testRoutes.Shapes, Delays: []time.Duration{c.delay},
			Calls: []control.CallRoute{{Shares: []control.Share{{Shape: 1, Weight: 1}}}},
		}
		r := routerFor(t, routes, nil, peers, nil)
		r.Steer(&control.Steering{Partners: [][]control.Partner{nil, {{Incarnation: peers[0].Incarnation, Weight: 1}}, nil}})
		awaitLinks(t, r)
		if press(r, peers, c.pressures...); !slices.Equal(picked(r, toBack), c.want) {
			t.Errorf("with a delay of %v and the pressures %v, calls go to %v", c.delay, c.pressures, picked(r, toBack))
		}
	}
}

func TestAStarvedGatewayPassesOnOnlyRequestsWhoseHopIsFree(t *testing.T) {
	peers := threeReplicas(t)
	routes := &control.Routes{Shapes: slices.Clone(testRoutes.Shapes)}
	routes.Shapes[0].Entries = [][]control.Share{{{Shape: 0, Weight: 1}}}
	r := routerFor(t, routes, peers, nil, nil)
	awaitLinks(t, r)
	r.mu.Lock() // The router reads these when its peers have settled.
	r.links[peers[0].Incarnation].sameMachine, r.table.Load().byShape[0].local = true, true
	r.mu.Unlock()
	press(r, peers, cores.Severe, cores.None, cores.NoRoom)
	for overlapped, want := range map[bool]string{false: "a", true: "b"} {
		if got := picked(r, Target{Method: control.Handler, Overlapped: overlapped}); !slices.Equal(got, []string{want}) {
			t.Errorf("when Overlapped is %v, requests go to %v", overlapped, got)
		}
	}
}

func TestAKeyStaysWithAStarvedOwner(t *testing.T) {
	peers := threeReplicas(t)
	r := routerFor(t, testRoutes, nil, nil, peers)
	awaitLinks(t, r)
	press(r, peers, cores.Severe, cores.None, cores.None)
	owners := map[string]bool{}
	for key := range 100 {
		owners[r.pick(Target{Method: 1, Module: 2, Keyed: true, Key: fmt.Sprint(key)}, nil).peer.Machine] = true
	}
	if !owners["a"] {
		t.Error("its keys have left it, though callers may disagree about its pressure")
	}
}

func TestALinkThatWasLeftIsTriedAgain(t *testing.T) {
	peers := threeReplicas(t)[:1]
	r := routerFor(t, testRoutes, nil, peers, nil)
	awaitLinks(t, r)
	last := &r.links[peers[0].Incarnation].pressure
	last.note(cores.Severe, time.Hour)
	if last.at(time.Hour) != cores.Severe || !last.at(time.Hour+2*pressureLasts).Relieves(cores.Severe) {
		t.Error("a reply's word does not last for its time")
	}
	must.Get(call(t.Context(), r, toBack))
	if got := last.at(0); got != cores.NoRoom {
		t.Errorf("after the reply of a server without a gauge, the pressure is %d", got)
	}
}
