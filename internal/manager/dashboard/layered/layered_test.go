package layered

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestNothingOverlapsInAnyGraph(t *testing.T) {
	const rounding = 1e-6
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := 1 + random.IntN(60)
		edges := make([]Edge, random.IntN(2*nodes))
		for i := range edges {
			edges[i] = Edge{random.IntN(nodes), random.IntN(nodes)}
		}
		d := Draw(nodes, edges)
		if !reflect.DeepEqual(d, Draw(nodes, edges)) {
			t.Fatalf("seed %d: two drawings differ", seed)
		}
		covers := func(node, p Place, room float64) bool {
			return node.Column == p.Column && math.Abs(node.Y-p.Y) < room-rounding
		}
		for i, n := range d.Nodes {
			if n.Y < NodeHeight/2-rounding || n.Y > d.Height-NodeHeight/2+rounding || n.Column >= d.Columns {
				t.Fatalf("seed %d: node %d is outside, at %v", seed, i, n)
			}
			for j, other := range d.Nodes[:i] {
				if covers(n, other, NodeHeight) {
					t.Fatalf("seed %d: nodes %d and %d overlap", seed, i, j)
				}
			}
		}
		for i, path := range d.Paths {
			from, to := d.Nodes[edges[i].From], d.Nodes[edges[i].To]
			if from == to {
				continue
			}
			if from.Column > to.Column {
				from, to = to, from
			}
			if len(path) < 2 || len(path) != to.Column-from.Column+1 || path[0] != from || path[len(path)-1] != to {
				t.Fatalf("seed %d: %v does not join %v and %v", seed, path, from, to)
			}
			for _, lane := range path[1 : len(path)-1] {
				for _, n := range d.Nodes {
					if covers(n, lane, NodeHeight/2) {
						t.Fatalf("seed %d: edge %d passes behind a node", seed, i)
					}
				}
			}
		}
	}
}

func TestChainsAreUntangled(t *testing.T) {
	d := Draw(6, []Edge{{0, 3}, {1, 2}, {3, 5}, {2, 4}})
	for _, path := range d.Paths {
		if len(path) != 2 || path[0].Y != path[1].Y {
			t.Errorf("%v is not level", path)
		}
	}
}
