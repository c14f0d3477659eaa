package manage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/kv"
)

// shardState is a shard as its servers have it. Its map may lag behind its members.
type shardState struct {
	members []string
	kv.Inspection
}

func inspecting(shards []shardState) Inspector {
	return func(_ kv.ShardID, servers []string) kv.Inspection {
		for _, s := range shards {
			if slices.ContainsFunc(servers, func(a string) bool { return slices.Contains(s.members, a) }) {
				s.Members = s.members
				return s.Inspection
			}
		}
		return kv.Inspection{Problem: "no such servers"}
	}
}

// Shards hear of each new shard, but perhaps not of a replacement. Each keeps one of its first servers.
func TestAnyEarlierMapLeadsToTheWholeStore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var truth *kv.Map
		var history []*kv.Map
		var shards []shardState
		tell := func(m *kv.Map) {
			for i := range shards {
				shards[i].Settings = kv.Settings{Map: m, Index: i, Settled: true}
			}
		}
		for step := range rapid.IntRange(1, 12).Draw(t, "steps") {
			name := fmt.Sprint("s", step)
			if truth == nil || rapid.Bool().Draw(t, "add") {
				moving, _ := truth.Add([]string{name + "a", name + "b", name + "c"})
				shards = append(shards, shardState{members: moving.Shards[len(shards)]})
				tell(moving)
				history, truth = append(history, moving), moving.Settled()
			} else {
				i := rapid.IntRange(0, len(shards)-1).Draw(t, "shard")
				truth, _ = truth.Replace(truth.Shards[i][rapid.IntRange(1, 2).Draw(t, "seat")], name)
				shards[i].members = truth.Shards[i]
			}
			if history = append(history, truth); rapid.Bool().Draw(t, "tell") {
				tell(truth)
			}
		}
		known := rapid.SampledFrom(history).Draw(t, "known")
		topology := DiscoverTopology(known, inspecting(shards))
		if !slices.EqualFunc(topology.Map.Shards, truth.Shards, kv.SameServers) || topology.Fault()+topology.Silence() != "" {
			t.Fatalf("the chart has %+v, not %+v: %s%s", topology.Map, truth, topology.Fault(), topology.Silence())
		}
		for _, m := range []*kv.Map{known, shards[0].Settings.Map} {
			if topology.Map.Epoch < m.Epoch || topology.Map.Epoch == m.Epoch && !topology.Map.SameShape(m) {
				t.Fatalf("%+v does not follow %+v", topology.Map, m)
			}
		}
		if again := DiscoverTopology(topology.Map, inspecting(shards)); again.Map != topology.Map {
			t.Fatalf("%+v changed again, to %+v", topology.Map, again.Map)
		}
	})
}

// An earlier release could give one epoch to two maps, and the log then named a shard that never got a slot.
func TestTheShardWithTheRecordsWinsASharedEpoch(t *testing.T) {
	theirs := &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
	logged := &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"c"}}, Moving: true}
	topology := DiscoverTopology(logged, inspecting([]shardState{
		{[]string{"a"}, kv.Inspection{Settings: kv.Settings{Map: theirs, Settled: true}}},
		{[]string{"b"}, kv.Inspection{Settings: kv.Settings{Map: theirs, Index: 1, Settled: true}}},
		{[]string{"c"}, kv.Inspection{Settings: kv.Settings{Map: logged, Index: 1}, Lacking: true}},
	}))
	if topology.Map.Epoch <= 3 || !topology.Map.SameShape(theirs) || topology.Fault() != "" {
		t.Errorf("got %+v: %s", topology.Map, topology.Fault())
	}
}

