package dashboard

import (
	"net/url"
	"slices"
	"strconv"

	"github.com/placewell/placewell/internal/manager/admin"
)

// page is what the templates are given.
type page struct {
	View
	Focus     focus
	Headlines []admin.Headline
	Figures   []figure
	Traffic   routeTable
	Timeline  timeline
	Events    events
	Mates     []mates
	Groups    []group
	Replicas  map[string]int
	Graph     graph
	Fleet     fleet
	// Unseated has the servers that are in no group.
	Unseated []admin.Server
}

// focus is what the operator has clicked on.
type focus struct {
	Module, Machine, Route string
	// Group is a group's name, and modules is what it or Module stands for.
	Group   string
	modules []string
}

// fades reports whether something with these modules is outside the focus.
func (f focus) fades(modules []string) bool {
	return slices.ContainsFunc(f.modules, func(m string) bool { return !slices.Contains(modules, m) })
}

// group is a shape with a name. Colour is 0 once the colours have run out.
type group struct {
	admin.Shape
	Name   string
	Colour int
	Faded  bool
}

const colours = 10

func newPage(v View, query url.Values) page {
	p := page{View: v, Replicas: v.ModuleReplicas(), Focus: focus{Machine: query.Get("machine"), Route: query.Get("route")}}
	for i, shape := range v.Shapes {
		g := group{Shape: shape, Name: strconv.Itoa(i + 1)}
		if i < colours {
			g.Colour = i + 1
		}
		if module := query.Get("module"); slices.Contains(g.Modules, module) {
			p.Focus.Module, p.Focus.modules = module, []string{module}
		} else if module == "" && query.Get("group") == g.Name {
			p.Focus.Group, p.Focus.modules = g.Name, g.Modules
		}
		p.Groups = append(p.Groups, g)
	}
	for i, g := range p.Groups {
		p.Groups[i].Faded = p.Focus.fades(g.Modules)
	}
	p.Graph, p.Fleet = newGraph(v.Edges, p.Groups, p.Focus), newFleet(v.Machines, p.Focus)
	p.Traffic, p.Timeline = newRouteTable(v, p.Focus), newTimeline(v)
	p.Mates, p.Events = matesOf(p.Focus.Module, v.Shapes), newEvents(v)
	p.Unseated = slices.DeleteFunc(slices.Clone(v.Servers), func(s admin.Server) bool { return s.Group != "" })
	p.Traffic.Unheard = p.Fleet.Down.Count == len(v.Machines)
	p.Headlines = v.Headlines(v.Now)
	p.Figures = p.figures()
	return p
}
