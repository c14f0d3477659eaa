package dashboard

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/placewell/placewell/internal/manager/admin"
)

// page is what the templates are given.
type page struct {
	View
	Focus    focus
	Figures  []figure
	Traffic  routeTable
	Timeline timeline
	Events   events
	Mates    []mates
	Groups   []group
	Replicas map[string]int
	Graph    graph
	Fleet    fleet
}

// figure is one of the numbers at the top.
type figure struct{ Label, Value, Tone, Note string }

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
	p.Figures = p.figures()
	return p
}

func (p page) figures() []figure {
	v, f, conditions := p.View, p.Fleet, p.Events.Conditions
	var rate, up float64
	for _, r := range v.Routes {
		rate += r.Recent.PerSecond
	}
	for _, m := range v.Machines {
		if m.State == admin.MachineUp {
			up++
		}
	}
	serving := figure{Label: "Serving", Value: fmt.Sprint("version ", v.Serving)}
	if v.Serving == 0 {
		serving.Value = "nothing yet"
	}
	for _, r := range v.Rollouts {
		if r.Version == v.Serving && !r.Cut.IsZero() {
			serving.Note = "since " + r.Cut.UTC().Format("2 Jan 15:04:05")
		}
	}
	programs := figure{Label: "Programs", Value: "healthy", Tone: "good"}
	if n := f.Failing.Count; n > 0 {
		programs.Value, programs.Tone = fmt.Sprint("failing on ", n), "bad"
	} else if n := f.Crashed.Count; n > 0 {
		programs.Value, programs.Tone = fmt.Sprint("crashed on ", n), "warn"
	} else if len(p.Traffic.Failing) > 0 {
		programs.Value, programs.Tone = "running", ""
	}
	standing := figure{Label: "Conditions", Value: "none", Tone: "good"}
	if conditions > 0 {
		standing.Value, standing.Tone = strconv.Itoa(conditions), p.Events.Top[0].Tone
	}
	return []figure{
		serving, {Label: "Requests a second", Value: amount(rate)}, p.Traffic.Failures.figure(), programs, standing,
		share("Machines up", int(up), len(v.Machines)), healthy("Managers", v.Managers),
		healthy("Store servers", slices.Concat(v.Shards...)),
	}
}

func healthy(label string, replicas []admin.Replica) figure {
	good := slices.DeleteFunc(slices.Clone(replicas), func(r admin.Replica) bool { return !r.Healthy() })
	return share(label, len(good), len(replicas))
}

func share(label string, good, all int) figure {
	f := figure{Label: label, Value: fmt.Sprintf("%d of %d", good, all), Tone: "good"}
	if 2*good <= all {
		f.Tone = "bad"
	} else if good < all {
		f.Tone = "warn"
	}
	return f
}
