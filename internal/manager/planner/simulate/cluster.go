// Package simulate runs the real planner against a model of a cluster, in virtual
// time, and checks every plan against the rules of a safe move. It shares no cost
// model with the planner: it follows plans as agents and routers would.
package simulate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	library "github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// Tick is the step of virtual time. Orders and statuses take one to arrive.
	Tick     = 250 * time.Millisecond
	stopTime = 200 * time.Millisecond
	// routingLag is how long callers may go on sending by routes that have changed.
	routingLag = time.Second
)

// Cluster is one version on some machines. Its exported fields may be changed
// between calls of Run.
type Cluster struct {
	Workload *workload.Workload
	Release  *control.Release
	Planner  *planner.Planner
	Controls planner.Controls
	Machines []*Machine
	// Mix is each route's weight, and Rate the requests a second of the fleet.
	// Requests flow once the planner has been ready.
	Mix  []float64
	Rate float64
	// Costs starts as Loopback. Network multiplies all of it but the bytes, and starts as 1.
	Costs   Costs
	Network float64
	// Idle is the cores that a machine uses with no requests, and Touch the seconds of
	// CPU that each MiB of a module takes to start.
	Idle, Touch float64
	// KeySkew is how much more than their share a tenth of the owners of keys get.
	KeySkew float64
	// Slowness is how much more CPU one machine in seven takes for the same work.
	Slowness float64
	// Noise is the standard deviation of a report's CPU, as a part of it. It starts as 0.03.
	Noise float64
	// Overcount is the bytes by which every module measures too large.
	Overcount int64
	// Grown is the bytes by which each replica of a module says that it has grown.
	Grown map[int]int64
	// Staggered makes the machines report at different instants of a second.
	Staggered bool
	// Steered sends each route only to the gateways that keep most of it, if there are any.
	// Weighted then follows their shapes' Intake.
	Steered, Weighted bool
	// Leaderless leaves the machines to go on with the last plan.
	Leaderless bool
	// MayLose excuses modules that nothing serves, as after a fault.
	MayLose bool

	Now  clock.Time
	Plan control.Plan
	// ReadyAt is when the planner was first ready, or 0.
	ReadyAt clock.Time
	// Last is the traffic of the last whole second.
	Last Second
	// Latencies holds samples for the first route, in milliseconds.
	Latencies []float64
	// Violation is the first rule that a plan broke.
	Violation error

	random   *rand.Rand
	moduleOf []int // by method
}

// Machine is one simulated node.
type Machine struct {
	planner.Machine
	// Down leaves it out of the planner's input and of routing. Stalled makes it
	// start nothing.
	Down, Stalled bool
	// Fails, if set, says which modules fail to start on it.
	Fails func(module int) bool
	// Speed is the work that one of its cores does, and starts as 1. The machines of a shape
	// share its work so that they are equally busy, as the manager's weights have them do.
	Speed float64

	// replicas is by module, and has nil for those that the machine does not hold.
	replicas []*replica
	// startCPU is the seconds that starting its modules will still take, starting those
	// that it took in this second, and backlog those of work that it has not kept up with.
	startCPU, starting, backlog, busy float64
	// unreported is the CPU that it used after its last report.
	unreported float64
}

type replica struct {
	slot string
	// unmeasured is set if it started beside others, and has not been told its size.
	unmeasured bool
	// It runs from readyAt until it is stopped, and holds memory until goneAt.
	readyAt, goneAt, routedAt clock.Time
}

// New returns a cluster of that many machines, about to deploy w for the first time.
func New(w *workload.Workload, machines int, seed uint64) *Cluster {
	c := &Cluster{
		Workload: w, Costs: Loopback, Network: 1, Noise: 0.03, Touch: 0.0003, random: rand.New(rand.NewPCG(seed, 2)),
		Now: clock.Time(time.Hour), Rate: w.Traffic.PeakPerMachine * float64(machines),
	}
	for range machines {
		c.AddMachine()
	}
	c.Deploy(w, nil)
	c.SetPhase(0)
	return c
}

// AddMachine adds an empty machine.
func (c *Cluster) AddMachine() *Machine {
	m := &Machine{Speed: 1, replicas: make([]*replica, len(c.Workload.Modules))}
	m.Name, m.Cores, m.ModuleMemory =
		fmt.Sprintf("m%04d", len(c.Machines)), float64(c.Workload.Machine.Cores), bytes(c.Workload.Machine.ModuleMemoryMiB)
	c.Machines = append(c.Machines, m)
	return m
}

