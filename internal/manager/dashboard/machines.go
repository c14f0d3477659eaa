package dashboard

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// A fleet of up to listedMachines is listed whole. A larger one lists that many
	// of those in trouble, and then of the busiest up to busiestMachines.
	listedMachines  = 12
	busiestMachines = 5
	heatLevels      = 5
	// namedMachines is how many machines a notice at the top of the page names.
	namedMachines = 8
)

type fleet struct {
	Zones  []zone
	Listed []machine
	// Unlisted counts the machines in trouble that the list has no room for.
	Unlisted int
	// Down machines are silent or expired. On the Failing ones the program has a problem
	// now, and on the Crashed ones it has been restarted after a crash.
	Down, Unreachable, Failing, Crashed affected
}

// affected counts the machines with one kind of trouble, and holds the first few.
type affected struct {
	Count, Unnamed int
	Named          []machine
	// Latest is the one that crashed last, or else the first.
	Latest machine
}

func (a *affected) add(m machine) {
	if a.Count == 0 || m.LastCrash.After(a.Latest.LastCrash) {
		a.Latest = m
	}
	a.Count++
	if len(a.Named) < namedMachines {
		a.Named = append(a.Named, m)
	} else {
		a.Unnamed++
	}
}

func (all *fleet) noteTrouble(m machine) {
	switch {
	case m.State == admin.MachineUnreachable:
		all.Unreachable.add(m)
	case tone(m.State) == "bad":
		all.Down.add(m)
	case m.Problem != "" || slices.ContainsFunc(m.Processes, func(p admin.Process) bool { return p.Problem != "" }):
		all.Failing.add(m)
	case m.Trouble() != "":
		all.Crashed.add(m)
	}
}

type zone struct {
	Name     string
	Machines []machine
}

type machine struct {
	admin.Machine
	// Heat is its CPU, from 0 to heatLevels-1.
	Heat          int
	Faded, Chosen bool
	LastCrash     time.Time
}

// urgency puts the machine in focus first, and then the worst.
func (m machine) urgency() int {
	return slices.Index([]bool{m.Chosen, tone(m.State) == "bad", m.Trouble() != "", m.State != admin.MachineUp, true}, true)
}

const untroubled = 4

func newFleet(machines []admin.Machine, f focus) (all fleet) {
	for _, m := range machines {
		all.Listed = append(all.Listed, newMachine(m, f))
	}
	// Shorter names first puts machine2 before machine10.
	slices.SortFunc(all.Listed, func(a, b machine) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name))
	})
	troubled := 0
	for i, m := range all.Listed {
		if i == 0 || m.Zone != all.Listed[i-1].Zone {
			all.Zones = append(all.Zones, zone{Name: m.Zone})
		}
		all.noteTrouble(m)
		z := &all.Zones[len(all.Zones)-1]
		z.Machines = append(z.Machines, m)
		if m.urgency() < untroubled {
			troubled++
		}
	}
	if len(machines) > listedMachines {
		slices.SortStableFunc(all.Listed, func(a, b machine) int { return cmp.Or(a.urgency()-b.urgency(), cmp.Compare(b.CPU, a.CPU)) })
		all.Listed = all.Listed[:min(max(troubled, busiestMachines), listedMachines)]
		all.Unlisted = max(0, troubled-listedMachines)
	}
	return all
}

func newMachine(m admin.Machine, f focus) machine {
	described := machine{Machine: m, Heat: min(int(m.CPU*heatLevels), heatLevels-1), Chosen: m.Name == f.Machine}
	described.Faded = f.modules != nil && !slices.ContainsFunc(m.Processes, func(p admin.Process) bool { return !f.fades(p.Modules) })
	for _, p := range m.Processes {
		if p.LastCrash.After(described.LastCrash) {
			described.LastCrash = p.LastCrash
		}
	}
	return described
}
