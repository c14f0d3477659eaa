package fleet

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func peer(n int) control.Peer {
	return control.Peer{Machine: fmt.Sprint("machine", n), Address: fmt.Sprint("10.0.0.", n, ":7401"), Incarnation: uint64(n + 1)}
}

func keyed(peers ...[]control.Peer) control.Orders {
	owners := map[string]float32{}
	for _, p := range slices.Concat(peers...) {
		owners[p.Machine] = float32(p.Incarnation%7) / 4
	}
	return control.Orders{Versions: []control.VersionOrders{{
		Version: 1, Stage: control.Serving, Peers: &control.Peers{ByShape: peers}, Steering: &control.Steering{Owners: owners},
	}}}
}

// deliver returns the orders that a node which had some would have after a patched reply, and its size.
func deliver(t must.Test, e *encoder, sent, wanted, have control.Orders) (control.Orders, int) {
	var reply control.Orders
	encoded := must.Have(e.encode(wanted.Since(sent), sent))(t)
	must.Pass(t, cbor.Unmarshal(encoded, &reply))
	return must.Have(reply.Patched(have))(t), len(encoded)
}

func TestPatchedOrdersEqualWholeOnes(t *testing.T) {
	list := rapid.Custom(func(t *rapid.T) (peers []control.Peer) {
		first, lost := rapid.IntRange(0, 60).Draw(t, "first"), rapid.SliceOf(rapid.IntRange(0, 100)).Draw(t, "lost")
		for n := range rapid.IntRange(0, 60).Draw(t, "length") {
			if !slices.Contains(lost, n) {
				peers = append(peers, peer((first+n)%70))
			}
		}
		return peers
	})
	rapid.Check(t, func(t *rapid.T) {
		var e encoder
		var sent, have control.Orders
		for _, shapes := range rapid.SliceOfN(rapid.SliceOfN(list, 0, 3), 1, 5).Draw(t, "orders") {
			wanted := keyed(shapes...)
			wanted.Versions[0].Steering.Owners["machine3"] = rapid.Float32Range(0, 4).Draw(t, "weight")
			have, _ = deliver(t, &e, sent, wanted, have)
			got, want := have.Versions[0], wanted.Versions[0]
			if !slices.EqualFunc(got.Peers.ByShape, want.Peers.ByShape, slices.Equal) || !maps.Equal(got.Steering.Owners, want.Steering.Owners) || got.Patch != nil {
				t.Fatalf("the node has %v and %v, not %v and %v", got.Peers, got.Steering, want.Peers, want.Steering)
			}
			sent = wanted
		}
	})
}

func TestALostOwnerCostsTheSameInAnyFleet(t *testing.T) {
	size := func(machines int) int {
		var all []control.Peer
		for n := range machines {
			all = append(all, peer(n))
		}
		before := keyed(all)
		_, bytes := deliver(t, new(encoder), before, keyed(nil, slices.Delete(slices.Clone(all), 7, 8)), before)
		return bytes
	}
	if small, large := size(20), size(5000); large > small+10 {
		t.Errorf("the orders have %d bytes among 20 machines, and %d among 5,000", small, large)
	}
}

func TestAPatchThatDoesNotFitIsAnError(t *testing.T) {
	have := keyed([]control.Peer{peer(1)})
	for _, lists := range []map[int]control.ListPatch{
		{1: {}}, {0: {Base: -1}}, {0: {Edits: []control.ListEdit{{From: 1, Count: 1}}}}, {0: {Edits: []control.ListEdit{{From: -1}}}},
	} {
		reply := keyed(nil)
		reply.Versions[0].Patch = &control.Patch{Lists: lists}
		if _, err := reply.Patched(have); err == nil {
			t.Errorf("%v was applied", lists)
		}
	}
}

func TestALargeFleetsOrdersKeepAGap(t *testing.T) {
	const machines = 500
	const gap = machines * gapPerMachine
	inBubble(t, nil, func(f fixture) {
		l := f.Connect()
		for i := range machines - 1 {
			must.Pass(t, f.Connect().Tell(status(fmt.Sprint("other", i), 1)))
		}
		must.Pass(t, l.Tell(status("a", 1)))
		v, sequence := control.VersionOrders{Version: 1, Stage: control.Starting, Peers: new(control.Peers)}, uint64(0)
		for _, step := range []struct {
			name   string
			change func()
			wait   time.Duration
		}{
			{"the first", func() {}, 0},
			{"green's peers", func() { v.Peers = new(control.Peers) }, adviceGaps * gap},
			{"a check", func() { v.Check = true }, gap},
			{"the cut", func() { v.Stage = control.Serving }, 0},
			{"peers that serve", func() { v.Peers = new(control.Peers) }, gap},
			{"weights", func() { v.Steering = new(control.Steering) }, adviceGaps * gap},
			{"peers, after a pause", func() { time.Sleep(gap); v.Peers = new(control.Peers) }, 0},
		} {
			step.change()
			began := time.Now()
			f.Snapshot().Nodes[0].Order(control.Orders{Versions: []control.VersionOrders{v}})
			must.Have(l.Watch(f.Context(), sequence))(f.T)
			if sequence++; time.Since(began) < step.wait || time.Since(began) > step.wait+min(step.wait, tick) {
				t.Errorf("%s waited %v, not %v", step.name, time.Since(began), step.wait)
			}
		}
	})
}