func TestAChartTellsALossFromAMove(t *testing.T) {
	one := &kv.Map{Epoch: 2, Shards: [][]string{{"a"}}}
	two := &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
	giver := func(m *kv.Map, settled bool) kv.Inspection {
		return kv.Inspection{Settings: kv.Settings{Map: m, Settled: settled}}
	}
	taker := kv.Inspection{Settings: kv.Settings{Map: two, Index: 1}, Lacking: true}
	for name, c := range map[string]struct {
		a, b  kv.Inspection
		fault string
	}{
		"not set up yet":       {giver(one, true), kv.Inspection{Empty: true}, ""},
		"giver not told yet":   {giver(one, true), taker, ""},
		"giving":               {giver(two, false), taker, ""},
		"giver silent":         {kv.Inspection{Problem: "down"}, taker, ""},
		"taker lost in a move": {giver(two, false), kv.Inspection{Empty: true}, "shard 2 (b) has lost its records"},
		"giver lost":           {kv.Inspection{Empty: true}, taker, "shard 1 (a) has lost its records"},
		"taker went back":      {giver(two, true), taker, "shard 2 (b) has lost records that were moved"},
	} {
		topology := DiscoverTopology(two, inspecting([]shardState{{[]string{"a"}, c.a}, {[]string{"b"}, c.b}}))
		if got := topology.Fault(); !strings.HasPrefix(got, c.fault) || c.fault == "" && got != "" {
			t.Errorf("%s: got %q, want %q", name, got, c.fault)
		}
	}
}

func TestRestoresOfOneBackupShareNoEpoch(t *testing.T) {
	const backedUp = 2
	var last uint64
	for i, fresh := range []bool{false, false, true, true} {
		m := &kv.Map{Epoch: backedUp + 1}
		if m.Stamp(backedUp, time.Duration(i+1)*time.Minute, fresh); m.Epoch <= last || fresh != (m.Store() > last>>32) {
			t.Errorf("epoch %#x follows %#x, and fresh is %v", m.Epoch, last, fresh)
		}
		last = m.Epoch
	}
}

func TestAShardThatIsSetUpWhileOthersAreAskedIsNotLost(t *testing.T) {
	two := &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
	founded := false
	topology := DiscoverTopology(two, func(_ kv.ShardID, servers []string) kv.Inspection {
		switch {
		case servers[0] == "a":
			return kv.Inspection{Settings: kv.Settings{Map: two}}
		case founded:
			return kv.Inspection{Settings: kv.Settings{Map: two, Index: 1}, Lacking: true}
		}
		founded = true
		return kv.Inspection{Empty: true}
	})
	if fault := topology.Fault(); fault != "" {
		t.Error(fault)
	}
}

func TestAMapFollowsItsShardsButNeverHasAnAddressTwice(t *testing.T) {
	known := &kv.Map{Epoch: 3, Shards: [][]string{{"a", "b"}, {"c", "d"}, {"e", "f"}}}
	for name, c := range map[string]struct{ members, want [][]string }{
		"two shards claim one server":  {[][]string{{"a", "d"}, {"c", "d"}, {"e", "g"}}, [][]string{{"a", "b"}, {"c", "d"}, {"e", "g"}}},
		"a silent shard has freed one": {[][]string{nil, {"c", "b"}, {"e", "d"}}, known.Shards},
		"two shards have swapped":      {[][]string{{"a", "d"}, {"c", "b"}, {"e", "f"}}, [][]string{{"a", "d"}, {"c", "b"}, {"e", "f"}}},
	} {
		topology := DiscoverTopology(known, func(_ kv.ShardID, servers []string) kv.Inspection {
			i := slices.IndexFunc(known.Shards, func(shard []string) bool { return shard[0] == servers[0] })
			if c.members[i] == nil {
				return kv.Inspection{Problem: "no answer"}
			}
			return kv.Inspection{Members: c.members[i], Settings: kv.Settings{Map: known, Index: i, Settled: true}}
		})
		if !slices.EqualFunc(topology.Map.Shards, c.want, kv.SameServers) {
			t.Errorf("%s: the map has %v, not %v", name, topology.Map.Shards, c.want)
		}
	}
}
