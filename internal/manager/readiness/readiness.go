// Package readiness judges whether a new version may be cut to, or never will
// be. It is pure. In a large fleet some machine is always slow or broken, so one
// machine can neither hold a version back for long nor get it dropped.
package readiness

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

const (
	// failTime is how long a failure must last, so that a retry may cure it.
	failTime = 2 * time.Second
	// outageTime takes its place for a rollback that could serve no route, whose modules may only be slow to open.
	outageTime = 2 * time.Minute
	// misfitTime is how long the constraints may stay unmet while machines join.
	misfitTime = 20 * time.Second
	// stragglerTime is how long the last few machines are waited for. They are one in stragglerShare, or
	// a single one of at least three. A smaller part of the fleet gets less, down to leastStragglerTime.
	stragglerTime, leastStragglerTime = 10 * time.Second, 2 * time.Second
	stragglerShare                    = 10
	// Machines that lose starvedSteal of their CPU to a hypervisor may be stragglers too, up to one in starvedShare in all.
	// Several share a host, so they come in groups, and the balancer already gives them little work.
	starvedSteal, starvedShare = 1.0 / 3, 5
	// A cut moves their load to the others. If that would fill those, the time does not run while a straggler is
	// giving way to requests, up to slowedTime. Such a machine is working.
	slowedTime = 2 * time.Minute
	// A module's replicas have room for more while they use under roomyCPU, and always for one part in unfeltShare.
	roomyCPU, unfeltShare = 0.75, 50
)

// Placement is the planner's latest word on a version.
type Placement struct {
	Plan control.Plan
	// Ready says that every module has enough capacity, and Missing what has not.
	Ready   bool
	Missing string
	// Misfit says why the constraints cannot be met.
	Misfit string
	// AsOf is when the fleet was as the planner saw it.
	AsOf time.Time
}

// Verdict is Ready, or has a reason in Waiting or Failed.
type Verdict struct {
	Ready           bool
	Waiting, Failed string
	// Warning names the modules without which a rollback would serve.
	Warning string
	// Slowed is set while a machine that is not ready has little CPU to spare for the version,
	// and Overloaded while the version must wait for room. Neither is the version's fault.
	Slowed, Overloaded bool
	// Checkers are the machines that should run the program's own checks.
	Checkers []string
}

// Judge follows one version. It is not safe for concurrent use.
type Judge struct {
	// Urgent lets the version be cut to in an overloaded fleet.
	Urgent bool

	release *control.Release
	// checked says, for each module, that a replica has passed its checks.
	checked                             []bool
	checkers                            []string
	failing, misfit, straggling, slowed holdTimer
}

// NewJudge returns a judge that has seen nothing.
func NewJudge(release *control.Release) *Judge {
	return &Judge{release: release, checked: make([]bool, len(release.Program.Modules))}
}

// ForRollback makes the judge skip the program's checks. The build has served, so one that
// fails now tells of an outage elsewhere, which must not keep a bad build serving.
func (j *Judge) ForRollback() {
	for module := range j.checked {
		j.checked[module] = true
	}
}

// holdTimer measures how long a condition has held without a break.
type holdTimer struct {
	on    bool
	since clock.Time
}

func (s *holdTimer) lasted(now clock.Time, holds bool, d time.Duration) bool {
	if holds && !s.on {
		s.since = now
	}
	s.on = holds
	return holds && now.Sub(s.since) >= d
}

// machine is what a working node was asked to run of the version, and does.
type machine struct {
	name   string
	slots  []control.Slot
	slowed bool
	// cpu is the part of its cores in use, of which a hypervisor withheld the part steal.
	cpu, steal float64
	control.VersionStatus
}

func (m machine) process(slot string) control.ProcessStatus {
	for _, p := range m.Processes {
		if p.Slot == slot {
			return p
		}
	}
	return control.ProcessStatus{}
}

// Judge gives the verdict at now.
func (j *Judge) Judge(now clock.Time, placement Placement, nodes []fleet.Node) Verdict {
	return j.judge(now, placement, working(j.release, placement, nodes), nodes)
}

