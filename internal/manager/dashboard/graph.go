package dashboard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/manager/dashboard/layered"
	"github.com/placewell/placewell/internal/manager/planner"
)

// The graph's measures, in pixels.
const (
	nodeWidth   = 116
	columnWidth = 196
	stripeInset = 4
	// A graph is enlarged to the usual width of its card, within a limit.
	cardWidth = 990
	mostZoom  = 1.3
)

const (
	// leastRemote is the share of an edge's calls from which it is drawn as remote.
	leastRemote = 0.01
	listedEdges = 8
	// drawnEdges bounds the work of a layout. The busiest are kept.
	drawnEdges = 600
)

type graph struct {
	Width, Height float64
	// Shown is its width on the page. A graph that is not enlarged never shrinks either.
	Shown float64
	Nodes []graphNode
	// Edges are in the order of drawing, and Listed is the hottest remote ones or
	// else those of the module in focus.
	Edges   []graphEdge
	Listed  []planner.EdgeSummary
	Omitted int
}

type graphNode struct {
	Name          string
	X, Y          float64
	Stripes       []stripe
	Faded, Chosen bool
}

// stripe shows that a module is in a group. Each group has its own place and colour.
type stripe struct {
	X, Width float64
	Colour   int
}

type graphEdge struct {
	planner.EdgeSummary
	Path          string
	Width         float64
	Remote, Faded bool
	// Backward is set if the caller is drawn to the right.
	Backward bool
}

func newGraph(edges []planner.EdgeSummary, groups []group, f focus) graph {
	edges = slices.SortedStableFunc(slices.Values(edges), func(a, b planner.EdgeSummary) int {
		return cmp.Or(cmp.Compare(b.RemotePerSecond, a.RemotePerSecond), cmp.Compare(b.PerSecond, a.PerSecond))
	})
	g := graph{Omitted: max(0, len(edges)-drawnEdges)}
	for _, e := range edges {
		if f.Module == "" && isRemote(e) && len(g.Listed) < listedEdges || f.Module == e.From || f.Module == e.To {
			g.Listed = append(g.Listed, e)
		}
	}
	// The layout is given names in order and no rates, so it holds still as they change.
	edges = edges[:len(edges)-g.Omitted]
	slices.SortFunc(edges, func(a, b planner.EdgeSummary) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	names := moduleNames(edges, groups)
	joins := make([]layered.Edge, len(edges))
	for i, e := range edges {
		joins[i] = layered.Edge{From: slices.Index(names, e.From), To: slices.Index(names, e.To)}
	}
	drawing := layered.Draw(len(names), joins)
	g.Width, g.Height = float64(drawing.Columns-1)*columnWidth+nodeWidth, math.Ceil(drawing.Height)
	g.Shown = math.Round(min(max(g.Width, cardWidth), mostZoom*g.Width))
	for i, name := range names {
		g.addNode(name, drawing.Nodes[i], groups, f)
	}
	var hottest float64
	for _, e := range edges {
		hottest = max(hottest, e.RemotePerSecond)
	}
	for i, e := range edges {
		if path := drawing.Paths[i]; len(path) > 0 {
			g.addEdge(e, path, path[0] != drawing.Nodes[joins[i].From], hottest, f)
		}
	}
	slices.SortStableFunc(g.Edges, func(a, b graphEdge) int { return cmp.Compare(a.Width, b.Width) })
	return g
}

func isRemote(e planner.EdgeSummary) bool {
	return e.RemotePerSecond >= 0.05 && e.RemotePerSecond >= leastRemote*e.PerSecond
}

func moduleNames(edges []planner.EdgeSummary, groups []group) (names []string) {
	for _, e := range edges {
		names = append(names, e.From, e.To)
	}
	for _, g := range groups {
		names = append(names, g.Modules...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (g *graph) addNode(name string, at layered.Place, groups []group, f focus) {
	n := graphNode{Name: name, X: float64(at.Column * columnWidth), Y: math.Round(at.Y), Chosen: name == f.Module}
	width := float64(nodeWidth-2*stripeInset) / float64(max(1, min(len(groups), colours)))
	for _, each := range groups {
		if each.Colour != 0 && slices.Contains(each.Modules, name) {
			n.Stripes = append(n.Stripes, stripe{stripeInset + width*float64(each.Colour-1), width - 1, each.Colour})
		}
	}
	n.Faded = f.modules != nil && !slices.Contains(f.modules, name)
	if f.Module != "" && slices.ContainsFunc(g.Listed, func(e planner.EdgeSummary) bool { return e.From == name || e.To == name }) {
		n.Faded = false
	}
	g.Nodes = append(g.Nodes, n)
}

func (g *graph) addEdge(e planner.EdgeSummary, places []layered.Place, backward bool, hottest float64, f focus) {
	edge := graphEdge{EdgeSummary: e, Width: 1, Remote: isRemote(e), Backward: backward}
	if edge.Remote {
		edge.Width = 1.1 + 4*e.RemotePerSecond/hottest
	}
	edge.Faded = f.modules != nil && !slices.Contains(f.modules, e.From) && e.To != f.Module
	var path strings.Builder
	fmt.Fprintf(&path, "M%d %.0f", places[0].Column*columnWidth+nodeWidth, places[0].Y)
	for i, to := range places[1:] {
		x := to.Column * columnWidth
		middle := x - (columnWidth-nodeWidth)/2
		fmt.Fprintf(&path, "C%d %.0f %d %.0f %d %.0f", middle, places[i].Y, middle, to.Y, x, to.Y)
		if i+2 < len(places) {
			fmt.Fprintf(&path, "h%d", nodeWidth)
		}
	}
	edge.Path = path.String()
	g.Edges = append(g.Edges, edge)
}
