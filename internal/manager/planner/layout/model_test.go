package layout

import (
	"math"
	"slices"
	"testing"
)

// chain returns a program in which a handler in module 0 calls 1, which calls 2
// three times. Only module 2 does any work.
func chain(machines int) (*Rules, *Traffic) {
	rules := &Rules{Modules: slices.Repeat([]Module{{Memory: 1, Limit: machines}}, 3)}
	rules.Classes = []Class{{Machines: machines, Memory: 3, Cores: 1, Allowed: rules.Everything()}}
	return rules, &Traffic{
		Nodes: []Node{
			{Module: 0, Edges: []Edge{{To: 1, Times: 1, Serial: 1}}},
			{Module: 1, Edges: []Edge{{To: 2, Times: 3, Serial: 1}}},
			{Module: 2, CPU: 1000},
		},
		Entries: []int{0}, Mixes: []Mix{{Weight: 1, Shares: []float64{1}}}, Call: 100,
	}
}

func TestRemoteCallsAndHops(t *testing.T) {
	namesKey := func(_ *Rules, t *Traffic) { t.Nodes[0].KeyModule, t.Nodes[1].Keyed = new(1), true }
	for name, c := range map[string]struct {
		layout       Layout
		change       func(*Rules, *Traffic)
		remote, hops float64
	}{
		"together": {layout: Layout{{Count: 4, Modules: SetOf(0, 1, 2)}}},
		"apart": {
			layout: Layout{{Count: 1, Modules: SetOf(0)}, {Count: 1, Modules: SetOf(1)}, {Count: 2, Modules: SetOf(2)}},
			remote: 4, hops: 0.75,
		},
		"to the holder of what is called": {
			layout: Layout{{Count: 2, Modules: SetOf(0)}, {Count: 1, Modules: SetOf(1)}, {Count: 1, Modules: SetOf(1, 2)}},
			remote: 1, hops: 0.5,
		},
		"a hop beats three calls": {
			layout: Layout{{Count: 3, Modules: SetOf(0, 1)}, {Count: 1, Modules: SetOf(0, 1, 2)}}, hops: 0.75,
		},
		"keyed": {
			Layout{{Count: 4, Modules: SetOf(0, 1, 2)}}, func(_ *Rules, t *Traffic) { t.Nodes[2].Keyed = true }, 2.25, 0,
		},
		"at the owner of the key":       {Layout{{Count: 2, Modules: SetOf(0)}, {Count: 2, Modules: SetOf(0, 1, 2)}}, namesKey, busyKeys(2), 0.75},
		"an owner that lacks the route": {Layout{{Count: 2, Modules: SetOf(0)}, {Count: 2, Modules: SetOf(1, 2)}}, namesKey, 1, 0.5},
		"isolated": {
			Layout{{Count: 4, Modules: SetOf(0, 1, 2)}},
			func(r *Rules, _ *Traffic) { r.Modules[1].Isolated = true }, 4, 0,
		},
	} {
		rules, traffic := chain(4)
		if c.change != nil {
			c.change(rules, traffic)
		}
		model := NewModel(rules, traffic)
		model.Estimate(c.layout)
		if f := model.Flows; math.Abs(f.Remote[0]-c.remote) > 1e-9 || math.Abs(f.Hops[0]-c.hops) > 1e-9 {
			t.Errorf("%s: %v remote calls and %v hops, not %v and %v", name, f.Remote[0], f.Hops[0], c.remote, c.hops)
		}
	}
}

func TestBalanceSpendsCallsToRelieveABusyKind(t *testing.T) {
	model := NewModel(chain(4))
	l := Layout{{Count: 2, Modules: SetOf(0, 1, 2)}, {Count: 1, Modules: SetOf(0, 1)}, {Count: 1, Modules: SetOf(2)}}
	model.Estimate(l)
	cheapest, _ := model.Busyness(&model.Flows, model.Shares(), nil)
	flows := model.Balance(l, FineIterations)
	balanced, _ := model.Busyness(flows, model.Shares(), nil)
	// Three of the four machines can do the work, at 1.33 times the mean.
	if slices.Max(cheapest) < 1.8 || slices.Max(balanced) > 1.14+model.Rules.Slack()+0.02 || flows.Remote[0] == 0 {
		t.Errorf("busyness went from %.2f to %.2f, for %.2f remote calls", cheapest, balanced, flows.Remote[0])
	}
}

func TestBalanceDoesNotSwampASmallKind(t *testing.T) {
	model := NewModel(chain(1000))
	l := Layout{{Count: 800, Modules: SetOf(0, 1, 2)}, {Count: 199, Modules: SetOf(0)}, {Count: 1, Modules: SetOf(1, 2)}}
	for iterations := FineIterations - 10; iterations <= FineIterations; iterations++ {
		if ratios, _ := model.Busyness(model.Balance(l, iterations), model.Shares(), nil); slices.Max(ratios) > 1.3 {
			t.Errorf("after %d rounds the busyness is %.2f", iterations, ratios)
		}
	}
}

func TestBalanceSpendsMoreCallsOnAFullFleet(t *testing.T) {
	rules, traffic := chain(100)
	model := NewModel(rules, traffic)
	l := Layout{{Count: 90, Modules: SetOf(0, 1, 2)}, {Count: 10, Modules: SetOf(0, 1, 2), Speed: 1.8}}
	idle := model.Balance(l, FineIterations)
	model.Use(0.85)
	full := model.Balance(l, FineIterations)
	if ratios, _ := model.Busyness(full, model.Shares(), nil); idle.Hops[0] > 0 || full.Hops[0] == 0 || ratios[0] > 1.02 {
		t.Errorf("%.2f hops when idle, and %.2f when full, for a busyness of %.2f", idle.Hops[0], full.Hops[0], ratios)
	}
}