func (j *Judge) judge(now clock.Time, placement Placement, machines []machine, nodes []fleet.Node) Verdict {
	failure := cmp.Or(j.startFailure(machines), j.checkFailure(machines))
	warning, total := outage(&j.release.Program, machines)
	patience := failTime
	if total {
		failure, patience = "it could serve no route: "+warning, outageTime
	}
	behind, example := stragglers(machines)
	v := j.room(machines, nodes)
	// An open or a check may time out only because it has had no CPU.
	failed := j.failing.lasted(now, failure != "" && !v.Overloaded, patience)
	misfits := j.misfit.lasted(now, placement.Misfit != "" && !placement.Ready && len(machines) > 0, misfitTime)
	few := placement.Ready && (areFew(behind, len(machines)) || mostlyStarved(machines, behind))
	stuck := j.straggling.lasted(now, few && (!v.Slowed || j.othersHaveRoom(machines)), patienceFor(behind, len(machines)))
	tooSlow := j.slowed.lasted(now, few, slowedTime)

	v.Warning = warning
	switch {
	case failed:
		v.Failed = failure
	case misfits:
		v.Failed = placement.Misfit
	case len(machines) == 0:
		v.Waiting = "no machine has joined"
	case v.Overloaded:
		v.Waiting = "waiting for room, since the fleet is overloaded"
	case failure != "":
		v.Waiting = failure
	case !placement.Ready:
		v.Waiting = cmp.Or(placement.Misfit, placement.Missing)
	case behind > 0 && !stuck && !tooSlow:
		v.Waiting = notReady(behind, len(machines), example)
	case !j.check(machines):
		v.Waiting = "running the program's checks"
	default:
		v.Ready = true
	}
	if v.Waiting != "" && v.Slowed && !v.Overloaded {
		v.Waiting += " (waiting for room beside requests)"
	}
	v.Checkers = j.checkers
	return v
}

// room returns a verdict that says only how much CPU requests leave for the version.
func (j *Judge) room(machines []machine, nodes []fleet.Node) Verdict {
	if j.Urgent {
		return Verdict{}
	}
	slowed := slices.ContainsFunc(machines, func(m machine) bool { return m.slowed && m.lag() != "" })
	return Verdict{Slowed: slowed, Overloaded: Overloaded(nodes)}
}

// Overloaded reports whether more than a few of the working machines are.
func Overloaded(nodes []fleet.Node) bool {
	var overloaded, all int
	for _, n := range nodes {
		if !n.Up || n.Leaving {
			continue
		}
		all++
		if n.Overloaded {
			overloaded++
		}
	}
	return !areFew(overloaded, all)
}

func working(release *control.Release, placement Placement, nodes []fleet.Node) (machines []machine) {
	for _, n := range nodes {
		if name := n.Machine.Name; n.Up && !n.Leaving {
			machines = append(machines, machine{name, placement.Plan.Slots[name], n.Slowed || n.Overloaded, n.CPU, n.Steal(), n.Find(release.Version)})
		}
	}
	return machines
}

func areFew(behind, of int) bool { return behind <= of/stragglerShare || behind == 1 && of >= 3 }

// mostlyStarved reports whether the stragglers would be few, but for a tolerable number that only lack CPU.
func mostlyStarved(machines []machine, behind int) bool {
	others := behind
	for _, m := range machines {
		failing := m.Problem != "" || slices.ContainsFunc(m.Processes, func(p control.ProcessStatus) bool { return p.Problem != "" })
		if m.steal >= starvedSteal && m.lag() != "" && !failing {
			others--
		}
	}
	return behind <= len(machines)/starvedShare && areFew(others, len(machines))
}

func patienceFor(behind, of int) time.Duration {
	return min(max(stragglerTime*stragglerShare*time.Duration(behind)/time.Duration(max(of, 1)), leastStragglerTime), stragglerTime)
}

