package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
)

const (
	// An overload is named for this long after its last refusal, as long as a route's recent figures show that.
	overloadShownFor = 20 * time.Second
	// Machines that are this busy on average have no CPU to spare.
	fullCPU = 0.85
	// A fleet that fails a smaller share of its requests carries its load.
	troublingShare = 0.001
)

// A Headline says in a sentence or two what is happening to the whole fleet.
type Headline struct {
	Title, Text string
	// Grave says that requests are failing.
	Grave bool
}

// Headlines names the zones that are down or drained and any overload, or says that no machine is up.
func (s Status) Headlines(now time.Time) (headlines []Headline) {
	if s.NoMachineReports() {
		return []Headline{{"No machine is up.", fmt.Sprintf("None of the %d reports, so no request is served and no task runs.", len(s.Machines)), true}}
	}
	for _, zone := range s.ZonesOut() {
		h := s.howTheRestFare()
		if h.Title = fmt.Sprintf("Zone %s is down.", zone); slices.Contains(s.Controls.DrainedZones, zone) {
			h.Title = fmt.Sprintf("Zone %s is drained.", zone)
		}
		headlines = append(headlines, h)
	}
	if h, overloaded := s.overload(now); overloaded {
		headlines = append(headlines, h)
	}
	return headlines
}

func (m Machine) reports() bool { return m.State != MachineSilent && m.State != MachineExpired }

// NoMachineReports reports whether there are machines, and all of them are silent.
func (s Status) NoMachineReports() bool {
	return len(s.Machines) > 0 && !slices.ContainsFunc(s.Machines, Machine.reports)
}

// ZonesOut returns the zones that are drained, and those in which no machine reports.
func (s Status) ZonesOut() []string {
	out := map[string]bool{}
	for _, m := range s.Machines {
		out[m.Zone] = true
	}
	for _, m := range s.Machines {
		if m.Zone == "" || m.reports() && !slices.Contains(s.Controls.DrainedZones, m.Zone) {
			delete(out, m.Zone)
		}
	}
	return slices.Sorted(maps.Keys(out))
}

// working returns how many machines take work, and their mean and greatest CPU.
func (s Status) working() (count int, mean, most float64) {
	for _, m := range s.Machines {
		if m.State == MachineUp {
			count, mean, most = count+1, mean+m.CPU, max(most, m.CPU)
		}
	}
	return count, mean / float64(max(count, 1)), most
}

func (s Status) howTheRestFare() Headline {
	var requests, notDone uint64
	for _, r := range s.Routes {
		for outcome, count := range r.Recent.Outcomes {
			if requests += count; outcome == "refused" || outcome == "unknown" {
				notDone += count
			}
		}
	}
	var homeless []string
	for module, replicas := range s.ModuleReplicas() {
		if replicas == 0 {
			homeless = append(homeless, module)
		}
	}
	slices.Sort(homeless)
	count, _, most := s.working()
	rest, cpu := fmt.Sprintf("The other machines, %d of %d,", count, len(s.Machines)), fmt.Sprintf("the busiest uses %.0f%% of its CPU", 100*most)
	switch share := float64(notDone) / float64(max(requests, 1)); {
	case len(homeless) > 0:
		return Headline{Text: fmt.Sprintf("%s do not yet run %s.", rest, strings.Join(homeless, ", ")), Grave: true}
	case s.Store.Silence != "":
		return Headline{Text: fmt.Sprintf("%s cannot use all of the store: %s.", rest, s.Store.Silence), Grave: true}
	case share >= troublingShare:
		return Headline{Text: fmt.Sprintf("%s have not carried the load: %.1f%% of recent requests were refused or lost, and %s.", rest, 100*share, cpu), Grave: true}
	case requests == 0:
		return Headline{Text: rest + " run every module, and have had no request lately."}
	}
	return Headline{Text: fmt.Sprintf("%s carry the load, and %s.", rest, cpu)}
}

func (s Status) overload(now time.Time) (_ Headline, overloaded bool) {
	if !slices.ContainsFunc(s.Notices, func(n notice.Notice) bool {
		return n.Kind == notice.RouteOverloaded && now.Sub(n.Since) < overloadShownFor
	}) {
		return Headline{}, false
	}
	refusals := func(r Route) uint64 { return r.Recent.Outcomes["refused"] }
	routes := slices.DeleteFunc(slices.Clone(s.Routes), func(r Route) bool { return refusals(r) == 0 })
	if len(routes) == 0 {
		return Headline{}, false
	}
	slices.SortStableFunc(routes, func(a, b Route) int { return cmp.Compare(refusals(b), refusals(a)) })
	var named []string
	for _, r := range routes {
		named = append(named, fmt.Sprintf("%s (%d)", r.Pattern, refusals(r)))
	}
	return Headline{"Gateways are refusing requests for overload.", fmt.Sprintf("%s Recent refusals: %s.", s.causeOfOverload(routes[0]), strings.Join(named, ", ")), true}, true
}

// causeOfOverload gives what has been measured of the store, the machines, and the route with the most refusals.
func (s Status) causeOfOverload(worst Route) string {
	if s.Store.Silence != "" {
		return fmt.Sprintf("The likely cause is the store: %s.", s.Store.Silence)
	}
	_, mean, most := s.working()
	if mean >= fullCPU {
		return fmt.Sprintf("The machines are short of CPU, with %.0f%% in use.", 100*mean)
	}
	cause := fmt.Sprintf("The machines use %.0f%% of their CPU, and the busiest %.0f%%.", 100*mean, 100*most)
	if worst.Time != nil {
		if at := slices.IndexFunc(worst.Time.Parts, func(p TimePart) bool { return p.Kind != InQueue }); at >= 0 {
			cause += fmt.Sprintf(" %s spends most of its time in %s.", worst.Pattern, worst.Time.Parts[at].Name())
		}
	}
	return cause
}