// Deploy replaces the version with the next, of the program w.
func (c *Cluster) Deploy(w *workload.Workload, inherited *planner.State) {
	release := &control.Release{Version: 1, Program: control.Program{Release: library.Current}}
	if c.Release != nil {
		release.Version = c.Release.Version + 1
	}
	c.moduleOf = nil
	for i, module := range w.Modules {
		declared := control.Module{Name: module.Name, Keyed: module.Sharded, Isolated: module.Isolated}
		if module.MaxShare != nil {
			declared.MaxShare = *module.MaxShare
		}
		release.Program.Modules = append(release.Program.Modules, declared)
		for _, method := range module.Methods {
			release.Program.Methods = append(release.Program.Methods, control.Method{Name: method.FullName, Module: i})
			c.moduleOf = append(c.moduleOf, i)
		}
	}
	for _, route := range w.Routes {
		declared := control.Route{Pattern: route.Name, Module: c.moduleOf[route.Method.Index], KeyParam: "key"}
		if route.Priority == workload.Critical {
			declared.Priority = 1
		}
		release.Program.Routes = append(release.Program.Routes, declared)
	}
	c.Workload, c.Release, c.Planner, c.ReadyAt, c.Plan = w, release, planner.New(release, inherited), 0, control.Plan{}
	for _, m := range c.Machines {
		m.replicas, m.Processes = make([]*replica, len(w.Modules)), nil
	}
}

// SetPhase takes the mix of one of the workload's phases.
func (c *Cluster) SetPhase(phase int) {
	c.Mix = nil
	for _, route := range c.Workload.Routes {
		c.Mix = append(c.Mix, c.Workload.Traffic.Phases[phase].Mix[route.Name])
	}
}

// Crash ends all of the machine's processes.
func (m *Machine) Crash() { clear(m.replicas); m.Processes = nil }

// startCores is what starting modules may take of the machine.
func (m *Machine) startCores() float64 { return m.Cores / 2 }

// Running lists the modules that the machine last reported as running.
func (m *Machine) Running() (modules []int) {
	for _, process := range m.Processes {
		for _, running := range process.Running {
			modules = append(modules, running.Module)
		}
	}
	slices.Sort(modules)
	return modules
}

func bytes(mib float64) int64 { return int64(mib * (1 << 20)) }

// Run lets d pass.
func (c *Cluster) Run(d time.Duration) {
	for end := c.Now.Add(d); c.Now < end; {
		c.Now = c.Now.Add(Tick)
		if !c.Leaderless {
			c.Plan, _ = c.Planner.Step(c.Now, c.Present(), c.Controls)
		}
		if ready, _ := c.Planner.Ready(); ready && c.ReadyAt == 0 {
			c.ReadyAt = c.Now
		}
		for _, m := range c.Machines {
			if !m.Down {
				c.obey(m)
			}
		}
		c.check()
		switch {
		case c.Now%clock.Time(time.Second) != 0:
		case c.ReadyAt != 0:
			c.serve()
		default:
			for _, m := range c.Machines {
				m.startCPU = max(0, m.startCPU-m.startCores())
			}
		}
	}
}

// RunUntilReady runs until the planner is ready, and reports whether that came within d.
func (c *Cluster) RunUntilReady(d time.Duration) bool {
	for end := c.Now.Add(d); c.ReadyAt == 0 && c.Now < end; {
		c.Run(Tick)
	}
	return c.ReadyAt != 0
}

// Present returns the planner's input.
func (c *Cluster) Present() (present []planner.Machine) {
	for _, m := range c.Machines {
		if !m.Down {
			present = append(present, m.Machine)
		}
	}
	return present
}

func (c *Cluster) violate(format string, args ...any) {
	if c.Violation == nil {
		c.Violation = fmt.Errorf("at %v: %s", time.Duration(c.Now)-time.Hour, fmt.Sprintf(format, args...))
	}
}