// othersHaveRoom reports whether each module's ready machines could do the work of its stragglers.
func (j *Judge) othersHaveRoom(machines []machine) bool {
	type replicas struct {
		all, ready int
		cpu        float64
	}
	byModule := make([]replicas, len(j.release.Program.Modules))
	for _, m := range machines {
		ready, cpu := m.lag() == "", m.cpu
		if !ready {
			cpu *= 1 - m.steal // What its hypervisor withholds is no work for the others.
		}
		for _, slot := range m.slots {
			for _, module := range slot.Modules {
				r := &byModule[module]
				if r.all, r.cpu = r.all+1, r.cpu+cpu; ready {
					r.ready++
				}
			}
		}
	}
	return !slices.ContainsFunc(byModule, func(r replicas) bool {
		return r.all-r.ready > r.all/unfeltShare && r.cpu >= roomyCPU*float64(r.ready)
	})
}

func notReady(behind, of int, example string) string {
	return fmt.Sprintf("%d of %d machines are not ready: %s", behind, of, example)
}

// startFailure finds a module that fails on every machine that was given it, or
// a version that fails on most machines.
func (j *Judge) startFailure(machines []machine) string {
	modules := j.release.Program.Modules
	hopeful, problems := make([]bool, len(modules)), make([]string, len(modules))
	troubled, example := 0, ""
	for _, m := range machines {
		worst := m.Problem
		for _, slot := range m.slots {
			p := m.process(slot.Name)
			problem := cmp.Or(m.Problem, p.Problem)
			if problem != "" {
				worst, problem = problem, fmt.Sprintf("on %s: %s", m.name, problem)
			}
			for _, module := range slot.Modules {
				if problem == "" || runs(p, module) {
					hopeful[module] = true
				} else {
					problems[module] = problem
				}
			}
		}
		if worst != "" {
			troubled, example = troubled+1, fmt.Sprintf("on %s: %s", m.name, worst)
		}
	}
	for module, problem := range problems {
		if problem != "" && !hopeful[module] {
			return "a module cannot start " + problem
		}
	}
	if troubled > len(machines)/2 {
		return fmt.Sprintf("it fails on %d of %d machines, as %s", troubled, len(machines), example)
	}
	return ""
}

func (j *Judge) checkFailure(machines []machine) string {
	for _, m := range machines {
		if !slices.Contains(j.checkers, m.name) {
			continue
		}
		for _, p := range m.Processes {
			if p.Problem != "" && !p.Checked && len(p.Running) > 0 {
				return fmt.Sprintf("its checks fail on %s: %s", m.name, p.Problem)
			}
		}
	}
	return ""
}

// check reports whether every module has passed its checks, and otherwise makes
// sure that each of the rest runs on a checker.
func (j *Judge) check(machines []machine) bool {
	covered := slices.Clone(j.checked)
	cover := func(m machine, mark bool) (adds bool) {
		for _, p := range m.Processes {
			for _, running := range p.Running {
				if i := running.Module; i >= 0 && i < len(covered) {
					adds = adds || !covered[i]
					covered[i] = covered[i] || mark
					j.checked[i] = j.checked[i] || p.Checked
				}
			}
		}
		return adds
	}
	for _, m := range machines {
		if slices.Contains(j.checkers, m.name) {
			cover(m, true)
		}
	}
	if !slices.Contains(j.checked, false) {
		return true
	}
	for _, m := range machines {
		if m.lag() == "" && cover(m, false) {
			cover(m, true)
			j.checkers = append(slices.Clip(j.checkers), m.name)
		}
	}
	return false
}

// stragglers counts the machines that could not serve the version yet.
func stragglers(machines []machine) (count int, example string) {
	for _, m := range machines {
		if lag := m.lag(); lag != "" {
			count++
			example = cmp.Or(example, m.name+" "+lag)
		}
	}
	return count, example
}

func (m machine) lag() string {
	switch {
	case m.Problem != "":
		return "reports: " + m.Problem
	case !m.HasBinary && len(m.slots) > 0:
		return "is fetching the binary"
	case !m.Connected:
		return "is connecting its gateway"
	}
	for _, slot := range m.slots {
		switch p := m.process(slot.Name); {
		case p.Problem != "":
			return "reports: " + p.Problem
		case len(p.Running) < len(slot.Modules):
			return "is starting modules"
		case !p.Connected:
			return "is connecting to its peers"
		}
	}
	return ""
}

func runs(p control.ProcessStatus, module int) bool {
	return slices.ContainsFunc(p.Running, func(s control.ModuleStatus) bool { return s.Module == module })
}