// obey starts and stops m's modules to match the plan, and updates its status.
func (c *Cluster) obey(m *Machine) {
	ordered := make([]bool, len(m.replicas))
	for _, slot := range c.Plan.Slots[m.Name] {
		for i, module := range slot.Modules {
			if spec := c.Workload.Modules[module]; m.replicas[module] == nil {
				m.startCPU += spec.MemoryMiB * c.Touch
				touched := workload.Seconds(m.startCPU / m.startCores())
				m.replicas[module] = &replica{slot: slot.Name, unmeasured: slot.Together, readyAt: c.Now.Add(touched + workload.Millis(spec.StartMS))}
			}
			r := m.replicas[module]
			r.unmeasured = r.unmeasured && slot.Sizes[i] == 0
			ordered[module] = slot.Together || !r.unmeasured
		}
	}
	m.Processes = nil
	for module, r := range m.replicas {
		if r == nil {
			continue
		}
		spec := c.Workload.Modules[module]
		if !ordered[module] && r.goneAt == 0 {
			if r.goneAt = max(c.Now, r.readyAt).Add(stopTime); r.routedAt != 0 && c.Now.Sub(r.routedAt) < routingLag {
				c.violate("%s stopped %s while callers could still send to it", m.Name, spec.Name)
			}
		}
		if r.goneAt != 0 && c.Now >= r.goneAt {
			m.replicas[module] = nil
			continue
		}
		at := slices.IndexFunc(m.Processes, func(p control.ProcessStatus) bool { return p.Slot == r.slot })
		if at < 0 {
			at, m.Processes = len(m.Processes), append(m.Processes, control.ProcessStatus{Slot: r.slot, Incarnation: 1})
		}
		if process := &m.Processes[at]; r.goneAt != 0 || c.Now < r.readyAt || m.Stalled {
			process.Busy = append(process.Busy, module)
		} else if m.Fails != nil && m.Fails(module) {
			process.Busy, process.Problem = append(process.Busy, module), spec.Name+" did not start"
		} else {
			process.Running = append(process.Running, control.ModuleStatus{
				Module: module, Memory: bytes(spec.MemoryMiB) + c.Overcount, StartTime: workload.Millis(spec.StartMS), Grown: c.Grown[module],
				Unmeasured: r.unmeasured,
			})
		}
	}
	for i := range m.Processes {
		if process := &m.Processes[i]; len(process.Busy) == 0 {
			process.Heap = max(process.Held(), 1)
		}
	}
}

// shapesOf returns the shapes whose work m is sent.
func (c *Cluster) shapesOf(m *Machine) (shapes []int) {
	for _, slot := range c.Plan.Slots[m.Name] {
		if slot.Shape == control.NoShape || m.Down || m.Stalled {
			continue
		}
		if !slices.ContainsFunc(c.Plan.Routes.Shapes[slot.Shape].Modules, func(module int) bool {
			r := m.replicas[module]
			return r == nil || r.slot != slot.Name || r.goneAt != 0 || c.Now < r.readyAt
		}) {
			shapes = append(shapes, slot.Shape)
		}
	}
	return shapes
}

func (c *Cluster) check() {
	declared := c.Release.Program.Modules
	copies, served := make([]int, len(declared)), make([]bool, len(declared))
	for _, m := range c.Machines {
		var held, memory int64
		var unmeasured bool
		for module, r := range m.replicas {
			if r == nil {
				continue
			}
			held, unmeasured = held+1, unmeasured || r.unmeasured
			memory += bytes(c.Workload.Modules[module].MemoryMiB)
			if !m.Down {
				copies[module]++
			}
			if label := declared[module].Label; label != "" && !slices.Contains(m.Labels, label) {
				c.violate("%s runs %s without its label", m.Name, declared[module].Name)
			}
		}
		// A node ends a process whose modules start together and hold far too much.
		if memory > m.ModuleMemory && held > 1 && len(c.Machines) > 1 && (c.ReadyAt != 0 || !unmeasured) {
			c.violate("%s holds %d MiB", m.Name, memory>>20)
		}
		for _, slot := range c.Plan.Slots[m.Name] {
			if len(slot.Modules) > 1 && slices.ContainsFunc(slot.Modules, func(module int) bool { return declared[module].Isolated }) {
				c.violate("an isolated module shares a process on %s", m.Name)
			}
		}
		for _, shape := range c.shapesOf(m) {
			for _, module := range c.Plan.Routes.Shapes[shape].Modules {
				served[module] = true
				if c.ReadyAt != 0 {
					m.replicas[module].routedAt = c.Now
				}
			}
		}
	}
	for module, spec := range declared {
		limit := math.MaxInt
		if spec.MaxShare > 0 {
			limit = max(2, int(spec.MaxShare*float64(len(c.Machines))+1e-9))
		}
		if spec.MaxReplicas > 0 {
			limit = min(limit, spec.MaxReplicas)
		}
		if copies[module] > limit {
			c.violate("%s has %d replicas", spec.Name, copies[module])
		}
		if c.ReadyAt != 0 && !c.MayLose && !served[module] {
			c.violate("nothing serves %s", spec.Name)
		}
	}
}
